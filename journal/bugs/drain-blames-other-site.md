# A drain that no third voter could follow blamed the other site's nodes

- **Found by** a model-run independent test of the operator's tools.
- **Symptom.** In a promoted site of three nodes, `node drain` failed after 30 s with `start or remove east-1, east-2, east-3`.
- **Cause.** The draining node keeps its third votes until another node can take them. The command knew only of unhealthy nodes and full disks.
- **Fix.** It names that cause and both remedies: another node, or the return of the other site. On real processes, the drain finished after a new node and after `dr rejoin`. It is not refused at its start, because it finishes by itself after a link outage.
- **Elsewhere.** A link outage has the same effect and gets the same cause. If a primary node is down, the command still names that node.
- **Test.** cli: `TestWaitEndsWithTheCauseIfOnlyAnOperatorCanHelp`.
- **Cost.** None.

# A promotion forgets the node changes of an outage

- **Found by** an independent model-labelled test of the operator's tools, on real processes.
- **Trigger.** A primary node is replaced with `node add`, `node drain` and `node remove` behind a cut link. The runbook for a lost primary site follows.
- **Symptom.** `dr rejoin` finished without the new node, and the removed one was active and down, so the switchover was refused. With the replacement before the cut, the runbook succeeded.
- **Cause.** From reading: only the controllers of the lost site stored the changes. Their rejoin returns the audit events, but not the membership, and the runbook does not say so.
- **Status.** Fixed: a returning controller sends its node table, and the leader repeats the additions and removals before it admits that controller.
  If no old controller returns with its disk, the history does not list those commands either, and the operator repeats them.
- **A race.** A removed node that still ran could be admitted before any of those controllers, got shards, and stayed. Holding all admissions for a controller would stop the rejoin of a site
  that has lost them. So the leader drains such a node, and removes it once it is empty. The intent is in its record, because the returned table ends with the controller's admission.
  A node that fails during that drain needs `node remove`, like any other.
- **Test.** `TestRejoinRepeatsNodeChangesOfOutage`.

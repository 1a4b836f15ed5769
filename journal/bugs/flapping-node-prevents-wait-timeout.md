# A node with flapping health kept `dr switchover` waiting

- **Found by** a model-run check of [the refusal of a node with a wrong MTU](switchover-accepts-node-with-wrong-mtu.md), on real processes.
- **Symptom.** A primary node's route began to drop large packets as the switchover started. The command was still waiting at "32 shards remain" after 75 s, and named no cause.
- **Cause.** The node alternated between `one-way` and `up`. Each status without the fault restarted the timeout of 30 s.
- **Fix.** A gap of up to 5 s in which the reported progress is unchanged does not restart it. The same case now fails after 33 s, and names the node.
- **Elsewhere.** All commands that wait for the controller's work share that loop. A fault whose description changes still counts as progress.
- **Test.** cli: `TestWaitEndsDespiteShortGapsOfBlocker`.
- **Cost.** None.

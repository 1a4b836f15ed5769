# `dr readmit` was accepted without a probe of the nodes

- **Found by** an independent model-run test of [the wait for disconnected nodes](readmit-ignores-disconnected-node.md), on real processes.
- **Symptom.** The command line of cluster version 3 dropped the writes of a running late node that no controller heard, although all servers had the fix.
- **Cause.** The leader took an empty `running_nodes` to mean that no node answers the command.
- **Fix.** While a shard has no layout, the leader refuses a request that lists no node of the promoted site. The operator repeats it with the new binary.
- **Elsewhere.** By a reading of the code, the new command skips its probe if an old primary site that still serves answers its status request first, and may then call the promoted site. The same refusal covers that.
- **Test.** sim: `TestReadmissionRequiresProbeOfPromotedSite`. The tests that build this request themselves now list a running node.
- **Cost.** A direct caller of `PlaceShards` must set `running_nodes` with `late_nodes`.

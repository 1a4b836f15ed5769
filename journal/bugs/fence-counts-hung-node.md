# `dr fence` counted a secondary node with a hung disk as present

- **Found by** an independent model-run test of the core, as a lead. Confirmed on real processes, with `fsfreeze` on one node's file system just before the fence.
- **Symptom.** The fence took 50 s, or 90 s with a running primary site, and reported no missing node. `dr promote` then refused until it got `--allow-missing-nodes`.
  In the simulation, the fence also proceeded without `--confirm-data-loss` although that node had the last secondary replica of a shard.
- **Cause.** Such a node can answer the probe and list its logs from memory. The fence sent every step to all nodes that had answered the probe, waited up to 30 s
  in each, and recorded those nodes as its participants.
- **Fix.** `fenceParticipants` drops a node at its first failed step. Majority and coverage are checked again after the revision is reserved, which is a durable write that
  precedes any fence, and a refusal includes the errors of the dropped nodes. Their probed states still count as evidence. Both cases now take 30 s and list the node, and the promotion needs no flag.
- **Elsewhere.** A hung primary node costs one timeout, and the fence succeeds. `dr promote` already continues with the nodes that prepared its ballot: if a disk hangs after
  the fence, it fails after 30 s and names the node, and succeeds with `--allow-missing-nodes`. A timeout now names its possible causes.
- **Tests.** `TestPromotionWithHungDisk` and `TestFenceCountsNoReplicaOnHungDisk` in test/sim.
- **Cost.** A node that fails one step and recovers is missing from that run of the fence. The promotion still fences and uses it. Each command can still wait 30 s,
  because a shorter timeout would give up the logs of a node that is only slow.

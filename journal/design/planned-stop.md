# A planned stop keeps its protection

**Problem.** A stopping primary node gave up only its leaderships, and its shards got third voters 5 s after its exit. A link cut 1 s after `dev stop` failed half of
the shards. `/readyz` failed 10 ms before the listener closed, so a load balancer sent 0.4% of its puts to a new process, which refused them until its admission.

| Option | Result |
|---|---|
| Move the vote to the learner in the secondary site | No copy is needed, but the majority is then in the secondary site, and a link cut stops the shard. Not built |
| Ask the controllers to mark the node | A stop would need a controller quorum, and a new format. Not built |
| Leaders read the `IsStopping` bit that heartbeats already have, and add a third voter at once | Chosen. No format changes. An earlier leader ignores the bit, and the stop then waits 3 s |

The daemon and the simulation each had their own copy of the waits. `node/shutdown` is now the only one. Its timeout restarts whenever a role moves, so it needs no
estimate of the shard count, and the stop of a whole cluster, in which nothing can move, takes 3 s.

Waiting only for observed probes would spare clusters without a load balancer the 3 s, but the node cannot know the failure threshold. `shutdown_delay` says it.

**Result.** In the two scenarios above, all 64 shards accept writes after the cut, and 44,436 of 44,436 balanced puts succeed during six restarts.

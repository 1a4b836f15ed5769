# An outdated replica let a promotion drop sync writes without a confirmation

**Found by** a model-run independent test of the operator's tools.

**How it showed.** Both secondary nodes of a shard were down, and a node with a long-replaced replica had just been started. The fence and the promotion exited 0, and
the shard returned to old values.

**Cause.** Any log counted as coverage. Only the layouts show that a replica was replaced, and no storage node stored them.

**Fix.** Nodes store the layouts, and return them with their logs. If a shard has no log on a node of its newest layout, and such a node is missing, both
commands need `--confirm-data-loss`. The report names those nodes. With the confirmation the shard continues from the outdated replica: a promotion
deletes the replicas of a shard that it leaves unavailable, and this one may be the last.

**Elsewhere.** bug-outdated-replica-resumes-shard.md. `dr recover` needs every node to answer or be named as dead.

**Test.** `TestPromotionOfOutdatedReplicaNeedsConfirmation`. The simulation's check of needless refusals accepts this one while a node of the site is missing.

**Cost.** 8 bytes for each shard in a node's log at each checkpoint, and at most every 2 s while layouts change.

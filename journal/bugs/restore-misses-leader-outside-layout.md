# `restore`, `revert` and `backup` failed while a shard's new nodes were copying it

- **Found by** a model-run independent test of the operator's tools, from the code. Confirmed on real processes.
- **Symptom.** Both primary nodes of each shard were drained, and their successors were paused. Clients wrote, but `restore` and `revert` failed after `--retry-timeout`. Behind a cut link, `backup` failed too.
- **Cause.** The commands called only the nodes of the layout. The planner replaces both primary slots without waiting for a copy, so the layout may name neither the leader nor a current replica.
- **Fix.** After 2 s of failures, or if a node of the layout is silent, a call also tries the other nodes of the primary site. A leader that is found there is tried first from then on.
- **Elsewhere.** Reads and writes share the change. Holds and registrations already go to all nodes. [The router](leader-outside-layout.md) has its own search.
- **Test.** `TestCallerFindsShardOutsideLayout`.
- **Cost.** Each retry for an unavailable shard calls every node of the primary site. A read of a shard that only such a node serves waits 2 s.

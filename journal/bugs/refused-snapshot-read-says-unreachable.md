# A refused snapshot read said that no replica was reachable

**Found by** an independent model-run test of the clients.

**How it showed.** Behind a cut link, `get --snapshot --require-both-sites` failed as `unavailable` instead of `secondary_unavailable`. After the loss of the primary site, `get --as-of` did not name `secondary_snapshot`. Both said that no replica of the shard was reachable, although replicas had answered.

**Cause.** Each pass over the replicas ends without a target. The router recorded that as the call's cause, in place of these two refusals.

**Fix.** The router keeps both causes, and the client maps the first to `secondary_unavailable`.

**Elsewhere.** The third refusal of a replica read was already kept. A call that needs the leader has no pass.

**Test.** `TestRefusedSnapshotReadKeepsItsCause` and `TestSnapshotInOneSiteIsSecondaryUnavailable`.

**Cost.** None. Both codes have the same HTTP and gRPC status, and the commands retry both.

# Running clients and proxies failed for good after a restore into a new cluster

**Found by** a model-run independent test.

**How it showed.** A proxy answered `unavailable` forever, and logged nothing. So did the writes of Python and Java, if the old cluster had had a recovery.

**Cause.** The Go client took the mismatch of the cluster ID for an outage. Python and Java knew no cluster ID, so they kept a recovery token that the new cluster had not reached. With an equal token they would instead have repeated a write of unknown outcome in a cluster that may lack its request ID.

**Fix.** HTTP responses have `Twinkv-Cluster-Id`, and a request can require it. Python and Java bind the token and each transaction to it, and move only a transaction that the old cluster cannot have applied. A Go client fails as `cluster_changed` once half of its endpoints belong to another cluster and no node of its own answers. A proxy then exits, and it logs any outage.

A Go client that follows the new cluster was rejected: its tokens, snapshots, feeds and state IDs belong to the old one, and it cannot tell a repeated request ID from a new one.

**Test.** `test_only_new_transaction_follows_another_cluster`, the last row of clients/test/test_faults.py, `TestWriteForAnotherClusterIsRefused`, `TestErrorNamesClusterIDMismatch` and `TestIdleProxyLogsOutageAndEndsAfterClusterChange`.

**Cost.** One header in each direction. A retry is not sent to the new cluster even if the backup has its request ID. A gRPC caller has no such condition, and relies on the request IDs of the backup.

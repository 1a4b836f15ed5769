# One outdated endpoint moved Python and Java to another cluster

**Found by** a model-run independent test.

**How it showed.** One of five endpoints belonged to another cluster, and one node was killed. Python read an existing key as absent and wrote to the other cluster. Its highest state ID fell from 4 to 1.

**Cause.** The clients adopted the cluster ID of any response, and only writes required one.

**Fix.** Every call, the feed included, requires the known ID. The clients use the Go client's rule: they move once every endpoint has failed since their cluster last answered, and half of them have named one other cluster. They keep a state ID for each cluster.

**Test.** `test_outdated_endpoint_is_skipped`, `test_other_cluster_needs_half_of_endpoints` and `TestFeedForAnotherClusterIsRefused`.

**Cost.** A move takes one call to each endpoint, in sequence. The first response still chooses the cluster, as in Go, and a server of version 5 names none.

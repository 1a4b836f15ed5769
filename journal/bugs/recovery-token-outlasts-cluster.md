# A dependent write was executed in a restored cluster that lacked its predecessor

**Found by** a model-run independent test.

**How it showed.** A payment followed a backup, which was restored into a new cluster. A receipt with the payment's recovery token was applied there. A repeated addition from a cluster of version 5 counted twice after `--discard-request-ids`.

**Cause.** Every cluster started at the token 100000000.

**Fix.** The token includes an offset from the cluster ID, and a token outside the cluster's range is outdated. Only even IDs have an offset. Earlier releases drew only odd ones, so an upgrade changes no token, and no state is added that a recovery of the controllers could lose. Python and Java take no new token for an attempt of unknown outcome at a server that named no cluster.

The change was first withheld, because seed 9 of `TestRandomRecoveries` failed the check of a quota. That was a fault of the checker.

A first version sent the offset in the claim of every write, which took 4 more bytes. The client now omits it until a forced recovery.

A restore that raises the token was rejected: it does not know the source's later promotions, and leaves the new cluster unprotected until it runs. A check in the clients cannot tell two equal numbers apart.

**Test.** `TestTokenOfAnotherClusterIsOutdated`, `TestRecoveryTokenOfAnotherClusterIsOutdated`, `TestRecoveryTokenOutlastsUpgrade` and `test_write_to_earlier_release_does_not_follow_another_cluster`.

**Cost.** A cluster ID has 62 random bits instead of 63. Two clusters have the same offset with a chance of 1 in 64 million.

# A dependent write is executed in a restored cluster that lacks its predecessor

**Found by** a model-run independent test.

**How it showed.** A payment followed a backup, which was restored into a new cluster. A receipt with the payment's recovery token was applied there. A repeated addition from a cluster of version 5 counted twice after `--discard-request-ids`.

**Cause.** Every cluster starts at the token 100000000.

**Open.** `TestKnownIssueRecoveryTokenOfAnotherClusterIsAccepted`. An attempt added an offset from the cluster ID to the token, only for even IDs, which no earlier release draws, and took a token outside the cluster's range for outdated. That refused both writes on real clusters. It was withheld because seed 9 of `TestRandomRecoveries` then failed the check of a quota after `dr conflicts resolve`. That later proved to be a fault of the checker, which 8ba1c4d1 corrects, so the attempt can be repeated.

A restore that raises the token would not know the source's later promotions. A check in the clients cannot tell two equal numbers apart.

**Partial fix.** Python and Java take no new token for an attempt of unknown outcome at a server that named no cluster: `test_write_to_earlier_release_does_not_follow_another_cluster`.

# A merged transaction just below 4 MiB could not be applied

**Found by** a model-run independent test of recovery.

**How it showed.** `dr reconcile apply` failed with a gRPC size error at each attempt, and 9,900 acknowledged writes stayed absent.

**Cause.** The decision to send one command counted keys, values and request IDs, but not their versions, expiry times and fingerprints.

**Fix.** It uses the encoded size. The limit holds any client's transaction with all that an export adds.

**Elsewhere.** A part of a divided transaction has at most about 2 MiB. Two files with the same transaction doubled its size, so that it needed held writes; an identical copy is now dropped.

**Test.** `TestMergedTransactionIsDividedByEncodedSize` and `TestLargestClientTransactionFitsOneCommand`.

**Cost.** The command encodes each transaction once more.

**Check.** The script's control stopped in 3 of 15 runs, because a surviving log let the export list the writes one by one. In an independent copy each such export had all 9,900 writes.
With two nodes per site that copy fails on eb74a1b, and passed once with the fix and twice as the control.

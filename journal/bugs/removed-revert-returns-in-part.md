# `apply` restored part of a revert that a consistent promotion had removed

- **Found by** an independent model-run test on real processes.
- **Symptom.** A revert of two commands undid a transfer, and a client wrote a key of the second command within the same second. After a consistent promotion and `apply`,
  the two balances were 1000 and 250, of a total of 1000. The second command was listed as `restore_dropped`, although writes were held.
- **Cause.** The export of a removal joins the commands of an epoch that wrote a common key, at the version of the last. That command of the revert therefore followed the revert's end,
  and `apply` took the commands before the end for the whole revert.
- **Fix.** The end of a revert or a restore joins the last transaction that has one of its writes.
- **Elsewhere.** The export of log entries keeps their order, and a merged transaction is sorted by the versions of its request IDs.
- **Test.** sim: `TestRemovedRevertReturnsWithLaterWriteOfSameEpoch`.
- **Cost.** None.

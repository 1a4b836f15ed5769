# A removal exported an old revert as independent transactions

- **Found by** an independent model-run test on real processes.
- **Symptom.** A consistent promotion removed a revert of two commands that was 17 minutes old. A client wrote a key of the second command, and `apply` restored only the first:
  two balances were 1000 and 250, of a total of 1000.
- **Cause.** Only its request IDs identify the commands and the end of a revert. They last about 10 minutes, and a removal reaches back through `history_retention`.
- **Fix.** From cluster version 4 on, the history has a copy of those request IDs, which the export uses once they have expired.
- **Version 3** has no such record, so nothing can identify the revert. From its first write without a request ID, that history is exported as one transaction. Version 4 does not mark its
  lists, so they count as such until their first condition, expiration or rewind. Test: `TestRemovalKeepsRevertOfVersion3Whole`.
- **Elsewhere.** A restore and a reapplied revert get the same records. Log entries contain their request IDs, and a merged transaction is whole without them.
- **Test.** kv: `TestRemovalIdentifiesRevertAfterRequestIDsExpire`.
- **Cost.** The history of cluster version 4 has one more kind of record, of about 60 bytes for each command of a restore or a revert. A removed restore or unfinished revert
  is a `restore_dropped` conflict at any age. Before, an old one returned as ordinary writes.

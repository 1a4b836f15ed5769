# The report counted retained writes as dropped and restored

**Found by** a model-run independent test of disasters.

**How it showed.** After a loss in sync under a load of transfers, `dr report` said "9,059 dropped, 8,844 restored", although `apply` had put nothing back. The dashboard's count of exported writes omitted the removed ones.

**Cause.** The ledger took the size of the export as the loss. An export has every intent at the end of the old logs, and the promoted site finishes those that it has retained.

**Fix.** `apply` counts the writes that the promotion has not retained, from the outcome of each transaction, and the ledger stores that for each export. Until then the counts are marked as provisional.
One list of both exports supplies every count and time (`losses/dropped_writes.go`).

The extended random test found a second case: the promoted site finishes another attempt of the request. The home answers that like a retry, so `apply` asks the receipts of the other shards after a replayed execution.
Without such a receipt, as for one tag, the write counts as dropped and restored.

**Test.** `TestRetainedTransferIsNotCountedAsDropped`, `TestCountsCoverOutcomesOfBothExports`, and `TestRandomPaymentsReturnOnce`, which compares the count with the keys before and after.

**Cost.** A replayed multi-tag transaction, as in a rerun, takes one more log entry in each of its shards.

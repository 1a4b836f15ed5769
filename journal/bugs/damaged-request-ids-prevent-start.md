# One damaged block of request IDs ended a node at every start

**Found by** a model-run independent test.

**How it showed.** `an entry with steps is partly applied: applied state is corrupt` at 3 of 3 starts, although the other replicas were intact.

**Cause.** After a restart, each lookup of a request ID reads 512 further records for a filter. An entry with steps repeats its lookups after its first change, so that read could be the first to meet the block. Any failed read at that point ended the process, and the replay repeated it.

**Fix.** No lookup extends a filter after the first change. For any other read that fails there, the process reopens its store, and the replay refuses that entry before any change, which starts the repair of that shard alone. If the entry fails in the same way after the repair, the store is rebuilt.
With only the second part built in, real processes reopened in 5 of 9 restarts with a damaged block, and returned to sync each time.

Undoing the entry in memory would need no reopening, but needs a savepoint in the write batch, the table of intents, the history and the feed, on the path of every transaction.

**Elsewhere.** The other reads at the start, in apply tasks and in maintenance already lead to a repair or a rebuild. The exception was a device error in the opening of a file, which now counts as a failed read. No test injects that one.

**Test.** `TestDamagedRequestIDsLeaveNoEntryPartlyApplied`, `TestPartlyAppliedEntryIsRefusedOnceAfterReopening` and `TestPartlyAppliedEntryReopensStoreAndThenRebuildsIt`.

**Cost.** A reopening moves the node's leaderships, like a restart.

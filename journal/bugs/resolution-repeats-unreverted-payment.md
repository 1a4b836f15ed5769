# A resolution booked a payment twice after its revert was undone

- **Found by** a model-run independent test on real processes. Version 5 has it too.
- **How it showed.** A revert removed a payment, its retry executed again in async, and a promotion dropped the retry. The operator then undid the revert, or restored a backup with the payment. The retry was an ordinary conflict, and `--apply` added it to the first execution.
- **Cause.** An execution that preceded the dropped one in the old site counted as irrelevant, unless a dropped rewind had a conflict. Its writes can also return through a rewind of the promoted site.
- **Fix.** An earlier execution whose writes are present, but which any rewind has covered or a restore has imported, makes the transaction a conflict, which `--apply` refuses as `possibly_applied`. It is not skipped, because a request ID can also have been used again after its window.
- **Test.** `TestSecondExecutionIsRefusedAfterUndoneRevert`.

# `import` ignored signals while it waited for input

**Found by** a model-run review of the code.

**Symptom.** An import from an idle pipe did not end when its context was canceled.

**Cause.** The signal cancels a context, which a read of standard input does not observe.

**Fix.** A goroutine copies the input into a pipe, which the cancellation closes.

**The same mistake elsewhere.** `put`, `txn` and `batch` had it too, and use the same reader.

**Tests.** bulk: `TestCanceledImportStopsWaitingForInput`.

**Cost.** One copy of the input.

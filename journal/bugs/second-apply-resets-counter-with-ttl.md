# A dropped resolution returned onto zero instead of its counter

**Found by** a model-run independent test.

**How it showed.** A resolved addition to a counter with a `ttl` was dropped by a second promotion. `apply` exited with 0, and the counter had only that addition.

**Cause.** The export of a resolution repeated the first export's fields, without the expiry that its sum had inherited. That is the form of an addition after the expiry of the value.

**Fix.** `SetStoredExpiries` completes the writes of a client's command and of a resolution, for the log and for the history. An earlier release's resolution that meets a value with a `ttl` is a `value_unknown` conflict.

**Test.** `TestResolutionsExecuteRandomCommands` and `TestDroppedResolutionOfEarlierExportKeepsTTLOfCounter`.

**Cost.** The effect record of a resolution has its expiries.

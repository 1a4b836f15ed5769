# A recovery of many shards exceeded the request limit

**Found by** a model-run independent review.

**How it showed.** `dr recover` of 20,000 shards failed at each attempt, after it had retired the disks.

**Cause.** One request held all choices, with a header for each entry after the stored commit index.

**Fix.** A choice names only the end of its log, and choices travel in batches of 256 KiB. Any other step above the limit travels in parts.

**Elsewhere.** A promotion's compressed plan fitted under the same load, but it and its record grow in the same way, and use the parts.
An import sent 1,024 logs of any size to the controller, and now
uses the same batches. The offer of a late node may have 12 MiB instead of 640 KiB. Described logs omit the times of commands.

**Test.** `TestRecoveryOfEveryShardStaysBelowMessageLimits` and `TestPlanAboveMessageLimitIsAccepted`.

**Cost.** A node buffers up to 48 MiB for one request in parts. An older node cannot receive one, and the command says so.

# `apply` parses its files again for each revert

**Found by** a model-run measurement: an export with 20 reverts took 73 s, against 24 s with dc4230ee.

**Cause.** The first guess was a wait for the commit of each revert. A profile of the command showed the decoding of JSON instead. For N reverts a run made 2N + 2 passes over its files: one for the
[boundaries](../design/rewind-boundaries.md), one for each segment, and one to find the members of each revert.

**Partial fix.** The pass of a segment keeps the members of the next revert, up to 32 MiB, so N + 2 passes remain. One run each, with 20 prefix reverts beside 42,000 transactions (55 MB) in 256 shards, on an overloaded machine:

| | dc4230ee | Before | After |
|---|---|---|---|
| Time | 17 s | 65 s | 56 s |
| CPU time of the command | 5.8 s | 54 s | 35 s |

**Left.** A segment needs only a range of each shard's versions, but the segment of a multi-tag transaction depends on all its parts, and the index can seek only to the start of a run. It would need offsets by version, and the boundary pass would
have to note the range of each segment. That was not built.

**Tests.** `TestSmallRevertNeedsNoPassOfItsOwn`, and `TestKnownIssueApplyParsesExportForEachRevert` for the rest.

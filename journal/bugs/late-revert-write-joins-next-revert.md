# `apply` reordered the transactions between two reverts of a version-5 removal

**Found by** a model-run independent test.

**How it showed.** Multi-tag transactions overtook the single-tag ones that they followed, which became `key_changed` conflicts. Resolving those wrote stale values.

**Cause.** Such a removal can have [the end of a revert before its writes](removal-separates-revert-from-its-end.md). `revertIndex` let the next revert's end finish those writes, and held back the single-tag transactions between both as one revert.

**Fix.** A write with the version of an earlier end starts no range. It is a conflict, as it already was without a later revert.

**Test.** `TestWriteAfterItsOwnRevertEndStartsNoRange`.

**Cost.** None.

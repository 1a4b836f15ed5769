# Deleted values stayed at the end of a reused log segment

**Found by** a model-run independent test of the storage engine.

**Symptom.** After a lower `cache_size`, or a batch larger than a segment, a file still held deleted values after two reuses.

**Cause.** A larger file was reused as a segment of the usual size, so nothing overwrote its end.

**Fix.** Only a file of exactly that size is reused. Files that an earlier release has reused are removed when they are next returned.

**The same mistake elsewhere.** The unused end of a complete segment is already cleared. The engine reuses no other file.

**Test.** wal: `TestOversizedSegmentIsNotReused`.

**Cost.** One new segment for each oversized one.

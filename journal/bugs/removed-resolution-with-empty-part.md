# A removed resolution made the whole export of removed writes invalid

- **Found by** a model-run independent test on real processes. Version 5 omits no write of a resolution, and passes.
- **How it showed.** A retry had executed a later put, so the resolution of a transfer omitted every write of its home. A second, consistent promotion removed that resolution. `apply` refused the file for a part without keys, and 129 of 200 unrelated payments stayed absent.
- **Cause.** The exports assumed that each part has a key. That of the removed writes had a home with only its request ID, which the reader refused. Every other such part had no line, so its transaction counted as `parts_missing`.
- **Fix.** Every export has a line for a part without keys, and `apply` executes it. If the transaction is a conflict again, the work list stores the shards of those parts.
- **First attempt.** Without those shards, the second resolution stored no receipt there, and a retry of the transfer was refused.
- **Test.** `TestLostResolutionWithEmptyPartIsRepeated`.

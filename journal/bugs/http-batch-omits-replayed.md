# An HTTP batch omitted the flag `replayed`

**Found by** a model-run independent test.

**Symptom.** A repeated request ID in `POST /v1/batch` looked like a first execution.

**Cause.** The documents omit the flag because a single write has it in a header. A batch used the same documents.

**Fix.** A batch's `write` and `error` have the field `replayed` if it is true, also in the JSON of `twinkv batch`.

**Test.** `TestReplayedBatchResultsHaveFlag`.

**Cost.** None.

# Python and Java sent an attempt after the deduplication window

**Found by** a model's reading of the code, and reproduced against a scripted server.

**Symptom.** An attempt more than 10 minutes after the first could execute a transaction twice, with no error.

**Cause.** The retry timeout bounds only the start of an attempt within one `commit`. The wait for a connection, a paused process and a later `commit` of the same `Transaction` were not counted.

**Fix.** A `Transaction` has the time of its first attempt that may have been applied. The clients check it before an attempt, and again once they have a connection slot. After 10 minutes they send nothing, and report an unknown outcome with the code `retry_expired`. The other operations of a batch continue.

**Test.** Three cases of `clients/test/cases.json` for both clients, and `test_wait_for_connection_cannot_outlast_window` for Python.

**Cost.** A late repetition fails even if the cluster still has its request ID. The clock is monotonic, so it misses a suspension of the whole machine.

# A late attempt missed the deadline of its request

**Found by** `TestRandomFaultsWithLostControllers`, seed 296.

**How it showed.** Async started 0.2 s before the deadline of a blocked multi-tag transaction. Its home did not answer within `max_write_stall`.

**Cause.** The coordinator's usual check skips attempts that are younger than 100 ms. A repetition, an inspection or a copy check is a new attempt of an old request.

**Fix.** An attempt that starts near the request's deadline makes the next check a full one.

**Test.** `TestLateAttemptNoticesDeadlineWithinOneTick`, for a repetition and an inspection.

# Large writes were refused after a short link outage

**Found by** a model-run independent test of the byte window. No release had the refusals.

**Symptom.** Writes of 100 KB used half of a link of 500 Mbit/s. After a cut of 2.8 s, 26 to 45 of them failed as `overloaded`.

**Cause.** New writes waited behind the outage's backlog, and the window took that for overload.

**Fix.** The queue has no byte limit of the window for 9 s after a failover. The window still bounds what enters the link.

**Test.** `TestLargeWritesBehindBacklogOfOutageAreNotRefused`. It still failed with 3 s.

**Cost.** A saturated link is recognized up to 9 s later after a failover, so its excess waits instead of being refused.

The same cut [could start async](short-cut-on-busy-link-starts-async.md).

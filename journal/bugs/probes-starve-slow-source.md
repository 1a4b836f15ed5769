# A catch-up from a slow source never ends

**Found by** a new test of the choice of source. It was not reproduced on real processes.

**How it showed.** With a source that answered ten requests a second, 400 shards of 56 KB had not finished after 10 simulated minutes.

**Cause.** Each waiting transfer renews its estimate about every 6 s, and probes precede data. Some probe was due at nearly every answer, so probes took almost all turns.

**Fix.** A refresh waits while its source has an unanswered probe. Those that are due then share one request.

**Test.** `TestProbesDoNotStarveOnlySlowSource`.

# A feed with a single site stopped silently behind a cut link

**Found by** a model-run independent test.

**How it showed.** A secondary node sent only heartbeats for the whole outage.

**Cause.** The reader took the empty answers of the secondary nodes for a pause.

**Fix.** Such a feed fails as `unavailable` once no primary node has answered for its retry timeout.

**Test.** `TestIsolatedSecondarySiteIsPauseOnlyOfDefaultFeed`.

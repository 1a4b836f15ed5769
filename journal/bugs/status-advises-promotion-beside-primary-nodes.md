# The status advised a promotion although primary nodes ran

**Found by** a model-run independent test of [the wait for a witness](controller-forgets-async-state.md).

**How it showed.** During that wait, `twinkv status` said that east did not answer, although two east nodes answered the command.

**Cause.** A node that awaits its admission sends no heartbeats, and has no time of a last status. So a secondary node's stale status counted as the more recent.

**Fix.** Of two stale, unfenced statuses of one generation, the command takes that of a primary node. A secondary node that is asked alone still gives the conditional advice to promote.

**Test.** `TestStaleStatusOfPrimarySiteIsPreferred`.

# Nodes of the earlier release hid a rejoin from `dr recover`

**Found by** a model-run repetition of [the silent site's case](silent-site-taken-for-fenced.md) with the new command and nodes of eb74a1b.

**How it showed.** After a promotion and a rejoin, `dr recover` ignored the restarting secondary site, and dropped 28 of 100 sync writes.

**Cause.** The first fix reads a record that only upgraded nodes write.

**Fix.** Below cluster version 4, a command that finds no such record reads the survivors' logs. One of this generation with a member in the fenced site shows the rejoin.

**Elsewhere.** `dr import`, `dr fence` and `dr promote` make the same check. The command of eb74a1b cannot, so the upgrade installs the operators' binary first.

**Test.** `TestVersion3NodesNeedSilentSiteThatHasRejoined`.

**Cost.** One more read of the logs between a promotion and its rejoin, until `upgrade finalize`.

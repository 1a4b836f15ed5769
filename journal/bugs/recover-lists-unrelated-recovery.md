# `dr recover` reported the loss of an unrelated recovery

**Found by** the random recoveries, once they ran several forced recoveries in one cluster.

**Symptom.** A node survived one `dr recover`, and died later. A second `dr recover` forced nothing, but reported `possible-data-loss` with the first one's
`last_retained_version`, which called every write since then dropped. No release has this bug.

**Cause.** A run also lists the recoveries of interrupted runs, and finds them by their voters. That record included the surviving voters.

**Fix.** The record omits the members of the forced configuration, and only a store that is already retired or removed selects a recovery.

**The same mistake elsewhere.** `dr import` selects by the stores that it is given, all of which the import replaced. Two cases still list an earlier recovery
needlessly, which the summary then calls an earlier run: a rerun after the loss of a surviving voter that the earlier recovery did not choose, and
the loss of a node whose new disk holds no replica yet.

**Test.** `TestLossOfEarlierSurvivorListsNoEarlierRecovery`. **Cost.** None.

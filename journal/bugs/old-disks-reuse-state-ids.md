# A promotion of very old disks reused state IDs

**Found by** a model-run independent test of the journal's assumptions, as a suspicion. A simulation confirmed it.

**How it showed.** Every secondary disk was rolled back by 37 outages, and the primary site was lost in state 112. The new generation started with state 107. The report stayed true: it
said that any later state may be lost, and retained no version of the lost write. The old site rejoined.

**Cause.** A promotion of unverified disks skipped 99 states. The survivors are the same after any number of forgotten outages, so the skip must exceed every plausible history.

**First attempt.** A plain skip of 999,999 states passed the test. But a report lists each possibly missing ID for each shard, and a later promotion did not know which IDs were skipped. When
the promoted site was lost between the rejoin and sync, the report for 4 shards listed 1,000,006 IDs in 33 MB. At 20,000 shards no node could store that plan.

**Fix.** After the 99 states, the promotion skips 999,999 more, and records that gap in the topology and in its report. Verdicts, amendments and consistent promotions omit the gaps from
their lists, and [name them as ranges](later-report-omits-skipped-state-ids.md).

**Why not a larger gap.** An epoch has 26 bits for the number of async states, so there are about 200 million state IDs. The first 100 gaps take half of them. Such a gap is
too small only after 333,333 forgotten outages, or 38 days with one every 10 s. Later promotions used to skip no gap. Each now skips 1% of the remaining IDs, which is still over 15,000 in the 500th.

**Open below cluster version 4.** An earlier binary would drop the gap from the topology, and its next promotion would build the oversized plan of the first attempt. So disks of an earlier
version skip only the 99 states.

**Elsewhere.** A [second promotion from one generation](both-sites-promoted-to-one-generation.md) uses a gap too.

**Tests.** sim: `TestPromotionOfOldDisksReusesNoStateID`, `TestLaterReportOmitsSkippedStateIDs`, `TestKnownIssueVersion3OldDisksReuseStateIDs`; base: `TestIterateStateIDsOmitsGaps`,
`TestStateIDGapsKeepModeAndLeaveEpochs`.

**Cost.** One field in the report, the topology and the controllers' state. State IDs have seven digits after such a promotion.

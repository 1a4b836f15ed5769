# Moves of replicas stopped the secondary site's snapshot

- **Found by** a model-run independent test of a drain during a link maintenance.
- **Symptom.** The snapshot stood still for up to 22 s, and 40 to 70% of the requests that required both sites failed.
- **Cause.** The controller leader used the reports only if all had its topology version, which a drain changes up to four times a second.
- **Fix.** It keeps the secondary assignments of the last 64 versions. An earlier report counts for every shard but those assigned to its node since. A change of the nodes or the primary site still needs new reports.
- **Result.** On real processes with 6,000 shards, its highest age in the drain of a primary and of a secondary node fell from 11.6 and 5.1 s to 1.4 and 1.5 s (one run each).
- **Tests.** `TestSecondarySnapshotAdvancesDuringMoves`, `TestEarlierReportProvesNothingOfLaterAssignment`.

# Moves of replicas stopped the secondary site's snapshot

- **Found by** a model-run independent test of a drain during a link maintenance.
- **Symptom.** The snapshot stood still for up to 22 s, and 40 to 70% of the requests that required both sites failed.
- **Cause.** The controller leader used the reports only if all had its topology version, which a drain changes up to four times a second.
- **Fix.** It keeps the secondary assignments of the last 64 versions. An earlier report counts for every shard but those assigned to its node since. A change of the nodes or the primary site still needs new reports.
- **Tests.** `TestSecondarySnapshotAdvancesDuringMoves`, `TestEarlierReportProvesNothingOfLaterAssignment`.

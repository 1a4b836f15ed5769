# A retry applied twice after a salvage at cluster version 3

- **Found by** a model-run independent test of the storage fixes.
- **Symptom.** An upgraded cluster was not yet finalized. After a salvage had dropped its request ID, the retry of a debit of 30 from 100 left 40.
- **Cause.** The [record of lost IDs](retry-after-salvage.md) needs cluster version 4.
- **Fix.** Below that version, `salvage` refuses such a shard until the window of its IDs has ended. It names that time, and `upgrade finalize`.
- **Elsewhere.** `dr import` leaves such a shard out until that time, and imports the others. An upgraded node refuses to drop records for either command of an earlier release.
- **Tests.** sim: `TestSalvageRefusesRequestIDsThatCanBeRetried`, `TestVersion3ImportWaitsForRetriesOfLostRequestIDs`. upgrade: `TestFinalizedClusterRefusesEarlierCommands`.
- **Cost.** Without a finalization, that salvage or import waits until 11 minutes after the shard's last write, by the clock of the operator's machine.

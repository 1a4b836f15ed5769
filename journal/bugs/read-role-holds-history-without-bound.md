# The read role could hold history without a bound

- **Found by** a model-run review of the roles.
- **Symptom.** A client that kept renewing a hold, such as a stalled `export`, retained replaced and deleted values until `disk-low`.
- **Cause.** `HoldHistory` accepted a snapshot of any age from any role.
- **Fix.** Without the operator role, a node refuses to hold a snapshot that is older than 48 hours: the longest `history_retention` and one day. It takes the age from its catalog, not from the token.
  Refusing every hold of the read role, as the expected failure demanded, would end exports at `history_retention`, which the manual promises they outlast.
- **Elsewhere.** Backups, restores and reverts need the operator role, and keep their holds for as long as they run.
- **Test.** e2e: `TestReadRoleHoldsOnlyRecentHistory`. epoch: `TestHeldSnapshotKeepsItsRecordAndAge`.
- **Cost.** An export of more than 48 hours needs the operator role. Within that time, a stalled one still retains history.

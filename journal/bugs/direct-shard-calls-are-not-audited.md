# Direct copies and imports of shards left no audit event

- **Found by** a model-run review of the backup service.
- **Symptom.** A program with the operator role copied a shard with `CopyShard`, and `twinkv history` had no event.
- **Cause.** Only the commands recorded events, because one from each node would fill the log.
- **Fix.** Each node logs such a call and reports it to the controller leader, at most every 30 s for a connection. The leader records it unless that caller has a running
  command, or has had the same event in the last 10 minutes. A flag in the request was rejected, because any caller could set it.
- **Limits.** The call does not wait for the event, since a backup of the secondary site works without controllers. Without a leader, and below cluster version 4, only the node's log has it.
  The start of a killed command covers its caller for 24 hours.
- **Elsewhere.** `ImportKeys` and `ImportRequests` have the same fix. The reads of a dry run return nothing that a scan does not, and are not audited.
- **Test.** e2e: `TestDirectShardCopyIsAudited`. leader: `TestShardAccessIsAuditedOnlyOutsideRecordedCommand`.
- **Cost.** Two requests a minute from each node to the controller leader, for each method that a command calls.

# A promotion with a full audit log dropped the last events

**Found by** a model-run independent test of operations.

**How it showed.** A secondary controller that had been down created the promoted group, and the events that only the two others held were gone.

**Cause.** The longest audit log had priority, and full logs are equally long.

**Fix.** Among full logs, the generation, term and index of the last Raft entry decide.

**Elsewhere.** Nothing else compares the lengths of audit logs.

**Test.** `TestPromotionAdoptsLatestOfFullAuditLogs`.

**Cost.** One protobuf field. All secondary controllers need the new binary.

# Commands of an earlier release changed a finalized cluster

**Found by** a model-run independent test of the upgrade.

**How it showed.** On a cluster of version 4, the previous release's `dr promote` continued a shard from an outdated replica, and its `restore` and `revert` repeated
versions and split transactions, all with exit code 0. Its `dr recover` retired two disks and was refused only then. After a recorded recovery, its `dr` commands failed
with "malformed binary data".

**Cause.** These procedures are decided in the command, so their corrections are too. Nodes detected an earlier command only by a missing field in the last step of a forced recovery.

**Fix.** Each connection of a command states its highest cluster version in the gRPC user agent. A node with a higher cluster version refuses every call of the recovery
service, and those of a restore, a revert and a salvage. The code is `PERMISSION_DENIED`, the only one at which the earlier command's probe stops. This replaces the check of the missing field.

**Elsewhere.** The controller decides the other operator actions. Backups, exports and `verify` only read, and keep working. Before `upgrade finalize` nothing is refused, so that the earlier release can return.

**Test.** `TestFinalizedClusterRefusesEarlierCommands`, with the released binary.

**Cost.** An operator's machine needs the current binary for a promotion. A refused restore or revert leaves its start in the audit log.

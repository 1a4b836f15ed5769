# A restarted secondary site refused `export` and `backup`

- **Found by** a model-run independent test of the backup fixes.
- **Symptom.** Without the primary site, both commands exited 3 although the snapshot was readable. So did an export whose only endpoint was a fenced node.
- **Cause.** An [earlier fix](fenced-node-fails-backup.md) rejected the shard map of every node that is not admitted, which includes one that serves only snapshots.
- **Fix.** The commands use such a map if they get no other.
- **Elsewhere.** Nothing else reads that mark.
- **Test.** e2e: `TestSecondarySnapshotIsReadableWithoutPrimarySite` and `TestBulkCommandsIgnoreFencedNodes`.

package controlpb

// The detail of a twinkvv1.RecordBackupEventRequest starts with one of these, unless it is of a reconciliation.
const (
	// BackupStartPrefix is from a backup, a restore or a revert, which later records one of the next two.
	BackupStartPrefix   = "started "
	BackupSuccessPrefix = "finished "
	BackupFailurePrefix = "did not finish "
	// ShardAccessPrefix is from a node whose shard the actor has copied or imported into.
	ShardAccessPrefix = "called "
)

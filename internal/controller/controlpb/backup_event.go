package controlpb

import (
	"slices"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// The controller puts one of these before the detail of a twinkvv1.RecordBackupEventRequest.
const (
	BackupEventPrefix    = "backup: "
	ReconcileEventPrefix = "reconcile: "
)

// The detail of a twinkvv1.RecordBackupEventRequest starts with one of these, unless it is of a reconciliation.
const (
	// BackupStartPrefix is from a backup, a restore or a revert, which later records one of the next two.
	BackupStartPrefix   = "started "
	BackupSuccessPrefix = "finished "
	BackupFailurePrefix = "did not finish "
	// ShardAccessPrefix is from a node whose shard the actor has copied or imported into.
	ShardAccessPrefix = "called "
)

// These follow BackupStartPrefix, BackupSuccessPrefix and BackupFailurePrefix. Stored events have them, so they must not change.
const (
	RestoreOperationPrefix = "a restore "
	RevertOperationPrefix  = "a revert "
)

// IsRequestImportEvent reports whether event starts or ends a command that stores the records of earlier requests: an apply,
// a restore or a revert. A promotion counts too, because it can drop those events while a shard keeps the records.
func IsRequestImportEvent(event *twinkvv1.AuditEvent) bool {
	if event.Kind == EventPromotion || strings.HasPrefix(event.Detail, ReconcileEventPrefix) {
		return true
	}
	return slices.ContainsFunc([]string{BackupStartPrefix, BackupSuccessPrefix, BackupFailurePrefix}, func(prefix string) bool {
		operation, found := strings.CutPrefix(event.Detail, BackupEventPrefix+prefix)
		return found && (strings.HasPrefix(operation, RestoreOperationPrefix) || strings.HasPrefix(operation, RevertOperationPrefix))
	})
}

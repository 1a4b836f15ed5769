package controlpb

import (
	"strconv"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// Binaries of cluster versions 1 to 4 state facts only as text. This file is the only one that reads such text (I18). They
// also read it, and run beside this binary until the finalization, so the constants must not change.

// These start the details of audit events with twinkvv1.AuditAction_AUDIT_ACTION_RECOVERY.
const (
	RetirementPrefix = "retired the disks of "
	SalvagePrefix    = "salvage: confirmed the loss of "
	ForcePrefix      = "started to force "
	ImportPrefix     = "started to import "
)

// The controller puts one of these before the detail of a twinkvv1.RecordBackupEventRequest.
const (
	BackupEventPrefix    = "backup: "
	ReconcileEventPrefix = "reconcile: "
)

// The detail of a twinkvv1.RecordBackupEventRequest starts with one of these, unless it is of a reconciliation.
const (
	BackupStartPrefix   = "started "
	BackupSuccessPrefix = "finished "
	BackupFailurePrefix = "did not finish "
	ShardAccessPrefix   = "called "
)

// These follow BackupStartPrefix, BackupSuccessPrefix and BackupFailurePrefix.
const (
	RestoreOperationPrefix = "a restore "
	RevertOperationPrefix  = "a revert "
)

const (
	// NewDiskInfix is between the node's name and its store serial in the detail of an admission.
	NewDiskInfix = " joined with a new disk, epoch "
	// UnconfirmedSuffix ends the detail of an event with twinkvv1.AuditEvent.Unconfirmed.
	UnconfirmedSuffix = " (unconfirmed: the generation ended before this controller saw it commit)"
	// RefusalRemoved is the Directive.Refusal that accompanies Directive.Removed.
	RefusalRemoved = "the node was removed from the cluster"
)

// ConvertDirective sets the typed fields of a directive from an earlier binary.
func ConvertDirective(directive *Directive) {
	directive.Removed = directive.Removed || directive.Refusal == RefusalRemoved
}

// ConvertEvents sets the typed fields of those events that an earlier binary has created or marked as unconfirmed.
func ConvertEvents(events ...*twinkvv1.AuditEvent) {
	for _, event := range events {
		detail, isUnconfirmed := strings.CutSuffix(event.Detail, UnconfirmedSuffix)
		event.Unconfirmed = event.Unconfirmed || isUnconfirmed
		if event.Action == twinkvv1.AuditAction_AUDIT_ACTION_UNSPECIFIED {
			event.Action = convertDetail(event, detail)
		}
	}
}

// convertDetail returns the action of detail, and sets its operands in event.
func convertDetail(event *twinkvv1.AuditEvent, detail string) twinkvv1.AuditAction {
	nodeName, serialText, _ := strings.Cut(detail, NewDiskInfix)
	if serial, err := strconv.ParseUint(serialText, 10, 16); err == nil && event.Kind == EventNode {
		event.Subject, event.StoreSerial = nodeName, uint32(serial)
		return twinkvv1.AuditAction_AUDIT_ACTION_NEW_STORE
	}
	if command, isBackupEvent := strings.CutPrefix(detail, BackupEventPrefix); isBackupEvent {
		return convertBackupDetail(event, command)
	}
	switch _, isRecovery := cutAnyPrefix(detail, RetirementPrefix, SalvagePrefix, ForcePrefix, ImportPrefix); {
	case event.Kind == EventPromotion:
		event.Headline, _, _ = strings.Cut(detail, ": no-data-loss")
		event.Headline, _, _ = strings.Cut(event.Headline, ": possible-data-loss")
	case isRecovery:
		return twinkvv1.AuditAction_AUDIT_ACTION_RECOVERY
	case strings.HasPrefix(detail, ReconcileEventPrefix):
		return twinkvv1.AuditAction_AUDIT_ACTION_APPLY
	}
	return twinkvv1.AuditAction_AUDIT_ACTION_OTHER
}

func convertBackupDetail(event *twinkvv1.AuditEvent, detail string) twinkvv1.AuditAction {
	if call, isAccess := strings.CutPrefix(detail, ShardAccessPrefix); isAccess {
		event.Subject, _, _ = strings.Cut(call, " ")
		return twinkvv1.AuditAction_AUDIT_ACTION_SHARD_ACCESS
	}
	operation, isCommand := cutAnyPrefix(detail, BackupStartPrefix, BackupSuccessPrefix, BackupFailurePrefix)
	_, isRewind := cutAnyPrefix(operation, RestoreOperationPrefix, RevertOperationPrefix)
	switch isStart := strings.HasPrefix(detail, BackupStartPrefix); {
	case !isCommand:
		return twinkvv1.AuditAction_AUDIT_ACTION_OTHER
	case isRewind && isStart:
		return twinkvv1.AuditAction_AUDIT_ACTION_REWIND_START
	case isRewind:
		return twinkvv1.AuditAction_AUDIT_ACTION_REWIND_END
	case isStart:
		return twinkvv1.AuditAction_AUDIT_ACTION_BACKUP_START
	default:
		return twinkvv1.AuditAction_AUDIT_ACTION_BACKUP_END
	}
}

func cutAnyPrefix(text string, prefixes ...string) (after string, found bool) {
	for _, prefix := range prefixes {
		if after, found := strings.CutPrefix(text, prefix); found {
			return after, true
		}
	}
	return text, false
}

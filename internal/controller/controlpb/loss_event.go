package controlpb

import (
	"slices"
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// These start the details of stored audit events, so they must not change.
const (
	RetirementPrefix = "retired the disks of "
	SalvagePrefix    = "salvage: confirmed the loss of "
	ForcePrefix      = "started to force "
	ImportPrefix     = "started to import "
)

// MaxReasonLength is the size in bytes above which controllers refuse the reason of a retirement.
const MaxReasonLength = 1024

// IsLossEvent reports whether event records a forced recovery, an import or a salvage, which may drop acknowledged writes.
func IsLossEvent(event *twinkvv1.AuditEvent) bool {
	return slices.ContainsFunc([]string{RetirementPrefix, SalvagePrefix, ForcePrefix, ImportPrefix}, func(prefix string) bool {
		return strings.HasPrefix(event.Detail, prefix)
	})
}

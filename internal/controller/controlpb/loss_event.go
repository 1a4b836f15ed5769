package controlpb

import (
	"strings"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// These start the details of stored audit events, so they must not change.
const (
	RetirementPrefix = "retired the disks of "
	SalvagePrefix    = "salvage: confirmed the loss of "
)

// IsLossEvent reports whether event records a forced recovery or a salvage, which may drop acknowledged writes.
func IsLossEvent(event *twinkvv1.AuditEvent) bool {
	return strings.HasPrefix(event.Detail, RetirementPrefix) || strings.HasPrefix(event.Detail, SalvagePrefix)
}

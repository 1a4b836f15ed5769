package command

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// ListExportedWrites returns the writes of c, followed by the conditions on other keys, all with version. Each addition still
// has its Add; see SetSums.
func (c *Command) ListExportedWrites(version base.Version) []ExportedWrite {
	writes := make([]ExportedWrite, 0, len(c.Writes)+len(c.Conditions))
	// isRequired has each key with a condition, and tells whether that requires a value. isReplaced has each key with a put,
	// a delete or an expiry.
	isRequired, isReplaced := map[string]bool{}, map[string]bool{}
	for _, condition := range c.Conditions {
		isRequired[string(condition.Key)] = condition.Version != 0
	}
	needsReplacedKeys := len(c.Writes) > 1 && c.CountAdditions() > 0
	for index := 0; index < len(c.Writes) && needsReplacedKeys; index++ {
		if write := &c.Writes[index]; write.Add == nil || write.Expiry.IsSet() {
			isReplaced[string(write.Key)] = true
		}
	}
	for _, write := range c.Writes {
		isUpdate, hasCondition := isRequired[string(write.Key)]
		writes = append(writes, ExportedWrite{
			Write: write, Version: version, IsUpdate: isUpdate, Delta: write.Add,
			IsCommutative: write.Add != nil && !write.Expiry.IsSet() && !hasCondition && !isReplaced[string(write.Key)],
		})
	}
	for _, condition := range c.ListUnwrittenConditions() {
		writes = append(writes, ExportedWrite{
			Write: Write{Key: condition.Key}, Version: version, IsCondition: true, IsUpdate: condition.Version != 0, IsAbsent: condition.Version == 0,
		})
	}
	return writes
}

// SetSums turns the additions among writes into the puts of sums, as far as there are sums.
func SetSums(writes []ExportedWrite, sums Counters) {
	values := sums.ListValues()
	for index := 0; index < len(writes) && len(values) > 0; index++ {
		if write := &writes[index]; write.Add != nil {
			write.IsUpdate = write.IsUpdate || values[0] != write.Add.Amount // An absent counter is zero.
			write.SetCounter(values[0])
			values = values[1:]
		}
	}
}

// ExpiryOrigin tells the expiry that an exported addition has requested from one that its sum has inherited.
type ExpiryOrigin uint8

const (
	// ExpiryOriginUnknown is that of an addition which a release below version.V6 has exported, recorded or listed. An Expiry can then have
	// either origin, and a dropped resolution lacks an inherited one.
	ExpiryOriginUnknown ExpiryOrigin = iota
	// ExpiryOfCommand means that the sum has the Expiry of the addition, which may be unset.
	ExpiryOfCommand
	// ExpiryOfCounter means that the addition had no Expiry, and that the sum has kept the one of its counter.
	ExpiryOfCounter
)

// SetStoredExpiries completes writes, which have the expiries of their command, with those that its execution has stored. expiries is
// parallel to the writes without IsCondition, which come first, or is nil if no sum has inherited one.
func SetStoredExpiries(writes []ExportedWrite, expiries []Expiry) {
	for index := range writes {
		write, stored := &writes[index], writes[index].Expiry
		if index < len(expiries) {
			stored = expiries[index]
		}
		switch {
		case write.Delta == nil:
		case stored.IsSet() && !write.Expiry.IsSet():
			write.ExpiryOrigin, write.IsCommutative = ExpiryOfCounter, false
		default:
			write.ExpiryOrigin = ExpiryOfCommand
		}
		write.Expiry = stored
	}
}

// NeedsStoredExpiries reports whether r is a resolution with additions whose installed form has the expiries of their command.
func (r *Reapplication) NeedsStoredExpiries() bool {
	return r.Action == ReapplyForce && slices.ContainsFunc(r.Writes, func(write ExportedWrite) bool { return write.ExpiryOrigin != ExpiryOriginUnknown })
}

// MarkOverwrittenPuts sets IsOverwritten.
func MarkOverwrittenPuts(writes []ExportedWrite) {
	isWrittenLater := make(map[string]bool, len(writes))
	for index := len(writes) - 1; index >= 0; index-- {
		if write := &writes[index]; !write.IsCondition {
			write.IsOverwritten, isWrittenLater[string(write.Key)] = isWrittenLater[string(write.Key)] && !write.Delete, true
		}
	}
}

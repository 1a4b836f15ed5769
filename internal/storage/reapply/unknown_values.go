package reapply

import "github.com/puvela/twinkv/internal/core/command"

// The histories, exports and work lists from below version.V6 do not determine every write. A shard installs no write whose
// possible meanings have different results, and no resolution does either.

// checkUnknownValues finds a put that its transaction may have deleted again. It also finds what may be a dropped resolution whose sum
// has kept the ttl of the current value: its export equals that of an addition after the expiry of that value.
func (t *Transaction) checkUnknownValues(part *command.Reapplication) (conflict, error) {
	mayBeResolution := t.header.OriginalGeneration != 0 && !t.header.IsMultiTag()
	return checkEachWrite(part, func(write *command.ExportedWrite) (command.Status, error) {
		if !mayBeResolution || !hasUnknownExpiryOrigin(write) || write.Expiry.IsSet() || t.isExportedAgain(write) {
			return selectStatus(write.IsValueUnknown, command.StatusValueUnknown), nil
		}
		current, err := t.shard.ReadValue(write.Key)
		return selectStatus(current.Expiry.Deadline != 0, command.StatusValueUnknown), err
	})
}

// checkUnknownResolution is checkUnknownValues for a resolution. It also finds an addition that may either have set its expiry, or
// have kept that of its counter, unless the counter still has the same.
func (t *Transaction) checkUnknownResolution(part *command.Reapplication) (conflict, error) {
	if t.item.Status == command.StatusValueUnknown {
		return conflict{command.StatusValueUnknown, t.item.WriteIndex}, nil
	}
	expiryTimes := map[string]int64{} // of the keys that part has written so far
	return checkEachWrite(part, func(write *command.ExportedWrite) (command.Status, error) {
		expiresAt, isWritten := expiryTimes[string(write.Key)]
		if !write.IsCondition && (write.Delta == nil || write.Expiry.IsSet()) {
			expiryTimes[string(write.Key)] = write.Expiry.ExpiresAt
		}
		if !hasUnknownExpiryOrigin(write) || !write.Expiry.IsSet() {
			return selectStatus(write.IsValueUnknown, command.StatusValueUnknown), nil
		}
		if !isWritten {
			current, err := t.shard.ReadValue(write.Key)
			if err != nil {
				return 0, err
			}
			expiresAt = current.Expiry.ExpiresAt
		}
		return selectStatus(expiresAt == 0 || expiresAt != write.Expiry.ExpiresAt, command.StatusValueUnknown), nil
	})
}

// checkUnknownPositions finds, in the resolution of a part that is exported again, a write whose order among the conflicts of the
// earlier export is unknown and can affect the value.
func (t *Transaction) checkUnknownPositions(part *command.Reapplication) (conflict, error) {
	return checkEachWrite(part, func(write *command.ExportedWrite) (command.Status, error) {
		if write.IsCondition || t.header.FindOriginalPosition(write) != 0 {
			return 0, nil
		}
		earlier, err := t.selectRecords(t.header.GetID().Generation).loadKeyConflict(write.Key)
		return selectStatus(earlier.transaction != 0 && (!earlier.hasOnlyDeltas || write.Delta == nil), command.StatusValueUnknown), err
	})
}

func hasUnknownExpiryOrigin(write *command.ExportedWrite) bool {
	return write.Delta != nil && write.ExpiryOrigin == command.ExpiryOriginUnknown
}

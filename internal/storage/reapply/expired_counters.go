package reapply

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/command"
)

// The additions of a part return as deltas, and no export has an expiry. So each says whether its counter had a ttl. If the shard's
// value differs in that, and no client has changed it, one of the sites has expired the value:
//   - The old site, before the addition. The value is then removed first.
//   - The promoted site, after it. The sum would have expired at the same time, so the sender surrounds the additions with deletes.
//
// A value with a ttl whose absence a part requires had likewise expired in the old site.

// checkExpiredCounters takes a part without another conflict.
func (t *Transaction) checkExpiredCounters(part *command.Reapplication) (conflict, error) {
	if !t.context.HasExpiringKeys && !slices.ContainsFunc(part.Writes, func(write command.ExportedWrite) bool { return write.HadTTL }) {
		return conflict{}, nil
	}
	indexes := command.ListStoredCounterWrites(part.Writes)
	for index := range part.Writes {
		if part.Writes[index].IsAbsent {
			indexes = append(indexes, index)
		}
	}
	for _, index := range indexes {
		write := &part.Writes[index]
		current, err := t.shard.ReadValue(write.Key)
		isDiverged := t.header.LastDiverged != 0 && current.Version >= t.header.FirstDiverged && current.Version <= t.header.LastDiverged
		switch hasTTL := current.Expiry.Deadline != 0; {
		case err != nil:
			return conflict{}, err
		case write.PreviewedVersion != 0, write.Delete && current.Version == 0, !write.Delete && write.HadTTL == hasTTL:
		case isDiverged:
			return conflict{command.StatusDiverged, index}, nil
		case write.HadTTL && current.Version != 0:
			return conflict{command.StatusConditionFailed, index}, nil
		default:
			return conflict{command.StatusCounterExpired, index}, nil
		}
	}
	return conflict{}, nil
}

// checkExpiringCounters finds, in a resolution, an addition that did not build on a value with a ttl, although the current value is past
// its expires_at. That value is about to be removed, together with the sum. It may be a client's, so only its ttl may remove it.
func (t *Transaction) checkExpiringCounters(part *command.Reapplication) (conflict, error) {
	if !t.context.HasExpiringKeys {
		return conflict{}, nil
	}
	for _, index := range command.ListStoredCounterWrites(part.Writes) {
		write := &part.Writes[index]
		if write.HadTTL || !t.header.IsMultiTag() && mayHaveAddedToExpiringValue(write) {
			continue
		}
		current, err := t.shard.ReadValue(write.Key)
		if err != nil {
			return conflict{}, err
		}
		if current.Expiry.Deadline != 0 && current.Expiry.ExpiresAt <= t.context.UnixMs {
			return conflict{command.StatusCounterExpired, index}, nil
		}
	}
	return conflict{}, nil
}

// mayHaveAddedToExpiringValue takes an addition of a transaction with one tag, whose Expiry is that of the sum.
func mayHaveAddedToExpiringValue(write *command.ExportedWrite) bool {
	sum, _ := command.ParseCounter(write.Value)
	return write.Expiry.IsSet() && (write.ExpiryOrigin != command.ExpiryOfCommand || sum != write.Delta.Amount)
}

// expireCounter executes command.ReapplyExpireCounter. It checks the part again, because another run may have replaced the value.
func (t *Transaction) expireCounter() (command.Result, error) {
	result, err := t.CheckPart(t.header)
	if err != nil || result.Status != command.StatusCounterExpired || t.header.Writes[result.FailedCondition].HadTTL {
		return result, err
	}
	key := t.header.Writes[result.FailedCondition].Key
	removal := command.Reapplication{Writes: []command.ExportedWrite{{Write: command.Write{Key: key, Delete: true}}}}
	if isLocked, err := t.shard.IsLocked(&removal); isLocked || err != nil {
		return command.Result{Status: command.StatusShardLocked}, err
	}
	return command.Result{Status: command.StatusApplied}, t.shard.ExpireKey(key)
}

package kv

import (
	"bytes"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// evaluateAdditions replaces each addition of b.command by the put of its sum, so that history, snapshots and backups
// see an ordinary write. It changes no key. The Result has StatusApplied and the sums, or describes the first failure.
// It also fills b.expiries and b.sumOrigins. version is that of the command.
func (b *Batch) evaluateAdditions(handle *shardHandle, version base.Version) (command.Result, error) {
	sums := make([]int64, 0, 4)
	b.expiries, b.sumOrigins = b.expiries[:0], b.sumOrigins[:0]
	for index := range b.command.Writes {
		write := &b.command.Writes[index]
		b.expiries = append(b.expiries, handle.clock.expiry.computeDeadline(write.Expiry, b.command.Stamp))
		if b.sumOrigins = append(b.sumOrigins, command.SumOrigin{}); write.Add == nil {
			continue
		}
		counter, err := b.readCounter(handle, b.command.Writes[:index], write.Key, version)
		current, isInteger := command.ParseCounter(counter.Body)
		if err != nil || !isInteger {
			return command.Result{Status: command.StatusNotInteger, FailedCondition: index}, err
		}
		sum, status := write.Add.ComputeSum(current)
		if status != command.StatusApplied {
			return command.Result{Status: status, FailedCondition: index, Counters: command.MakeCounters(current)}, nil
		}
		if !write.Expiry.IsSet() {
			b.expiries[index] = counter.Expiry
		}
		hasKey := func(condition command.Condition) bool { return bytes.Equal(condition.Key, write.Key) }
		switch {
		case handle.reapplyState == nil: // Only a dropped transaction needs the origin.
		case slices.ContainsFunc(b.command.Conditions, hasKey): // The client has relied on the counter, so no dropped addition may precede this one.
			b.sumOrigins[index] = command.SumOrigin{Version: version}
		default:
			b.sumOrigins[index] = counter.ComputeSumOrigin(version)
		}
		write.SetCounter(sum)
		sums = append(sums, sum)
	}
	return command.Result{Status: command.StatusApplied, Counters: command.MakeCounters(sums...)}, nil
}

// readCounter returns the value of key after earlierWrites, which have no addition and are not performed yet.
func (b *Batch) readCounter(handle *shardHandle, earlierWrites []command.Write, key []byte, version base.Version) (schema.Value, error) {
	for index, write := range slices.Backward(earlierWrites) {
		switch {
		case !bytes.Equal(write.Key, key):
		case write.Delete:
			return absentCounter, nil
		default:
			return schema.Value{Version: version, Expiry: b.expiries[index], SumOrigin: b.sumOrigins[index], Body: write.Value}, nil
		}
	}
	stored, err := b.readData(handle, key)
	if err != nil || len(stored) == 0 {
		return absentCounter, err
	}
	return schema.DecodeValue(b.key, stored)
}

var absentCounter = schema.Value{Body: []byte("0")}

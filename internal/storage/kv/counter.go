package kv

import (
	"github.com/puvela/twinkv/internal/core/command"
)

// evaluateAdditions replaces each addition of b.command by the put of its sum, so that history, snapshots and backups
// see an ordinary write. It changes no key. The Result has StatusApplied and the sums, or describes the first failure.
func (b *Batch) evaluateAdditions(handle *shardHandle) (command.Result, error) {
	sums := make([]int64, 0, 4)
	for index := range b.command.Writes {
		write := &b.command.Writes[index]
		if write.Add == nil {
			continue
		}
		current, isInteger, err := b.readCounter(handle, b.command.Writes[:index], write.Key)
		if err != nil || !isInteger {
			return command.Result{Status: command.StatusNotInteger, FailedCondition: index}, err
		}
		sum, status := write.Add.ComputeSum(current)
		if status != command.StatusApplied {
			return command.Result{Status: status, FailedCondition: index, Counters: command.MakeCounters(current)}, nil
		}
		write.SetCounter(sum)
		sums = append(sums, sum)
	}
	return command.Result{Status: command.StatusApplied, Counters: command.MakeCounters(sums...)}, nil
}

// readCounter returns the value of key after earlierWrites, which have no addition and are not performed yet.
func (b *Batch) readCounter(
	handle *shardHandle, earlierWrites []command.Write, key []byte,
) (counter int64, isInteger bool, err error) {
	if write := command.FindLastWrite(earlierWrites, key); write != nil {
		counter, isInteger = command.ParseCounter(write.Value)
		return counter, isInteger || write.Delete, nil
	}
	stored, err := b.readData(handle, key)
	if err != nil || len(stored) == 0 {
		return 0, true, err
	}
	value, err := decodeValue(b.key, stored)
	counter, isInteger = command.ParseCounter(value.body)
	return counter, isInteger, err
}

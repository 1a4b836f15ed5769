package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// KeyCount is the number of keys in each shard that clients use.
const KeyCount = 3

// Operation is one call of a client, with all of its retries.
type Operation struct {
	Shard base.ShardID
	// Command is nil for a read, which has a Query.
	Command  *command.Command
	Query    command.Query
	Attempts []*Attempt
	// Response is the first CodeOK that reached the client, at EndedAt.
	Response           *command.Response
	StartedAt, EndedAt time.Duration

	Request command.Request
}

// IsWrite reports whether the operation has a Command.
func (o *Operation) IsWrite() bool { return o.Command != nil }

// IsOutcomeUnknown reports whether the operation is a write without a Response that some log may hold.
func (o *Operation) IsOutcomeUnknown() bool {
	return o.IsWrite() && o.Response == nil && slices.ContainsFunc(o.Attempts, func(attempt *Attempt) bool {
		return attempt.Response == nil || attempt.Response.Code == command.CodeOK || attempt.Response.Code.IsOutcomeUnknown()
	})
}

func (o *Operation) String() string {
	text := fmt.Sprintf("[%s, %s] shard=%d", o.StartedAt, o.EndedAt, o.Shard)
	if !o.IsWrite() {
		text += fmt.Sprintf(" read %s", o.Query.Key)
	} else {
		for _, condition := range o.Command.Conditions {
			text += fmt.Sprintf(" if %s@%d", condition.Key, condition.Version)
		}
		for _, write := range o.Command.Writes {
			text += fmt.Sprintf(" %s=%.8q", write.Key, write.Value)
			if write.Add != nil {
				text += fmt.Sprintf("%+v", *write.Add)
			}
		}
	}
	if o.Response != nil {
		text += fmt.Sprintf(" -> stateID=%d %+v", o.Response.StateID, o.Response.Result)
		for _, item := range o.Response.Page.Items {
			text += fmt.Sprintf(" %s=%.8q@%d", item.Key, item.Value, item.Version)
		}
	}
	return text
}

// GetKey returns one of the KeyCount keys of shard. They share the prefix GetKeyPrefix.
func (c *Cluster) GetKey(shard base.ShardID, index int) []byte {
	return append(c.GetKeyPrefix(shard), byte('0'+index))
}

func getKeyIndex(key []byte) int { return int(key[len(key)-1] - '0') }

// NewWrite starts an operation that has no attempt yet. It sets the request ID of update.
func (c *Cluster) NewWrite(shard base.ShardID, update command.Command) *Operation {
	update.RequestID = c.makeRequestID(shard)
	return c.addOperation(&Operation{Shard: shard, Command: &update, Request: command.Request{Shard: shard, Command: command.AppendCommand(nil, &update)}})
}

// NewPut starts a write of a unique value.
func (c *Cluster) NewPut(shard base.ShardID, keyIndex int) *Operation {
	return c.NewWrite(shard, command.Command{Writes: []command.Write{{Key: c.GetKey(shard, keyIndex), Value: fmt.Append(nil, len(c.Operations))}}})
}

// NewGet starts a read of one key.
func (c *Cluster) NewGet(shard base.ShardID, keyIndex int) *Operation {
	return c.NewRead(shard, command.Query{Kind: command.QueryGet, Key: c.GetKey(shard, keyIndex)})
}

// NewScan starts a read of all keys of shard.
func (c *Cluster) NewScan(shard base.ShardID) *Operation {
	return c.NewRead(shard, command.Query{Kind: command.QueryScan, Key: c.GetKeyPrefix(shard), Limit: KeyCount})
}

func (c *Cluster) NewRead(shard base.ShardID, query command.Query) *Operation {
	return c.addOperation(&Operation{Shard: shard, Query: query, Request: command.Request{Shard: shard, Query: query}})
}

func (c *Cluster) addOperation(operation *Operation) *Operation {
	operation.StartedAt = c.now
	c.Operations = append(c.Operations, operation)
	return operation
}

// CompleteOperation delivers the response of attempt to its client.
func (c *Cluster) CompleteOperation(attempt *Attempt) {
	if operation := attempt.Operation; operation.Response == nil && attempt.Response.Code == command.CodeOK {
		operation.Response, operation.EndedAt = attempt.Response, c.now
	}
}

// shardModel is the sequential specification of one shard. An absent key has version zero.
type shardModel struct {
	values      [KeyCount]string
	versions    [KeyCount]base.Version
	lastVersion base.Version
}

// executeWrite returns the result of update if its entry has version, and the state after it.
func (m shardModel) executeWrite(update *command.Command, version base.Version) (command.Result, shardModel) {
	for index, condition := range update.Conditions {
		if current := m.versions[getKeyIndex(condition.Key)]; current != condition.Version {
			return command.Result{Status: command.StatusConditionFailed, FailedCondition: index, Version: current}, m
		}
	}
	next := m
	next.lastVersion = version
	var sums []int64
	for writeIndex, write := range update.Writes {
		index, value := getKeyIndex(write.Key), string(write.Value)
		if write.Add != nil {
			if next.versions[index] == 0 {
				next.values[index] = "0"
			}
			counters, status := evaluateAddition(next.values[index], write.Add)
			if status != command.StatusApplied {
				return command.Result{Status: status, FailedCondition: writeIndex, Counters: command.MakeCounters(counters...)}, m
			}
			value, sums = fmt.Sprint(counters[0]), append(sums, counters...)
		}
		if next.values[index], next.versions[index] = value, version; write.Delete {
			next.values[index], next.versions[index] = "", 0
		}
	}
	return command.Result{Status: command.StatusApplied, Version: version, Counters: command.MakeCounters(sums...)}, next
}

func (m shardModel) applyWrite(update *command.Command, result command.Result) (bool, shardModel) {
	expected, next := m.executeWrite(update, max(result.Version, 1)) // A failed addition has no version.
	expected.Replayed = result.Replayed
	return result == expected && (result.Status != command.StatusApplied || result.Version > m.lastVersion), next
}

func (m shardModel) allowsRead(query *command.Query, items []command.Item) bool {
	var expected []command.Item
	for index, version := range m.versions {
		item := command.Item{Value: []byte(m.values[index]), Version: version}
		if query.Kind == command.QueryScan {
			item.Key = append(slices.Clip(query.Key), byte('0'+index))
		}
		if version != 0 && (query.Kind == command.QueryScan || index == getKeyIndex(query.Key)) {
			expected = append(expected, item)
		}
	}
	return slices.EqualFunc(expected, items, func(a, b command.Item) bool {
		return a.Version == b.Version && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
	})
}

// applyOperation reports whether the response of operation is valid in state m, and returns the state after it.
func (m shardModel) applyOperation(operation *Operation) (bool, shardModel) {
	if !operation.IsWrite() {
		return m.allowsRead(&operation.Query, operation.Response.Page.Items), m
	}
	return m.applyWrite(operation.Command, operation.Response.Result)
}

// getAppliedVersion returns zero if the completed operation has changed no state.
func (o *Operation) getAppliedVersion() base.Version {
	if o.IsWrite() && o.Response.Result.Status == command.StatusApplied {
		return o.Response.Result.Version
	}
	return 0
}

// isLinearizable decides the completed operations of one shard without backtracking. Versions must increase, which
// fixes the order of the applied writes. Any other operation changes no state, so linearizing it as early as possible
// excludes no valid order of the rest.
func isLinearizable(history []*Operation) bool {
	remaining := slices.Clone(history)
	slices.SortFunc(remaining, func(a, b *Operation) int { return cmp.Compare(a.getAppliedVersion(), b.getAppliedVersion()) })
	var state shardModel
	for len(remaining) > 0 {
		firstEnd := slices.MinFunc(remaining, func(a, b *Operation) int { return cmp.Compare(a.EndedAt, b.EndedAt) }).EndedAt
		index := slices.IndexFunc(remaining, func(operation *Operation) bool {
			if operation.StartedAt > firstEnd {
				return false
			}
			isAllowed, _ := state.applyOperation(operation)
			return isAllowed
		})
		if index < 0 {
			return false
		}
		_, state = state.applyOperation(remaining[index])
		remaining = slices.Delete(remaining, index, index+1)
	}
	return true
}

// CheckHistory verifies that the completed operations are linearizable, as if the others had no effect.
// Call ResolveOperations first, so that no outcome is unknown.
func (c *Cluster) CheckHistory(operations []*Operation) {
	for shard := range base.ShardID(c.Options.ShardCount) {
		var history []*Operation
		for _, operation := range operations {
			if operation.Shard == shard && operation.Response != nil {
				history = append(history, operation)
			}
		}
		if !isLinearizable(history) {
			var text strings.Builder
			for _, operation := range history {
				fmt.Fprintln(&text, operation)
			}
			c.Logf("history:\n%s", &text)
			c.Failf("I4: the history of shard=%d, with %d operations, is not linearizable", shard, len(history))
		}
	}
}

package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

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

	request command.Request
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
	update.RequestID = fmt.Append(nil, len(c.Operations))
	return c.addOperation(&Operation{Shard: shard, Command: &update, request: command.Request{Shard: shard, Command: command.AppendCommand(nil, &update)}})
}

// NewPut starts a write of a unique value.
func (c *Cluster) NewPut(shard base.ShardID, keyIndex int) *Operation {
	return c.NewWrite(shard, command.Command{Writes: []command.Write{{Key: c.GetKey(shard, keyIndex), Value: fmt.Append(nil, len(c.Operations))}}})
}

// NewGet starts a read of one key.
func (c *Cluster) NewGet(shard base.ShardID, keyIndex int) *Operation {
	return c.newRead(shard, command.Query{Kind: command.QueryGet, Key: c.GetKey(shard, keyIndex)})
}

// NewScan starts a read of all keys of shard.
func (c *Cluster) NewScan(shard base.ShardID) *Operation {
	return c.newRead(shard, command.Query{Kind: command.QueryScan, Key: c.GetKeyPrefix(shard), Limit: KeyCount})
}

func (c *Cluster) newRead(shard base.ShardID, query command.Query) *Operation {
	return c.addOperation(&Operation{Shard: shard, Query: query, request: command.Request{Shard: shard, Query: query}})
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

// makeModel returns the specification for history. Versions must increase, so an order that skips an applied write
// can never be completed. Rejecting it at once keeps the search from trying every subset of the concurrent writes.
func makeModel(history []porcupine.Operation) porcupine.Model {
	var versions []base.Version
	for _, entry := range history {
		operation := entry.Input.(*Operation)
		if result := operation.Response.Result; operation.IsWrite() && result.Status == command.StatusApplied {
			versions = append(versions, result.Version)
		}
	}
	slices.Sort(versions)
	return porcupine.Model{
		Init: func() any { return shardModel{} },
		Step: func(state, input, _ any) (bool, any) {
			current, operation := state.(shardModel), input.(*Operation)
			if !operation.IsWrite() {
				return current.allowsRead(&operation.Query, operation.Response.Page.Items), state
			}
			isAllowed, next := current.applyWrite(operation.Command, operation.Response.Result)
			index, _ := slices.BinarySearch(versions, next.lastVersion)
			skipsWrite := index > 0 && versions[index-1] > current.lastVersion
			return isAllowed && !skipsWrite, next
		},
	}
}

// CheckHistory verifies that the completed operations are linearizable, as if the others had no effect.
// Call ResolveOperations first, so that no outcome is unknown.
func (c *Cluster) CheckHistory(operations []*Operation) {
	for shard := range base.ShardID(c.Options.ShardCount) {
		var history []porcupine.Operation
		for _, operation := range operations {
			if operation.Shard == shard && operation.Response != nil {
				history = append(history, porcupine.Operation{Input: operation, Call: int64(operation.StartedAt), Return: int64(operation.EndedAt)})
			}
		}
		if !porcupine.CheckOperations(makeModel(history), history) {
			var text strings.Builder
			for _, operation := range history {
				fmt.Fprintln(&text, operation.Input)
			}
			c.Logf("history:\n%s", &text)
			c.Failf("I4: the history of shard=%d, with %d operations, is not linearizable", shard, len(history))
		}
	}
}

package recovery

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/test/sim"
)

// watchInterval is less than the time between two steps of a job or a removal.
const watchInterval = 500 * time.Microsecond

// changeWatch reads the accounts of a command whenever one of their replicas has applied an entry. It verifies that the change is
// visible whole or not at all (I16), and compares the replicas meanwhile. No client may write to those accounts.
type changeWatch struct {
	*scenario
	watched []*account
	// initialValues are those of the model at startedAt.
	initialValues map[*account]map[string]string
	startedAt     time.Duration
	isStopped     bool
	reads         []shardRead
}

// shardRead is the result of one scan of a whole shard.
type shardRead struct {
	shard      base.ShardID
	generation base.Generation
	// snapshot is zero for a read of the current state.
	snapshot           base.Snapshot
	startedAt, endedAt time.Duration
	values             map[string]string
}

func (s *scenario) startWatch(watched []*account) *changeWatch {
	w := &changeWatch{scenario: s, watched: watched, startedAt: s.GetTime()}
	w.initialValues = w.listValues(nil)
	w.pollReplicas()
	return w
}

// listValues returns the values of each watched account: those in changed, or else those of the model.
func (w *changeWatch) listValues(changed map[*account]state) map[*account]map[string]string {
	values := map[*account]map[string]string{}
	for _, a := range w.watched {
		current, isChanged := changed[a]
		if !isChanged {
			current = a.getState()
		}
		values[a] = maps.Clone(current.values)
	}
	return values
}

func (w *changeWatch) pollReplicas() {
	if w.isStopped {
		return
	}
	w.compareReplicas(false, func(p *sim.Process, shard base.ShardID) {
		if !slices.ContainsFunc(w.watched, func(a *account) bool { return w.computeShard(a) == shard }) {
			return
		}
		if p == w.FindLeader(shard) {
			w.startRead(p, shard, base.Snapshot{})
		}
		if snapshot := p.GetNode().GetSnapshotCatalog().GetNewest(); !snapshot.IsZero() && convertTime(snapshot.GetTime()) > w.startedAt {
			w.startRead(p, shard, snapshot)
		}
	})
	w.Schedule(watchInterval, w.pollReplicas)
}

func (w *changeWatch) startRead(p *sim.Process, shard base.ShardID, snapshot base.Snapshot) {
	read := shardRead{shard: shard, snapshot: snapshot, startedAt: w.GetTime()}
	request := command.Request{Shard: shard, Timeout: attemptTimeout, Query: command.Query{Kind: command.QueryScan, Key: []byte("{"), Limit: command.MaxPageItemCount}}
	if !snapshot.IsZero() {
		request.Query.Snapshot = &snapshot
	}
	submitRequest(p, request, func(response *command.Response) {
		if response.Code == command.CodeOK && !response.Page.HasMore && !w.isStopped {
			read.endedAt, read.generation, read.values = w.GetTime(), response.Generation, makeState(response.Page.Items).values
			w.reads = append(w.reads, read)
			w.counts["read during a change"]++
		}
	})
}

// selectShardValues merges the values of the watched accounts in shard.
func (w *changeWatch) selectShardValues(values map[*account]map[string]string, shard base.ShardID) map[string]string {
	merged := map[string]string{}
	for _, a := range w.watched {
		if w.computeShard(a) == shard {
			maps.Copy(merged, values[a])
		}
	}
	return merged
}

// stopWatch removes the keys of other accounts from the reads.
func (w *changeWatch) stopWatch() {
	w.isStopped = true
	for _, read := range w.reads {
		maps.DeleteFunc(read.values, func(key, _ string) bool {
			return !slices.ContainsFunc(w.watched, func(a *account) bool { return strings.HasPrefix(key, a.prefix) })
		})
	}
}

// checkReads ends the watch, and verifies that each read has returned one of permitted, which is not empty.
func (w *changeWatch) checkReads(operation string, permitted ...map[*account]map[string]string) {
	w.stopWatch()
	expected := map[base.ShardID][]map[string]string{}
	for _, read := range w.reads {
		for _, values := range permitted[len(expected[read.shard]):] {
			expected[read.shard] = append(expected[read.shard], w.selectShardValues(values, read.shard))
		}
		states := expected[read.shard]
		if !slices.ContainsFunc(states, func(values map[string]string) bool { return maps.Equal(values, read.values) }) {
			actual := state{values: read.values}
			w.Failf("I16: a read of shard=%d with snapshot=%v at %s returned a part of %s\nagainst the first state: %s\nagainst the last: %s",
				read.shard, read.snapshot, read.endedAt, operation,
				describeDifference(actual, state{values: states[0]}), describeDifference(actual, state{values: states[len(states)-1]}))
		}
	}
}

// watchRewind returns run with a changeWatch of selected. run must execute a restore or a revert.
func (s *scenario) watchRewind(selected []*account, run func(arguments ...string) commandResult) func(arguments ...string) commandResult {
	return func(arguments ...string) commandResult {
		w := s.startWatch(selected)
		result := run(arguments...)
		final := w.listValues(s.readAccounts())
		w.stopWatch()
		if result.exitCode != 0 { // A promotion may have dropped a run that had changed keys.
			w.keepLastGeneration()
		}
		w.checkReads("twinkv "+arguments[0], w.initialValues, final)
		w.checkReadOrder(final)
		return result
	}
}

func (w *changeWatch) keepLastGeneration() {
	generation := w.GetTopology().Generation
	w.reads = slices.DeleteFunc(w.reads, func(read shardRead) bool { return read.generation != generation })
}

// checkReadOrder verifies that no read has the initial values if an earlier read, or one of the same snapshot, had the final ones.
func (w *changeWatch) checkReadOrder(final map[*account]map[string]string) {
	var initialReads, finalReads []shardRead
	for _, read := range w.reads {
		if p := w.promotion; p != nil && p.promotedAt > w.startedAt && p.rewoundShards[read.shard] && read.generation == w.Generation {
			continue
		}
		if !maps.Equal(read.values, w.selectShardValues(w.initialValues, read.shard)) {
			finalReads = append(finalReads, read)
		} else if !maps.Equal(read.values, w.selectShardValues(final, read.shard)) {
			initialReads = append(initialReads, read)
		}
	}
	for _, changed := range finalReads {
		for _, unchanged := range initialReads {
			isOrdered := unchanged.snapshot.IsZero() && changed.endedAt < unchanged.startedAt ||
				!unchanged.snapshot.IsZero() && unchanged.snapshot == changed.snapshot
			if isOrdered && unchanged.generation == changed.generation {
				w.Failf("I16: shard=%d with snapshot=%v was unchanged at %s, although shard=%d with snapshot=%v had changed at %s",
					unchanged.shard, unchanged.snapshot, unchanged.startedAt, changed.shard, changed.snapshot, changed.endedAt)
			}
		}
	}
}

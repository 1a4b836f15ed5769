package kv

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// The load of 100,000 transfers/s, in rounds of 1 ms.
const (
	transferShardCount     = 1024
	transferAccountCount   = 700
	transfersPerRound      = 100
	transferRoundsPerEpoch = 1000
	transferRecordSize     = 300
)

// transferLog generates the entries of all shards. Each round has one entry for each shard with a step.
type transferLog struct {
	random  *rand.Rand
	indexes [transferShardCount]base.LogIndex
	count   uint64
	// rounds has the steps of the current round and the next three.
	rounds [4]map[base.ShardID][]byte
}

func (l *transferLog) addStep(delay int, shard base.ShardID, step *transaction.Step) {
	if l.rounds[delay] == nil {
		l.rounds[delay] = map[base.ShardID][]byte{}
	}
	l.rounds[delay][shard] = transaction.AppendStep(l.rounds[delay][shard], step)
}

func (l *transferLog) addTransfer(epoch base.Epoch) {
	payer, payee := l.random.IntN(transferAccountCount), l.random.IntN(transferAccountCount)
	if l.count++; l.count%20 < 9 {
		payer = 0
	}
	record := command.Write{Key: fmt.Appendf(nil, "{bank%d}payment/%016x", payee, l.random.Uint64()), Value: make([]byte, transferRecordSize)}
	parts := transaction.Split(&command.Command{
		RequestID: fmt.Appendf(nil, "%016x", l.random.Uint64()), Conditions: []command.Condition{{Key: record.Key}},
		Writes: []command.Write{record, makeKeyAddition(fmt.Sprintf("{bank%d}position", payer), -1, -1<<50, 1<<50), makeCredit(fmt.Sprintf("{bank%d}position", payee), 1)},
	}, transferShardCount)
	attempt := transaction.AttemptID{Home: topology.ComputeShard(record.Key, transferShardCount), Term: 1, Sequence: l.count}
	var votes []command.Part
	for index, part := range parts {
		prepare := transaction.Prepare{Priority: transaction.Priority(l.count), Part: part.Data}
		vote := command.Part{Shard: part.Shard, Version: base.ComputeVersion(1, l.indexes[part.Shard]+1)}
		if votes = append(votes, vote); index > 0 {
			l.addStep(2, part.Shard, &transaction.Step{
				Kind: transaction.StepResolve, Attempt: attempt, Outcome: transaction.OutcomeCommit, CommitEpoch: epoch, Version: vote.Version,
			})
		} else if len(parts) > 1 {
			prepare.Participants = []base.ShardID{parts[1].Shard}
		}
		l.addStep(0, part.Shard, &transaction.Step{Kind: transaction.StepPrepare, Attempt: attempt, Prepare: prepare})
	}
	l.addStep(1, attempt.Home, &transaction.Step{
		Kind: transaction.StepDecide, Attempt: attempt, Outcome: transaction.OutcomeCommit, CommitEpoch: epoch, Votes: command.MakeParts(votes...),
	})
	l.addStep(3, attempt.Home, &transaction.Step{Kind: transaction.StepForget, Attempt: attempt})
}

func (l *transferLog) generateRound(round int) (shards []base.ShardID, entries []raft.Entry) {
	epoch := base.Epoch(1 + round/transferRoundsPerEpoch)
	for range transfersPerRound {
		l.addTransfer(epoch)
	}
	shards = slices.Sorted(maps.Keys(l.rounds[0]))
	for _, shard := range shards {
		l.indexes[shard]++
		entries = append(entries, raft.Entry{Index: l.indexes[shard], Term: 1, Kind: raft.EntryNormal, Epoch: epoch, Data: l.rounds[0][shard]})
	}
	l.rounds = [4]map[base.ShardID][]byte{l.rounds[1], l.rounds[2], l.rounds[3]}
	return shards, entries
}

// BenchmarkApplyTransfers measures the five steps of a transfer on one replica of each shard, with flushes and merges. Run it with
// -benchtime=5000x.
func BenchmarkApplyTransfers(b *testing.B) {
	store, err := Open(openFileEngine(b, b.TempDir(), 34<<20), Options{})
	require.NoError(b, err)
	store.RaiseVersion(version.Latest)
	batch, log := store.NewBatch(), transferLog{random: rand.New(rand.NewPCG(1, 1))}
	for shard := range base.ShardID(transferShardCount) {
		require.NoError(b, batch.CreateShard(shard, raft.ImageMeta{}))
	}
	var cpuTime time.Duration
	for round := 0; b.Loop(); round++ {
		shards, entries := log.generateRound(round)
		startTime, _ := getProcessUsage(b)
		for start := 0; start < len(entries); start += 4 * benchmarkBatchCount {
			end := min(start+4*benchmarkBatchCount, len(entries))
			require.NoError(b, applyBenchmarkBatch(batch, shards[start:end], entries[start:end]))
		}
		if round%200 == 199 {
			require.NoError(b, errors.Join(store.Flush(), engine.RunDueWork(store.engine)))
		}
		endTime, _ := getProcessUsage(b)
		cpuTime += endTime - startTime
	}
	b.ReportMetric(float64(cpuTime.Nanoseconds())/1000/float64(log.count), "cpu-µs/transfer")
}

package feed

import (
	"math"
	"testing"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	corefeed "github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/test/sim"
)

// drawQuery returns a query of the feed with fields at their limits. A quarter have a changed or a missing byte.
func (f *fixture) drawQuery(start base.Snapshot) command.Query {
	drawEpoch := func() base.Epoch {
		return sim.DrawItem(f.Cluster, []base.Epoch{0, 1, start.Epoch, start.Epoch + 1, start.Epoch + 4, start.Epoch + 1000, base.MaxEpoch})
	}
	drawSnapshot := func() base.Snapshot {
		snapshot := start
		snapshot.Epoch, snapshot.Generation = drawEpoch(), sim.DrawItem(f.Cluster, []base.Generation{0, 1, 1, 1, 1, 2, math.MaxUint32})
		return snapshot
	}
	read := corefeed.ReadRequest{
		Window: corefeed.Window{From: drawSnapshot(), To: drawSnapshot()}, Generation: 1, ShardSizeLimit: sim.DrawItem(f.Cluster, []int{0, 1, math.MaxInt32}),
	}
	for range f.Random.IntN(4) {
		position := corefeed.Position{Epoch: drawEpoch(), Index: base.LogIndex(f.Random.IntN(30)), Sequence: uint32(f.Random.IntN(3))}
		read.Shards = append(read.Shards, corefeed.ShardPosition{Shard: sim.DrawItem(f.Cluster, []base.ShardID{0, 0, 1, math.MaxUint32}), Position: position})
	}
	bounds := corefeed.BoundsRequest{After: drawSnapshot(), IncludesSingleSite: f.DrawChance(0.5)}
	query := sim.DrawItem(f.Cluster, []command.Query{read.MakeQuery(), read.MakeQuery(), bounds.MakeQuery()})
	if index := f.Random.IntN(len(query.After)); f.DrawChance(0.2) {
		query.After[index] = byte(f.Random.Uint32())
	} else if f.DrawChance(0.05) {
		query.After = query.After[:index]
	}
	return query
}

func TestInvalidQueriesAreAnsweredAndChangeNothing(t *testing.T) {
	runSchedule(t, singleShard, func(f *fixture) {
		consumer := f.StartConsumer(Options{})
		start := f.CreateSnapshot(time.Minute)
		f.CreateHolds()
		unansweredCount := 0
		for range 50 {
			for range 100 {
				unansweredCount++
				sim.DrawItem(f.Cluster, f.GetNodes()).SubmitRequest(command.Request{Query: f.drawQuery(start)}, func(*command.Response) { unansweredCount-- })
			}
			f.CommitTransaction(f.MakeAddition("balance", 1), f.MakePut("note", 100))
			f.RunFor(100 * time.Millisecond)
		}
		f.WaitUntil("all answers", time.Minute, func() bool { return unansweredCount == 0 })
		consumer.CheckCompleteness()
		f.CheckReplicas()
	})
}

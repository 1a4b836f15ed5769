package kv

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func drawCounterCommand(random *rand.Rand) command.Command {
	drawn := command.Command{RequestID: fmt.Append(nil, random.IntN(40))}
	for range 1 + random.IntN(2) {
		write := command.Write{Key: fmt.Appendf(nil, "{a}%d", random.IntN(12))}
		switch random.IntN(5) {
		case 0:
			write.Delete = true
		case 1, 2:
			write.Value = []byte("7")
		default:
			write.Add = &command.Addition{Amount: 1, Min: math.MinInt64, Max: 9}
		}
		drawn.Writes = append(drawn.Writes, write)
	}
	if random.IntN(4) == 0 {
		drawn.Conditions = []command.Condition{{Key: fmt.Appendf(nil, "{a}%d", random.IntN(12))}}
	}
	return drawn
}

// drawVersion5Reapplication exports one of commands, which clients also send. A resolution concerns one of earlier.
func drawVersion5Reapplication(
	random *rand.Rand, commands []command.Command, earlier []*command.Reapplication, promotionCount int, index base.Version,
) *command.Reapplication {
	drawFlag := func() bool { return random.IntN(8) == 0 }
	if len(earlier) > 0 && random.IntN(4) == 0 {
		resolution := *earlier[random.IntN(len(earlier))]
		resolution.Action, resolution.IsDryRun = []command.ReapplyAction{command.ReapplyForce, command.ReapplyDiscard}[random.IntN(4)/3], false
		return &resolution
	}
	generation, original := base.Generation(max(promotionCount-random.IntN(2), 1)), &commands[random.IntN(len(commands))]
	r := &command.Reapplication{Version: base.Version(generation-1)*base.VersionsPerGeneration + 100 + index, IsDryRun: drawFlag()}
	r.IsVersion5 = true
	r.Generation, r.IsCommand, r.IsUnconditional = generation, !drawFlag(), len(original.Conditions)+original.CountAdditions() == 0
	r.Writes = original.ListExportedWrites(r.Version)
	sums := make([]int64, original.CountAdditions())
	command.SetSums(r.Writes, command.MakeCounters(sums...))
	r.Requests = []command.RequestRecord{{
		RequestID: original.RequestID, Fingerprint: command.ComputeFingerprint(command.AppendCommand(nil, original)),
		Result: command.Result{Status: command.StatusApplied, Version: r.Version, Counters: command.MakeCounters(sums...)},
	}}
	if random.IntN(3) == 0 {
		r.FirstDiverged, r.LastDiverged = 1, 6
	}
	if generation > 1 && drawFlag() {
		r.OriginalGeneration, r.OriginalVersion = generation-1, r.Version-base.VersionsPerGeneration
	}
	return r
}

func drawVersion5Log(seed uint64) (entries []raft.Entry) {
	const entryCount, entriesPerPromotion, firstPromotionIndex = 100, 45, 10
	random := rand.New(rand.NewPCG(seed, 0))
	commands, exported := make([]command.Command, 30), []*command.Reapplication(nil)
	for index := range commands {
		commands[index] = drawCounterCommand(random)
	}
	for index := range entryCount {
		promotionCount := (index + entriesPerPromotion - firstPromotionIndex) / entriesPerPromotion
		data := command.AppendCommand(nil, &commands[random.IntN(len(commands))])
		if index%entriesPerPromotion == firstPromotionIndex {
			data = command.AppendVersion5PromotionMarker(nil)
		} else if promotionCount > 0 && (seed%2 == 0 || random.IntN(3) > 0) {
			exported = append(exported, drawVersion5Reapplication(random, commands, exported, promotionCount, base.Version(index)))
			data = command.AppendReapplication(nil, exported[len(exported)-1])
		}
		entries = append(entries, raft.Entry{
			Index: base.LogIndex(index + 1), Term: base.MakeRecoveryTerm(uint32(promotionCount) * base.RecoveriesPerGeneration),
			Epoch: base.Epoch(1 + index/4), Time: uint32(index * 60), Data: data,
		})
	}
	return entries
}

func TestVersion5ReapplicationsReplayWithOriginalResults(t *testing.T) {
	// The release with cluster version 5 computes this from the same logs.
	const expectedDigest = "bb6da2af4a42b26b"
	require.Equal(t, expectedDigest, computeReplayDigest(t, drawVersion5Log, Options{DeduplicationWindow: 40 * time.Second}))
}

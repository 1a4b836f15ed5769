package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func drawLegacyReapplication(random *rand.Rand, promotionCount int, index base.Version) []byte {
	drawFlag := func() bool { return random.IntN(8) == 0 }
	generation := base.Generation(max(promotionCount-random.IntN(2), 1))
	r := &command.Reapplication{
		Version: base.Version(generation-1)*base.VersionsPerGeneration + 100 + index - base.Version(random.IntN(3)), IsDryRun: drawFlag(),
		ReapplicationRules: command.ReapplicationRules{
			Generation: generation, IsUnconditional: drawFlag(), IsMerged: drawFlag(), IsRefused: drawFlag() && drawFlag(), NeedsUnchangedShard: drawFlag(), //nolint:staticcheck // Two independent draws.
		},
		Legacy: &command.LegacyReapplication{TracksCommandConflicts: !drawFlag(), IsWithinRevert: drawFlag(), RemainingPartCount: uint64(random.IntN(6) / 5)},
	}
	switch random.IntN(16) {
	case 0:
		r.Generation = 0
	case 1:
		r.Legacy.HoldAction, r.IsDryRun = command.HoldAction(1+random.IntN(2)), true
	case 2, 3:
		r.FirstDiverged, r.LastDiverged = 100, 110
	}
	for range random.IntN(3) {
		write := command.ExportedWrite{Write: drawLegacyWrite(random), Version: r.Version, IsUpdate: drawFlag(), IsCondition: drawFlag()}
		if write.IsAbsent = write.IsCondition && random.IntN(2) == 0; drawFlag() {
			write.Version %= base.VersionsPerGeneration
		}
		r.Writes = append(r.Writes, write)
	}
	request := command.MakeRewindEnd(&command.Rewind{First: 1, End: 2, IsInexact: true}, r.Version) // Version 4 marked none as exact.
	if !drawFlag() {
		request.RequestID = fmt.Append(nil, random.IntN(50))
	}
	if drawFlag() {
		request.RequestID = command.MakeRewindRequestID("1")
	}
	r.Requests = []command.RequestRecord{request}
	return command.AppendLegacyReapplication(nil, r)
}

func drawLegacyWrite(random *rand.Rand) command.Write {
	return command.Write{Key: fmt.Append(nil, random.IntN(40)), Delete: random.IntN(4) == 0}
}

func drawLegacyLog(seed uint64) (entries []raft.Entry) {
	const entryCount, entriesPerPromotion = 90, 30
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range entryCount {
		promotionCount := 1 + index/entriesPerPromotion
		data := drawLegacyReapplication(random, promotionCount, base.Version(index))
		if index%entriesPerPromotion == 0 {
			data = [][]byte{command.AppendVersion3PromotionMarker(nil), command.AppendVersion4PromotionMarker(nil)}[min(seed%4, 1)]
		} else if seed%2 == 0 && random.IntN(8) == 0 {
			data = command.AppendCommand(nil, &command.Command{
				RequestID: fmt.Append(nil, random.IntN(50)), Writes: []command.Write{drawLegacyWrite(random)},
				Conditions: []command.Condition{{Key: drawLegacyWrite(random).Key}},
			})
		}
		entries = append(entries, raft.Entry{
			Index: base.LogIndex(index + 1), Term: base.MakeRecoveryTerm(uint32(promotionCount)*base.RecoveriesPerGeneration) + 1,
			Epoch: base.Epoch(1 + index/4), Data: data,
		})
	}
	return entries
}

func TestLegacyReapplicationsReplayWithOriginalResults(t *testing.T) {
	// The release with cluster version 4 computes this from the same logs.
	const expectedDigest = "88cfc51cadfa715b"
	require.Equal(t, expectedDigest, computeReplayDigest(t, drawLegacyLog, Options{}))
}

// computeReplayDigest covers the result of each entry, and the final state, of 400 logs.
func computeReplayDigest(t *testing.T, drawLog func(seed uint64) []raft.Entry, options Options) string {
	digest := xxhash.New()
	for seed := range uint64(400) {
		entries := drawLog(seed)
		store, results := buildStore(t, newTestEngine(), options, 0, nil), make([]command.Result, len(entries))
		batch := store.NewBatch()
		require.NoError(t, batch.Apply(0, entries, results))
		require.NoError(t, batch.Commit())
		for _, result := range results {
			fmt.Fprintln(digest, uint8(result.Status), result.Replayed, result.FailedCondition, uint64(result.Version))
		}
		image, err := store.OpenImage(0)
		require.NoError(t, err)
		checksum, err := image.ComputeChecksum()
		require.NoError(t, err)
		require.NoError(t, image.Close())
		fmt.Fprintln(digest, checksum.Hash)
	}
	return fmt.Sprintf("%016x", digest.Sum64())
}

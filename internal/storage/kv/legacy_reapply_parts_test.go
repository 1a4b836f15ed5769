package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// newPartlyAppliedShard applies the first of two parts in epoch 1.
func newPartlyAppliedShard(t *testing.T) *promotedShard {
	shard := newPromotedShard(t)
	shard.store.RaiseVersion(version.V4)
	shard.applyCommand(command.AppendVersion3PromotionMarker(nil))
	part := makeVersion4Reapplication(1, "first", command.ReapplicationRules{})
	part.Legacy.RemainingPartCount = 1
	require.Equal(t, command.StatusApplied, shard.applyCommand(encodeReapplication(part)))
	return shard
}

func (s *promotedShard) runHoldAction(action command.HoldAction) command.Status {
	rules := command.ReapplicationRules{Generation: base.Generation(s.promotionCount)}
	return s.applyCommand(encodeReapplication(&command.Reapplication{Legacy: &command.LegacyReapplication{TracksCommandConflicts: true, HoldAction: action}, IsDryRun: true, ReapplicationRules: rules}))
}

func (s *promotedShard) putOtherKey() command.Status {
	return s.applyCommand(command.AppendCommand(nil, &command.Command{RequestID: []byte("id"), Writes: []command.Write{{Key: []byte("other")}}}))
}

func TestShardRefusesClientsUntilLastPart(t *testing.T) {
	shard := newPartlyAppliedShard(t)
	require.Equal(t, command.StatusWritesHeld, shard.putOtherKey())
	require.Equal(t, command.StatusRefused, shard.runHoldAction(command.HoldQuery))
	require.Equal(t, command.StatusWritesHeld, shard.putOtherKey())
	last := makeVersion4Reapplication(1, "last", command.ReapplicationRules{})
	require.Equal(t, command.StatusApplied, shard.applyCommand(encodeReapplication(last)))
	require.Equal(t, command.StatusApplicable, shard.runHoldAction(command.HoldQuery))
	require.Equal(t, command.StatusApplied, shard.putOtherKey())
}

func TestAbandonedApplyIsPartialUntilFirstClientWrite(t *testing.T) {
	for name, abandonApply := range map[string]func(*promotedShard){
		"release":   func(shard *promotedShard) { shard.runHoldAction(command.HoldRelease) },
		"promotion": func(shard *promotedShard) { shard.promotionCount++ },
	} {
		t.Run(name, func(t *testing.T) {
			shard := newPartlyAppliedShard(t)
			shard.epoch = 5
			abandonApply(shard)
			for _, shard.epoch = range []base.Epoch{10, 15} {
				require.Equal(t, command.StatusApplied, shard.putOtherKey())
			}
			image, err := shard.store.OpenView(0)
			require.NoError(t, err)
			defer image.Close()
			lowest, highest, err := image.FindPartialEpochs(1, 20)
			require.NoError(t, err)
			require.Equal(t, []base.Epoch{2, 10}, []base.Epoch{lowest, highest})
		})
	}
}

func (s *promotedShard) applyRevertWrite(transaction base.Version, isLast bool) command.Status {
	write := makeVersion4Reapplication(transaction, fmt.Sprint("key", transaction), command.ReapplicationRules{})
	write.Requests = []command.RequestRecord{{
		RequestID: command.MakeRewindRequestID(fmt.Sprint(transaction)), Result: command.Result{Status: command.StatusApplied, Version: transaction},
	}}
	write.Legacy.IsWithinRevert = !isLast
	return s.applyCommand(encodeReapplication(write))
}

func TestShardStartsNoRevertThatCanConflict(t *testing.T) {
	for name, prepareShard := range map[string]func(*promotedShard){
		"client": func(shard *promotedShard) { require.Equal(t, command.StatusApplied, shard.putOtherKey()) },
		"conflict": func(shard *promotedShard) {
			refused := makeVersion4Reapplication(2, "refused", command.ReapplicationRules{IsRefused: true})
			require.Equal(t, command.StatusRefused, shard.applyCommand(encodeReapplication(refused)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newPromotedShard(t)
			shard.store.RaiseVersion(version.V4)
			shard.applyCommand(command.AppendVersion3PromotionMarker(nil))
			prepareShard(shard)
			require.Equal(t, command.StatusRefused, shard.applyRevertWrite(3, false))
			require.Equal(t, command.StatusRefused, shard.applyRevertWrite(4, true))
			require.Equal(t, command.StatusApplied, shard.putOtherKey())
		})
	}
}

func TestShardRefusesClientsUntilLastWriteOfRevert(t *testing.T) {
	shard := newPromotedShard(t)
	shard.store.RaiseVersion(version.V4)
	shard.applyCommand(command.AppendVersion3PromotionMarker(nil))
	applyWrite := func(transaction base.Version, isLast bool) (partialEpochs []base.Epoch) {
		require.Equal(t, command.StatusApplied, shard.applyRevertWrite(transaction, isLast))
		image, err := shard.store.OpenView(0)
		require.NoError(t, err)
		defer image.Close()
		lowest, highest, err := image.FindPartialEpochs(1, 20)
		require.NoError(t, err)
		return []base.Epoch{lowest, highest}
	}
	require.Equal(t, []base.Epoch{2, 20}, applyWrite(1, false))
	require.Equal(t, command.StatusWritesHeld, shard.putOtherKey())
	shard.epoch = 5
	require.Equal(t, []base.Epoch{2, 5}, applyWrite(2, true))
	require.Equal(t, command.StatusApplied, shard.putOtherKey())
}

func TestLimitLateApplyOfVersion3MarksEarlierSnapshots(t *testing.T) {
	shard := newPromotedShard(t)
	shard.store.RaiseVersion(version.V3)
	shard.applyCommand(command.AppendVersion3PromotionMarker(nil))
	shard.epoch = 30
	whole := makeReapplication(1, "small", conditionalRules)
	whole.Legacy = &command.LegacyReapplication{}
	require.Equal(t, command.StatusApplied, shard.applyCommand(encodeReapplication(whole)))
	require.Equal(t, []base.Epoch{0, 0}, shard.findPartialEpochs(25, 35))
	batch := shard.store.NewBatch()
	batch.ExpireHistory(0, 25)
	require.NoError(t, batch.Commit())
	epochs := shard.findPartialEpochs(25, 35)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, []base.Epoch{0, 0}, epochs) })
}

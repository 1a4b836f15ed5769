package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
)

// expireHold writes the key "hold" and a permanent "order", and expires the former in the next epoch.
func (s *promotedShard) expireHold(beforeExpiry func()) {
	s.store.RaiseVersion(version.V4)
	s.promotionCount = 0
	put := command.Command{Writes: []command.Write{{Key: []byte("hold"), Expiry: command.Expiry{TTL: 10}}, {Key: []byte("order")}}}
	s.applyCommand(command.AddStamp(command.AppendCommand(nil, &put), command.Stamp{Monotonic: 1}))
	s.epoch++
	beforeExpiry()
	due, _, err := s.store.ListDueKeys(0, noDeadline-1, 1)
	require.NoError(s.t, err)
	s.applyCommand(command.AppendExpiration(nil, command.Stamp{Monotonic: 2}, nil))
	s.applyCommand(command.AppendExpiration(nil, command.Stamp{Monotonic: 100}, due))
}

func TestExpiredValueIsUnknownAfterVersion3Promotion(t *testing.T) {
	for expected, marker := range map[command.Status][]byte{
		command.StatusDeletesUnknown: command.AppendVersion3PromotionMarker(nil), command.StatusApplicable: command.AppendVersion4PromotionMarker(nil),
	} {
		shard := newPromotedShard(t)
		shard.expireHold(func() {
			shard.promotionCount++
			shard.applyCommand(marker)
		})
		shard.deleteKey("unrelated", 1)
		previewWrite := func(isUpdate bool) command.Status {
			return shard.applyCommand(encodeReapplication(&command.Reapplication{
				Version: 1, IsDryRun: true, ReapplicationRules: command.ReapplicationRules{Generation: 1},
				Writes: []command.ExportedWrite{{Write: command.Write{Key: []byte("hold")}, Version: 1, IsUpdate: isUpdate}},
			}))
		}
		require.Equal(t, expected, previewWrite(true))
		require.Equal(t, command.StatusApplicable, previewWrite(false))
	}
}

func TestRemovalMarksExpiredConditionKeyAsAbsent(t *testing.T) {
	for epochDistance := range base.Epoch(2) {
		shard, orderVersion := newPromotedShard(t), base.Version(0)
		shard.expireHold(func() {
			state, _ := shard.store.GetShardState(0)
			orderVersion = base.ComputeVersion(state.Applied.Term, state.Applied.Index)
		})
		target := shard.epoch
		shard.epoch += epochDistance
		require.Equal(t, command.StatusApplied, shard.applyCommand(command.AppendCommand(nil, &command.Command{
			Conditions: []command.Condition{{Key: []byte("hold")}, {Key: []byte("order"), Version: orderVersion}},
			Writes:     []command.Write{{Key: []byte("released")}},
		})))
		page, err := openRemoval(t, shard.store, nil, target).ReadPage(1 << 20)
		require.NoError(t, err)
		isAbsent := map[string]bool{}
		for _, write := range page.Pieces[0].Writes {
			isAbsent[string(write.Key)] = write.IsAbsent
		}
		require.Equal(t, map[string]bool{"released": false, "hold": true, "order": false}, isAbsent)
	}
}

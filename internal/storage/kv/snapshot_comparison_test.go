package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
)

func TestSplitKeyAcrossPartsOfReapplication(t *testing.T) {
	shard := newPromotedShard(t)
	shard.store.RaiseVersion(version.V4)
	shard.applyCommand(command.AppendPromotionMarker(nil))
	firstEpoch := shard.epoch + 1
	for index, side := range []string{"credit", "debit"} {
		shard.epoch++
		part := makeReapplication(1, side, conditionalRules)
		part.Writes[0].Key, part.RemainingPartCount = []byte("{reapplied}"+side), uint64(1-index)
		require.Equal(t, command.StatusApplied, shard.applyCommand(command.AppendReapplication(nil, part)))
		shard.applyCommand(command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: []byte("{separate}" + side)}}}))
	}
	image, err := shard.store.OpenView(0)
	require.NoError(t, err)
	defer image.Close()
	for prefix, expected := range map[string]string{"{reapplied}credit": "{reapplied}debit", "{reapplied}": "", "{separate}credit": ""} {
		splitKey, err := image.FindSplitKey(firstEpoch, shard.epoch+1, []byte(prefix))
		require.NoError(t, err)
		require.Equal(t, expected, string(splitKey), prefix)
	}
}

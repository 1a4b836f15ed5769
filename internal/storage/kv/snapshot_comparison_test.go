package kv

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/knownissue"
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

func TestPartialEpochsOfReapplication(t *testing.T) {
	shard := newPromotedShard(t)
	shard.store.RaiseVersion(version.V4)
	shard.applyCommand(command.AppendPromotionMarker(nil))
	applyPart := func(epoch base.Epoch, transaction base.Version, remainingPartCount uint64) {
		shard.epoch = epoch
		part := makeReapplication(transaction, "", command.ReapplicationRules{HasVersion4: true})
		part.Writes[0].Key, part.Requests, part.RemainingPartCount = []byte{byte(epoch)}, nil, remainingPartCount
		require.Equal(t, command.StatusApplied, shard.applyCommand(command.AppendReapplication(nil, part)))
	}
	findEpochs := func(first, last base.Epoch) []base.Epoch {
		image, err := shard.store.OpenView(0)
		require.NoError(t, err)
		defer image.Close()
		lowest, highest, err := image.FindPartialEpochs(first, last)
		require.NoError(t, err)
		return []base.Epoch{lowest, highest}
	}
	applyPart(10, 1, 2)
	applyPart(20, 1, 1)
	require.Equal(t, []base.Epoch{11, 25}, findEpochs(1, 25))
	applyPart(30, 1, 0)
	applyPart(40, 2, 0)
	require.Equal(t, []base.Epoch{11, 30}, findEpochs(1, 50))
	require.Equal(t, []base.Epoch{0, 0}, findEpochs(1, 10))
	require.Equal(t, []base.Epoch{0, 0}, findEpochs(31, 50))
}

func TestKnownIssueVersion3ApplyRecordsNoPartialEpochs(t *testing.T) {
	shard := newPromotedShard(t)
	shard.applyCommand(command.AppendPromotionMarker(nil))
	part := makeReapplication(1, "first", conditionalRules)
	part.RemainingPartCount = 1
	require.Equal(t, command.StatusApplied, shard.applyCommand(command.AppendReapplication(nil, part)))
	image, err := shard.store.OpenView(0)
	require.NoError(t, err)
	defer image.Close()
	lowest, _, err := image.FindPartialEpochs(shard.epoch+1, shard.epoch+1)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotZero(t, lowest) })
}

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

// makeEarlierPart returns a part of one transaction in the export of the first promotion.
func makeEarlierPart(key string, remainingPartCount uint64) *command.Reapplication {
	part := makeReapplication(1, key, command.ReapplicationRules{HasVersion4: true})
	part.Writes[0].Key, part.RemainingPartCount = []byte(key), remainingPartCount
	return part
}

// makeLaterTransaction returns a transaction in the export of the second promotion.
func makeLaterTransaction(write command.Write) *command.Reapplication {
	transaction := makeReapplication(base.VersionsPerGeneration+1, "later", command.ReapplicationRules{HasVersion4: true})
	transaction.Generation, transaction.Writes[0].Write = 2, write
	return transaction
}

func reapplyAfterTwoPromotions(t *testing.T, exported ...*command.Reapplication) *promotedShard {
	shard := newPromotedShard(t)
	shard.store.RaiseVersion(version.V4)
	for _, shard.promotionCount = range []uint32{1, 2} {
		shard.applyCommand(command.AppendPromotionMarker(nil))
	}
	for _, next := range exported {
		require.Equal(t, command.StatusApplied, shard.applyCommand(command.AppendReapplication(nil, next)))
	}
	return shard
}

func TestKnownIssueLaterExportSplitsInterruptedTransaction(t *testing.T) {
	isCompletedOrHeld := func(deletedKey string) bool {
		shard := reapplyAfterTwoPromotions(t, makeEarlierPart("a", 1))
		shard.applyCommand(command.AppendReapplication(nil, makeLaterTransaction(command.Write{Key: []byte(deletedKey), Delete: true})))
		return shard.applyCommand(command.AppendReapplication(nil, makeEarlierPart("b", 0))) == command.StatusApplied ||
			shard.runHoldAction(command.HoldQuery) == command.StatusRefused
	}
	require.True(t, isCompletedOrHeld("other"))
	isAtomic := isCompletedOrHeld("b")
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, isAtomic) })
}

func TestKnownIssueLaterExportHidesPartialEpochs(t *testing.T) {
	findLastPartialEpoch := func(exported ...*command.Reapplication) base.Epoch {
		image, err := reapplyAfterTwoPromotions(t, exported...).store.OpenView(0)
		require.NoError(t, err)
		defer image.Close()
		_, highest, err := image.FindPartialEpochs(1, 20)
		require.NoError(t, err)
		return highest
	}
	require.NotZero(t, findLastPartialEpoch(makeEarlierPart("a", 1)))
	epoch := findLastPartialEpoch(makeLaterTransaction(command.Write{Key: []byte("other")}), makeEarlierPart("a", 1))
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotZero(t, epoch) })
}

func TestKnownIssueSalvageDropsLaterDeleteWithinTransaction(t *testing.T) {
	applyLastPart := func(lostKey string) command.Status {
		lostPrefix := makeRequestLossKey(reapplicationPeriod, appendReapplicationID(nil, 1, []byte(lostKey)))
		deletion := makeLaterTransaction(command.Write{Key: []byte("b"), Delete: true})
		shard := salvageAfterPromotions(t, 2, lostPrefix, makeEarlierPart("a", 1), deletion)
		return shard.applyCommand(command.AppendReapplication(nil, makeEarlierPart("b", 0)))
	}
	require.NotEqual(t, command.StatusApplied, applyLastPart("other"))
	status := applyLastPart("b")
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, command.StatusApplied, status) })
}

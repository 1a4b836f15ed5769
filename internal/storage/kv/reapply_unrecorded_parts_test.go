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

func TestKnownIssueLateVersion3ApplyMarksEarlierSnapshots(t *testing.T) {
	shard := newPromotedShard(t)
	shard.store.RaiseVersion(version.V3)
	shard.applyCommand(command.AppendPromotionMarker(nil))
	shard.epoch = 30
	whole := makeReapplication(1, "small", conditionalRules)
	require.Equal(t, command.StatusApplied, shard.applyCommand(command.AppendReapplication(nil, whole)))
	require.Equal(t, []base.Epoch{0, 0}, shard.findPartialEpochs(25, 35))
	batch := shard.store.NewBatch()
	batch.ExpireHistory(0, 25)
	require.NoError(t, batch.Commit())
	epochs := shard.findPartialEpochs(25, 35)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, []base.Epoch{0, 0}, epochs) })
}

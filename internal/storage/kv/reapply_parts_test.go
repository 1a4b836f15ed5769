package kv

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

func TestKnownIssueAbandonedApplyHasNoPartialEpochs(t *testing.T) {
	shard := newPromotedShard(t)
	shard.store.RaiseVersion(version.V4)
	shard.applyCommand(command.AppendPromotionMarker(nil))
	part := makeReapplication(1, "first", command.ReapplicationRules{HasVersion4: true})
	part.RemainingPartCount = 1
	require.Equal(t, command.StatusApplied, shard.applyCommand(command.AppendReapplication(nil, part)))
	shard.epoch++
	isPartial := func() bool {
		image, err := shard.store.OpenView(0)
		require.NoError(t, err)
		defer image.Close()
		lowest, _, err := image.FindPartialEpochs(shard.epoch, shard.epoch)
		require.NoError(t, err)
		return lowest != 0
	}
	require.True(t, isPartial())
	shard.applyCommand(command.AppendCommand(nil, &command.Command{RequestID: []byte("id"), Writes: []command.Write{{Key: []byte("other")}}}))
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, isPartial()) })
}

package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// The first of two shards has installed a revert from epoch 20 to epoch 10, in epoch 30.
func TestPartialEpochsFollowSecondShard(t *testing.T) {
	const lastEpoch = 100
	makeRewind := func(prefix string, target, compared, commit uint64) *adminpb.InstalledRewind {
		return &adminpb.InstalledRewind{JobId: compared, Prefix: []byte(prefix), ShardCount: 2, TargetEpoch: target, ComparedEpoch: compared, CommitEpoch: commit}
	}
	reapplied := makeRewind("a", 10, 20, 70)
	reapplied.JobId, reapplied.ShardCount = uint64(command.MakeReappliedRevertID(20, reapplied.Prefix)), 0
	for name, test := range map[string]struct {
		inSecondShard, inBothShards *adminpb.InstalledRewind
		forgottenEpoch              uint64
		expectedLastEpoch           base.Epoch
	}{
		"same epoch":               {inSecondShard: makeRewind("ab", 10, 20, 30), expectedLastEpoch: 30},
		"later epoch":              {inSecondShard: makeRewind("ab", 10, 20, 33), expectedLastEpoch: 33},
		"interrupted":              {forgottenEpoch: 19, expectedLastEpoch: lastEpoch},
		"forgotten":                {forgottenEpoch: 20, expectedLastEpoch: 30},
		"reapplied":                {inSecondShard: reapplied, expectedLastEpoch: 70},
		"repeated":                 {inBothShards: makeRewind("ab", 10, 40, 50), expectedLastEpoch: 50},
		"undone":                   {inBothShards: makeRewind("ab", 20, 40, 50), expectedLastEpoch: 50},
		"restored":                 {inBothShards: makeRewind("", 0, 40, 50), expectedLastEpoch: 50},
		"repeated for fewer keys":  {inBothShards: makeRewind("abc", 10, 40, 50), expectedLastEpoch: lastEpoch},
		"reverted to partial time": {inBothShards: makeRewind("ab", 31, 40, 50), expectedLastEpoch: lastEpoch},
	} {
		var history rewindHistory
		for shard, own := range []*adminpb.InstalledRewind{makeRewind("ab", 10, 20, 30), test.inSecondShard} {
			installed := &adminpb.InstalledRewinds{ForgottenEpoch: uint64(shard) * test.forgottenEpoch}
			for _, rewind := range []*adminpb.InstalledRewind{own, test.inBothShards} {
				if rewind != nil {
					installed.Rewinds = append(installed.Rewinds, rewind)
				}
			}
			history.addShard(shard, installed)
		}
		rewinds := history.listPartialRewinds(1, lastEpoch)
		for epoch := base.Epoch(1); epoch <= lastEpoch; epoch++ {
			isPartial := checkPartialRewinds(rewinds, epoch, []byte("a")) != nil
			require.Equal(t, epoch > 30 && epoch <= test.expectedLastEpoch, isPartial, "%s: epoch=%d", name, epoch)
			require.NoError(t, checkPartialRewinds(rewinds, epoch, []byte("b")))
			require.NoError(t, checkPartialRewinds(rewinds, epoch, []byte("ab{tag}")))
		}
	}
}

// No shard has the original job. A second promotion may have dropped the reapplied one in the second shard.
func TestReappliedRewindIsPartialUnlessAllShardsHaveIt(t *testing.T) {
	for name, reapplied := range map[string]*adminpb.InstalledRewind{
		"revert":  {JobId: uint64(command.MakeReappliedRevertID(20, nil)), ShardCount: 2, TargetEpoch: 10, ComparedEpoch: 20, CommitEpoch: 70},
		"restore": {JobId: uint64(command.MakeResolvedRestoreID(1)), ShardCount: 2, CommitEpoch: 70},
	} {
		var history rewindHistory
		installed := &adminpb.InstalledRewinds{Rewinds: []*adminpb.InstalledRewind{reapplied}}
		history.addShard(0, installed)
		history.addShard(1, &adminpb.InstalledRewinds{})
		require.Len(t, history.listPartialRewinds(71, 71), 1, name)
		history.addShard(1, installed)
		require.Empty(t, history.listPartialRewinds(1, 100), name)
	}
}

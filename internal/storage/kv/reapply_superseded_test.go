package kv

import (
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

// importMarker starts the next epoch.
func (s *promotedShard) importMarker(marker command.RequestRecord, rewinds ...command.Rewind) {
	s.epoch++
	records := []command.RequestRecord{marker}
	if len(rewinds) == 0 {
		require.Equal(s.t, command.StatusApplied, s.applyCommand(command.AppendRestoreStep(nil, s.epoch, records)))
	}
	for _, rewind := range rewinds {
		rewind.End = s.epoch
		data := command.AppendRestoreStep(nil, s.epoch, append(records, command.RequestRecord{Rewind: &rewind}))
		require.Equal(s.t, command.StatusApplied, s.applyCommand(data))
	}
}

func (s *promotedShard) previewVersion4Write(key string, startsRevert bool) command.Status {
	exported := command.Reapplication{
		Version: 1, IsDryRun: true, ReapplicationRules: command.ReapplicationRules{Generation: 1},
		Writes: []command.ExportedWrite{{Write: command.Write{Key: []byte(key)}, Version: 1}}, Legacy: &command.LegacyReapplication{TracksCommandConflicts: true, IsWithinRevert: startsRevert},
	}
	if startsRevert {
		exported.Requests = []command.RequestRecord{{RequestID: command.MakeRewindRequestID("1")}}
	}
	return s.applyCommand(encodeReapplication(&exported))
}

func TestSupersededRangeCollectsExemptions(t *testing.T) {
	shard, superseded := newPromotedShard(t), command.MakeSupersededRange(1, nil, 1, 1)
	makeKeyList := func(subject string) command.Rewind {
		return command.Rewind{KeptHashes: []uint64{xxhash.Sum64String(subject)}}
	}
	shard.importMarker(superseded, makeKeyList("whole"), makeKeyList("{split}/extra"))
	require.Equal(t, command.StatusApplicable, shard.previewVersion4Write("{whole}/any", false))
	require.Equal(t, command.StatusApplicable, shard.previewVersion4Write("{split}/extra", false))
	require.Equal(t, command.StatusSuperseded, shard.previewVersion4Write("{split}/other", false))
	shard.importMarker(superseded)
	require.Equal(t, command.StatusSuperseded, shard.previewVersion4Write("{whole}/any", false), "the second restore exempts no key")
}

func TestRevertedRangeFollowsLaterRewinds(t *testing.T) {
	shard, marker := newPromotedShard(t), command.MakeLaterRewindMarker()
	requireRange := func(isEffective bool) {
		t.Helper()
		expected := []command.Status{command.StatusApplicable, command.StatusApplicable}
		if isEffective {
			expected = []command.Status{command.StatusSuperseded, command.StatusRefused}
		}
		require.Equal(t, expected, []command.Status{shard.previewVersion4Write("reverted", false), shard.previewVersion4Write("other", true)})
	}
	shard.importMarker(command.MakeRevertedRange(1, []byte("reverted")))
	first := shard.epoch
	shard.importMarker(marker, command.Rewind{First: first})
	requireRange(true)
	shard.importMarker(marker, command.Rewind{First: first}, command.Rewind{First: first, IsFinished: true})
	requireRange(false)
	shard.importMarker(marker, command.Rewind{First: shard.epoch})
	requireRange(true)
}

package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
)

// ReadRecoveryToken returns the highest token of the shard's command.ReplayOnly entries up to appliedIndex, or zero.
func (s *Store) ReadRecoveryToken(shard base.ShardID) (token recoverytoken.Token, appliedIndex base.LogIndex, err error) {
	record, err := s.findRecord(shard)
	return record.clock.recoveryToken, record.Applied.Index, err
}

// unwrapReplayOnly replaces a b.command that has a ReplayOnly with the client's command. It takes and returns the encoding
// of b.command.
func (b *Batch) unwrapReplayOnly(handle *shardHandle, data []byte) ([]byte, error) {
	replay := b.command.ReplayOnly
	if replay == nil {
		return data, nil
	}
	handle.clock.recoveryToken = max(handle.clock.recoveryToken, replay.Token)
	err := command.DecodeCommand(replay.Command, &b.command)
	b.command.ReplayOnly = replay
	return replay.Command, err
}

package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func TestCommitIsPinnedIfAsyncFollowsItsDecision(t *testing.T) {
	asyncEpoch := (base.InitialStateID + 1).GetFirstEpoch()
	for decisionEpoch, expected := range map[base.Epoch]base.Epoch{0: 0, asyncEpoch - 1: asyncEpoch + 1, asyncEpoch: 0} {
		commit := command.AppendJobCommand(nil, &command.JobCommand{Operation: command.JobCommit, DecisionEpoch: decisionEpoch})
		require.Equal(t, expected, ComputePinnedEpoch(&raft.Entry{Kind: raft.EntryNormal, Epoch: asyncEpoch + 1, Data: commit}, 0))
	}
}

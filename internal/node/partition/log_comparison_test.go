package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/node/logcomparison"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A leader that has stepped down names no members. Only its entries reveal a voter that the disk may have forgotten.
func TestAppendedVoterIsCheckedIfLeaderNamesNoMembers(t *testing.T) {
	c := newTestCluster(t)
	r, leader := c.secondary.replicas[0], c.leader.replicas[0].group.GetID()
	for _, remote := range c.secondary.peers {
		remote.EchoedAt = c.secondary.now
	}
	r.startComparison(false)
	term, last, config := r.group.GetTerm()+1, r.group.GetLastID(), r.group.GetConfig().Clone()
	config.Members = append(config.Members, raft.Member{ID: base.MakeReplicaID(base.MakeStoreID(4, 1), config.NextSerial), Voter: true})
	config.NextSerial++
	addition := raft.Message{
		Type: raft.MessageAppend, From: leader, To: r.group.GetID(), Term: term, Index: last.Index, LogTerm: last.Term,
		Entries: []raft.Entry{{Index: last.Index + 1, Term: term, Kind: raft.EntryConfig, Data: raft.AppendConfig(nil, config)}},
	}
	r.step(&addition)
	r.step(&raft.Message{Type: raft.MessagePreVoteResponse, From: leader, To: r.group.GetID(), Term: term, Reject: true})
	r.step(&addition)
	require.Len(t, r.getMembers(), len(config.Members))
	require.Equal(t, term, r.group.GetTerm())

	r.step(&raft.Message{Type: raft.MessageRead, From: leader, To: r.group.GetID(), Term: term})
	require.Equal(t, term+logcomparison.TermGap, r.group.GetTerm())
}

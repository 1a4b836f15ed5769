package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// The commit index on a disk can precede the promotion that replaced the voters of the lost site.
func TestVotersBeforeForcedConfigurationAreNotMissing(t *testing.T) {
	makeConfig := func(nodes ...base.NodeID) *raft.Config {
		config := &raft.Config{NextSerial: 2}
		for _, node := range nodes {
			config.Members = append(config.Members, raft.Member{ID: base.MakeReplicaID(base.MakeStoreID(node, 1), 1), Voter: true})
		}
		return config
	}
	log := &storedLog{}
	log.ID, log.Committed = makeConfig(3).Members[0].ID, raft.ImageMeta{EntryID: raft.EntryID{Index: 5, Term: 1}, Config: makeConfig(1, 2, 3)}
	log.Tail = []raft.Entry{{Index: 6, Term: 1, Kind: raft.EntryConfig, Data: raft.AppendConfig(nil, makeConfig(3, 4))}}
	require.False(t, coversEveryMajority([]*storedLog{log}, &lineage.ReplicaLog{}, nil))
	log.Tail[0].Term = lineage.ComputeFirstTerm(2)
	require.True(t, coversEveryMajority([]*storedLog{log}, &lineage.ReplicaLog{}, nil))
}

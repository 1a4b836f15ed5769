package reconcile

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// expireRequestIDs writes another key for 40 minutes, because only commands advance the clock of a shard.
func expireRequestIDs(s *simtest.ReconciledShard) {
	first := s.CommitTransaction(s.MakePut("clock0", 0))
	for range 40 {
		s.RunFor(time.Minute)
		s.CommitTransaction(s.MakePut("clock0", 0))
	}
	require.False(s.T, s.RetryTransaction(first).Replayed)
}

func readValue(s *simtest.ReconciledShard, name string) string {
	value, _, _ := bytes.Cut([]byte(s.ReadContents()[string(s.MakeKey(name))]), []byte{'@'})
	return string(value)
}

// encodeExport returns a file with transactions, whose versions follow last.
func encodeExport(s *simtest.ReconciledShard, last base.Version, rules command.ReapplicationRules, transactions ...[]command.Write) []byte {
	var file bytes.Buffer
	writer := exportfile.NewWriter(&file, exportfile.MakeOrigin(s.ReadPlan()))
	for _, writes := range transactions {
		last++
		for _, write := range writes {
			exported := command.ExportedWrite{Write: write, Version: last}
			require.NoError(s.T, writer.WriteDropped(&reconcile.Write{ExportedWrite: exported, Transaction: last, Rules: rules}))
		}
	}
	require.NoError(s.T, writer.Flush())
	return file.Bytes()
}

// requireWholeState checks that the shard has exactly the first transactions, and returns their number.
func requireWholeState(s *simtest.ReconciledShard) int {
	contents := s.ReadContents()
	count := slices.IndexFunc(s.States, func(state simtest.ShardContents) bool { return maps.Equal(state, contents) })
	if count < 0 {
		s.Failf("I14: the keys are not those after any transaction: %v, and the last state is %v", contents, s.GetLastState())
	}
	return count
}

// rebuildNode replaces the disk of p, and waits until p votes with the shard's data again.
func rebuildNode(s *simtest.ReconciledShard, p *sim.Process) {
	p.WipeDisk()
	p.Start()
	s.PollUntil("the rebuild", 2*time.Minute, func() bool {
		group := p.GetGroup(0)
		if group == nil || group.GetConfig() == nil || group.IsLogOnly() {
			return false
		}
		member := group.GetConfig().FindMember(group.GetID())
		return member != nil && member.Voter && !group.GetConfig().IsJoint()
	})
}

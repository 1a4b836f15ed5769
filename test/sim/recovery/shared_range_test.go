package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/test/sim"
)

func TestSalvageRefusesShardThatSharesRangeWithRefusedShard(t *testing.T) {
	assert.Equal(t, 1, runChild(t, 1, "-script=salvage-of-shared-range").Counts["refusal for a shared range"])
}

// salvageSharedRange damages one range with the keys of both shards, and stops a node that only shard 0 needs.
func (s *scenario) salvageSharedRange() {
	s.requireSuccess(s.runCommand("put", "{key-a}in-shard-1", "1"), nil)
	s.waitForReplicas()
	for _, p := range s.GetNodes() {
		p.Storage.State.DamageRange(engine.KeyRange{Start: []byte("d"), End: []byte("e")})
		p.Storage.State.StartScrub()
	}
	s.RunFor(10 * time.Second)
	nodes := s.GetSiteNodes(s.getPrimarySite().GetOther())
	nodes[slices.IndexFunc(nodes, func(p *sim.Process) bool { return p.GetGroup(0) != nil && p.GetGroup(1) == nil })].Kill()
	s.RunFor(5 * time.Second)
	var report salvageReport
	listing := s.runCommand("salvage")
	if s.requireSuccess(listing, &report); report.Token != "" || !containsAny(listing.stdout, "shares an unreadable range with shard=0") {
		s.Failf("expected the refusal of both shards: %s", listing)
	}
	s.counts["refusal for a shared range"]++
}

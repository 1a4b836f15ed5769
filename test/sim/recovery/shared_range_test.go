package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/storage/engine"
)

func TestSalvageRefusesShardThatSharesRangeWithRefusedShard(t *testing.T) {
	assert.Equal(t, 1, runChild(t, 1, "-script=salvage-of-shared-range").Counts["refusal for a shared range"])
}

// salvageSharedRange damages one range with the keys of all shards, and stops a node that only some need. Each other node has one of those.
func (s *scenario) salvageSharedRange() {
	s.waitForReplicas()
	for _, p := range s.GetNodes() {
		p.Storage.State.DamageRange(engine.KeyRange{Start: []byte("d"), End: []byte("e")})
		p.Storage.State.StartScrub()
	}
	s.RunFor(10 * time.Second)
	s.GetSiteNodes(s.getPrimarySite().GetOther())[0].Kill()
	s.RunFor(5 * time.Second)
	var report salvageReport
	listing := s.runCommand("salvage")
	if s.requireSuccess(listing, &report); report.Token != "" || !containsAny(listing.stdout, "shares an unreadable range with shard=") {
		s.Failf("expected the refusal of all shards: %s", listing)
	}
	s.counts["refusal for a shared range"]++
}

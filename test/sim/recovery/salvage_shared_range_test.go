package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/storage/engine"
)

func TestSalvageRefusesShardThatSharesRangeWithRefusedShard(t *testing.T) {
	assert.Equal(t, 1, runChild(t, 1, "-script=version-3-shared-range").Counts["refusal for a shared range"])
}

// salvageSharedRange damages one range with keys of both shards, and the recent request IDs of shard 1.
func (s *scenario) salvageSharedRange() {
	s.requireSuccess(s.runCommand("put", "{key-a}in-shard-1", "1"), nil)
	s.RunFor(time.Second)
	for _, p := range s.GetNodes() {
		p.Storage.State.DamageRange(engine.KeyRange{Start: []byte("d"), End: []byte("e")})
		p.Storage.State.DamageRange(engine.KeyRange{Start: []byte("r\x00\x00\x00\x01"), End: []byte("s")})
		p.Storage.State.StartScrub()
	}
	s.RunFor(10 * time.Second)
	var report salvageReport
	listing := s.runCommand("salvage")
	if s.requireSuccess(listing, &report); report.Token != "" || !containsAny(listing.stdout, "shares an unreadable range with shard=1") {
		s.Failf("expected the refusal of both shards: %s", listing)
	}
	s.counts["refusal for a shared range"]++
}

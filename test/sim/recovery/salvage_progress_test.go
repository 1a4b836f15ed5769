package recovery

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/test/sim"
)

func TestApplyPositionSurvivesSalvage(t *testing.T) {
	for _, script := range []string{"salvage-before-apply", "salvage-between-applies"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			counts := runChild(t, 1, "-script="+script).Counts
			assert.Zero(t, counts["conflict progress_lost"])
			assert.Zero(t, counts["existing key hold"])
			assert.Equal(t, 1, counts["existing key balance"])
		})
	}
}

// applyAfterSalvage applies three dropped transactions after a salvage of the request IDs of their shard.
func (s *scenario) applyAfterSalvage(hasEarlierApply bool) {
	o := &outage{scenario: s, primarySite: s.getPrimarySite()}
	o.blockNodes(s.GetSite(0), s.GetSite(1))
	s.RunFor(30 * time.Second)
	s.requireSuccess(s.runCommand("put", "{payment}hold", "100"), nil)
	s.requireSuccess(s.runCommand("delete", "{payment}hold"), nil)
	s.requireSuccess(s.runCommand("put", "{payment}balance", "100"), nil)
	s.DestroySite(o.primarySite)
	s.RunFor(6 * time.Second)
	s.requireSuccess(s.runCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence"), nil)
	s.requireSuccess(s.runCommand("dr", "promote", "--operator=simulation", "--hold-writes"), nil)
	if hasEarlierApply {
		s.exportAndApply(o.primarySite)
	}
	s.damageRequestIDs()
	s.PollUntil("the detection of the damage", time.Minute, s.hasDamagedReplica)
	s.RunFor(5 * time.Second)
	var listing struct{ Token string }
	if err := json.Unmarshal([]byte(s.runCommand("salvage").stdout), &listing); err != nil {
		s.Failf("decode the listing: %v", err)
	}
	s.requireSuccess(s.runCommand("salvage", "--confirm-loss", listing.Token), nil)
	s.exportAndApply(o.primarySite)
	for _, name := range []string{"hold", "balance"} {
		if s.runCommand("get", "{payment}"+name).exitCode == 0 {
			s.counts["existing key "+name]++
		}
	}
}

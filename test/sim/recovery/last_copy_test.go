package recovery

import (
	"maps"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
)

// Package sim fails a seed in which a site loses its last copy of a sync write without a confirmation (I11). It checks each deletion
// of a replica, and each removal of a node. The steps here lead to the states in which a mistake would have that effect.

// removeLastSecondaryCopy tries to remove the only secondary node with the last sync writes of a shard, while the link is cut.
func (s *scenario) removeLastSecondaryCopy() {
	s.waitForReplicas()
	layout := s.GetLayout(s.computeShard(sim.DrawItem(s.Cluster, s.accounts)))
	layout[topology.SlotLearner].Kill()
	o := s.startOutage()
	o.enterAsync()
	o.stopTraffic()
	s.waitForCalls()
	s.RunFor(s.DrawDuration(3*time.Second, 6*time.Second)) // The controllers count the node as down.
	result := s.runWithSignals("node", "remove", layout[topology.SlotSecondaryVoter].String())
	s.checkRefusal("removal of a site's last copy", result, "--confirm-data-loss")
	o.healLink()
	layout[topology.SlotLearner].Start()
	s.waitForReplicas()
	s.checkAccounts("a refused removal of a node", s.GetTime(), nil)
}

// damageDeadDisks makes one old value of each shard unreadable on all dead nodes, if a running replica can supply it. An import
// then salvages the shard, so no running replica can follow the result, and each is detached.
func (s *scenario) damageDeadDisks(l *majorityLoss) {
	isDamaged := map[base.ShardID]bool{}
	for _, a := range s.accounts {
		shard, replicated := s.computeShard(a), a.history[a.replicatedIndex]
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(replicated.values)), func(key string) bool {
			return slices.ContainsFunc(a.history[a.replicatedIndex:], func(r revision) bool {
				// A salvage does not evaluate the entries that a replica lacks, so even a rejected write makes its value outdated.
				return r.versions[key] != replicated.versions[key] || r.execution != nil && r.execution.transaction.writesKey(key)
			})
		})
		layout := l.layouts[shard]
		hasData := func(p *sim.Process) bool { // A node can have returned as a log-only member, or as one that is still empty.
			group := p.GetGroup(shard)
			return group != nil && !group.IsLogOnly() && group.GetCommitIndex() > 0
		}
		if isDamaged[shard] || len(keys) == 0 || !slices.ContainsFunc(layout[:], hasData) {
			continue
		}
		key := sim.DrawItem(s.Cluster, keys)
		for _, p := range l.deadNodes {
			if damageValue(p, shard, key) {
				s.recordEvent("DAMAGE %s on %s", key, p)
				isDamaged[shard] = true
			}
		}
	}
	s.counts["damaged shard of dr import"] += len(isDamaged)
}

// blockImages keeps the new replicas in site empty, until unblock.
func (s *scenario) blockImages(site base.SiteID) (unblock func()) {
	s.Network.Filter = func(frame *sim.Frame) bool { return frame.Lane != env.LaneBulk || frame.To.Spec.Site != site }
	return func() { s.Network.Filter = nil }
}

package failover

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// IsAwaitingRejoin reports whether the newest generation has only the site that was promoted. The silence of the other
// site does not show that, because a site that has rejoined can be down.
func (v *ClusterView) IsAwaitingRejoin() bool {
	return len(v.ListPromoted()) > 0 && !v.MayHaveRejoined()
}

func (v *ClusterView) MayHaveRejoined() bool {
	return v.hasRejoinedMember || slices.ContainsFunc(v.ListIntact(0, 1), func(node NodeResponse) bool {
		return node.State.Rejoined || node.Site != v.PrimarySite
	})
}

// DetectUnrecordedRejoin must precede IsAwaitingRejoin. A binary of cluster version 3 records no rejoin, but its logs of
// this generation show one by their members in the fenced site.
func (c *Coordinator) DetectUnrecordedRejoin(view *ClusterView) error {
	if view.ClusterVersion >= version.V4 || !view.IsAwaitingRejoin() {
		return nil
	}
	_, logsByShard, err := c.ReadLogs(view, view.ListIntact(0, 1))
	isInFencedSite := func(member raft.Member) bool { return member.Site != view.PrimarySite && !member.LogOnly }
	view.hasRejoinedMember = slices.ContainsFunc(slices.Concat(logsByShard...), func(log lineage.ReplicaLog) bool {
		return !lineage.PrecedesGeneration(log.GetLastID().Term, view.Generation) && slices.ContainsFunc(log.ComputeLatest().Config.Members, isInFencedSite)
	})
	return err
}

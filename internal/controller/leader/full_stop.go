package leader

import "github.com/puvela/twinkv/internal/controller/controlpb"

// FinalizeAfterFullStop replaces Advance while the cluster version is below those that this binary serves.
func (l *Leader) FinalizeAfterFullStop() {
	if !l.proposer.CanPropose() {
		return
	}
	change := &controlpb.Change{ClusterVersion: uint32(l.options.Drift.GetSupportedVersions().Max)}
	l.audit.AddEvent(change, controlpb.EventOperator, "raised the cluster version from %d to %d after a full stop",
		l.state.Topology.ClusterVersion, change.ClusterVersion)
	l.proposer.Propose(change)
}

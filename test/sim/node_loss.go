package sim

import (
	"slices"
	"time"
)

// ConfirmLoss cuts the power of a storage node until RestoreSite. The operator accepts the loss of its disk.
func (p *Process) ConfirmLoss() {
	p.HoldDown()
	if p.Store != nil {
		p.Store.isLossConfirmed = true
	}
}

// Decommission omits a stopped storage node from GetNodes and SelectProcesses, after `node remove`.
func (p *Process) Decommission() {
	c := p.Cluster
	c.nodes = slices.DeleteFunc(slices.Clone(c.nodes), func(other *Process) bool { return other == p })
	p.isDecommissioned, p.IsHeldDown, c.HasChangedNodes = true, true, true
}

// RebuildStore does what `node rebuild` does between a stop and a start of the node, and waits for its replicas.
func (p *Process) RebuildStore() {
	p.Cluster.AllowsRebuilds = true
	p.CutPower()
	p.Quarantined = append(p.Quarantined, p.Storage)
	p.DeleteCurrentStore()
	p.Start()
	p.Cluster.RunFor(10 * time.Second)
	p.Cluster.WaitUntilSettled()
}

// DeleteCurrentStore keeps the quarantined stores.
func (p *Process) DeleteCurrentStore() {
	p.WipeDisk()
	p.Storage.HasQuarantinedStore = true
}

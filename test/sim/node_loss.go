package sim

import "slices"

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

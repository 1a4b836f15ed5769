package poller

// ActivateOffload applies to the running iteration, whatever the rate of inputs.
func (p *Poller) ActivateOffload() { p.offload.isActive = true }

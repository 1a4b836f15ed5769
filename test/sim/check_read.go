package sim

import "github.com/puvela/twinkv/internal/core/base"

// RequireBothSites sets that option for all later attempts, and returns o.
func (o *Operation) RequireBothSites() *Operation {
	o.Request.RequireBothSites = true
	return o
}

// checkBothSitesRead verifies that both sites hold the entry that wrote each item of the response.
func (a *Attempt) checkBothSitesRead() {
	c, shard := a.run.cluster, a.Operation.Shard
	c.Counts["read from both sites"]++
	for _, item := range a.Response.Page.Items {
		writer := c.findWriter(shard, item.Version)
		if writer != nil && !c.isHeldInBothSites(func(p *Process) bool { return p.HoldsEntry(shard, writer.Entry) }) {
			c.Failf("%s exposed entry=%v, which one site lacks, to a read that requires both sites: %s",
				a.Process, writer.Entry, a.Operation)
		}
	}
}

// findWriter returns the attempt whose entry has version. It returns nil for the repetitions of FindLostWrites,
// which are not among Operations.
func (c *Cluster) findWriter(shard base.ShardID, version base.Version) *Attempt {
	for _, operation := range c.Operations {
		for _, attempt := range operation.Attempts {
			if operation.Shard == shard && base.ComputeVersion(attempt.Entry.Term, attempt.Entry.Index) == version {
				return attempt
			}
		}
	}
	return nil
}

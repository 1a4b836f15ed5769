package space

const (
	// minInstallDivisor gives the share of the headroom that jobs may use between two measurements, without any spare space.
	minInstallDivisor = 64
	// A part is installed only while the headroom holds minInstallCount times its cost.
	minInstallCount = 2
)

// InstallBudget limits the parts of jobs that a node installs between two measurements of its disk. An installation copies its part,
// whose own space is free only after a flush, a merge and a cleaning. The zero value admits nothing until SetUsage.
type InstallBudget struct {
	usage      Usage
	isMeasured bool
	// unmeasuredSize is the cost of the admitted parts that usage may lack.
	unmeasuredSize int64
}

// SetUsage takes the latest measurement.
func (b *InstallBudget) SetUsage(usage Usage) { b.usage, b.isMeasured = usage, true }

func (b *InstallBudget) getHeadroomSize() int64 {
	return b.usage.HeadroomSize - b.usage.MinHeadroomSize
}

// getLimit does not depend on the spare space alone, because a job locks its shard until it ends.
func (b *InstallBudget) getLimit() int64 {
	return max(b.usage.GetSpareSize()/2, b.getHeadroomSize()/minInstallDivisor)
}

// AdmitPart reports whether the node may install a part that takes up to cost bytes, and then counts it.
func (b *InstallBudget) AdmitPart(cost int64) bool {
	if !b.isMeasured || b.usage.MinHeadroomSize == 0 { // The latter stands for unlimited space.
		return b.isMeasured
	}
	if b.unmeasuredSize >= b.getLimit() || b.getHeadroomSize()-b.unmeasuredSize < minInstallCount*cost {
		return false
	}
	b.unmeasuredSize += cost
	return true
}

// GetUnmeasuredSize returns the argument for ObserveFlush after a flush of all admitted parts.
func (b *InstallBudget) GetUnmeasuredSize() int64 { return b.unmeasuredSize }

// NeedsFlush reports whether half of the budget is used.
func (b *InstallBudget) NeedsFlush() bool {
	return b.unmeasuredSize > 0 && b.unmeasuredSize >= b.getLimit()/2
}

// ObserveFlush takes the cost of parts that the last usage includes.
func (b *InstallBudget) ObserveFlush(size int64) { b.unmeasuredSize -= size }

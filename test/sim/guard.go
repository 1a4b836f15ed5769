package sim

import (
	"time"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// DrawGuardedOptions is DrawOptions with an arbiter, the manual policy, or both.
func DrawGuardedOptions(seed uint64) Options {
	options := DrawOptions(seed)
	if seed%4 != 0 {
		options.Settings.ArbiterAddress = ArbiterAddress
	}
	if seed%4 == 0 || seed%8 == 1 {
		options.Settings.AsyncPolicy = topology.AsyncManual
	}
	return options
}

// listGuardFaults returns the faults that are always enabled in a cluster from DrawGuardedOptions.
func (c *Cluster) listGuardFaults() []fault {
	if settings := c.Options.Settings; settings.ArbiterAddress == "" && settings.AsyncPolicy != topology.AsyncManual {
		return nil
	}
	return []fault{cutLink, crashArbiter, crashArbiter, degradeArbiter, changeGuard, forceAsync}
}

// crashArbiter restarts the arbiter when the fault ends, so that a rollback can lose a record.
func crashArbiter(c *Cluster) func() {
	h, backup := c.Arbiter, c.Arbiter.Disk.Clone()
	kind := c.Random.IntN(4)
	crash := []func(){h.Kill, h.CutPower, h.WipeDisk, func() { h.RestoreDisk(backup.Clone()) }}[kind]
	c.RecordFault("arbiter crash", kind)
	if c.DrawChance(0.4) {
		crash()
	}
	return func() {
		crash()
		h.Start()
	}
}

func degradeArbiter(c *Cluster) func() {
	h := c.Arbiter
	h.MaxDelay = DrawItem(c, []time.Duration{ArbiterDelay, time.Second, 8 * time.Second})
	h.LossRate = DrawItem(c, []float64{0, 0.5, 1})
	c.RecordFault("slow arbiter", []any{h.MaxDelay, h.LossRate})
	return func() { h.MaxDelay, h.LossRate = ArbiterDelay, 0 }
}

func changeGuard(c *Cluster) func() {
	settings := &twinkvv1.Settings{
		AsyncPolicy: string(topology.AsyncAutomatic), ArbiterAddress: new(DrawItem(c, []string{"", ArbiterAddress})),
	}
	if c.DrawChance(0.3) {
		settings.AsyncPolicy = string(topology.AsyncManual)
	}
	c.RecordFault("guard change", settings)
	c.SubmitRequest(&twinkvv1.UpdateSettingsRequest{Settings: settings})
	return func() {}
}

func forceAsync(c *Cluster) func() {
	return func() { c.SubmitForce(DrawItem(c, c.GetNodes())) }
}

// SubmitForce sends one ForceAsyncRequest through p, and notes the states that it may force.
func (c *Cluster) SubmitForce(p *Process) {
	noteState := func() { c.forcedStateIDs[c.GetStateID().GetNextAsync()] = true }
	noteState()
	p.SubmitAdmin(&twinkvv1.ForceAsyncRequest{ClusterName: ClusterName}, func(response proto.Message, _ error) {
		if outcome, _ := response.(*twinkvv1.OperationResponse); outcome.GetChanged() {
			c.Counts["forced async"]++
			noteState()
		}
	})
}

// checkProof verifies that a report which relies on a guard rules out no state that a controller activated, whether
// or not a client wrote in it. It reports whether the report's one assumption is false.
func (c *Cluster) checkProof(report *twinkvv1.PromotionReport) (isAssumptionFalse bool) {
	if report.Assumption == "" {
		return false
	}
	c.Counts["promotion proven by a guard: "+report.Verdict]++
	// The new generation starts one async state above the one that the guard has ruled out.
	excludedID := base.StateID(report.StateId - 3)
	if c.GetGenerationRecord(base.Generation(report.Generation-1)).StateID < excludedID {
		return false
	}
	if !c.forcedStateIDs[excludedID] {
		c.Failf("I8: stateID=%d was activated without force, but a guard rules it out: %v", excludedID, report)
	}
	c.Counts["promotion with a false assumption"]++
	return true
}

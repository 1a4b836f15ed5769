package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/workload"
)

// Options configure RunScenario.
type Options struct {
	// Cluster describes the cluster. Its Directory is required, and keeps the logs afterwards.
	Cluster devcluster.Options
	// Spec, Rate and ConnectionCount describe the load.
	Spec            *workload.Spec
	Rate            int
	ConnectionCount int
	// Seed determines the schedule of the random scenario, and the targets of the others.
	Seed uint64
	// Duration, unless zero, replaces the scenario's duration.
	Duration time.Duration
	// PacketDrops cuts the whole link with nftables, so that TCP retransmits and backs off. It needs root.
	PacketDrops bool
	// CatchUp applies to the catch-up scenarios.
	CatchUp CatchUpOptions
	// KeepData retains the data directories.
	KeepData bool
	// Progress receives a line for each event and each second of load.
	Progress io.Writer
}

// Check is one judged property of a scenario.
type Check struct {
	Name string `json:"name"`
	// IsTarget marks a performance target, which depends on the machine. Other checks must always pass.
	IsTarget bool   `json:"target"`
	Passed   bool   `json:"passed"`
	Detail   string `json:"detail"`
}

// Event is a fault, a repair or an observed state change.
type Event struct {
	Seconds float64 `json:"seconds"`
	Text    string  `json:"text"`
}

// Load is one period of load with its verification.
type Load struct {
	// StartSeconds is on the clock of the Events.
	StartSeconds float64 `json:"start_seconds"`
	*workload.Verification
	*workload.Report
}

// Result is the outcome of one scenario.
type Result struct {
	Scenario   string `json:"scenario"`
	Seed       uint64 `json:"seed"`
	NodeCount  int    `json:"node_count"`
	ShardCount int    `json:"shard_count"`
	// Passed covers the checks that are not targets, and TargetsMet the targets.
	Passed     bool               `json:"passed"`
	TargetsMet bool               `json:"targets_met"`
	Checks     []Check            `json:"checks"`
	Figures    map[string]float64 `json:"figures"`
	Events     []Event            `json:"events"`
	Loads      []*Load            `json:"loads"`
	Directory  string             `json:"directory"`
	// CatchUp is set by the catch-up scenarios.
	CatchUp *CatchUpResult `json:"catch_up,omitempty"`
}

// ListFailures returns the checks that did not pass, with or without the targets.
func (r *Result) ListFailures(includeTargets bool) []Check {
	return slices.DeleteFunc(slices.Clone(r.Checks), func(check Check) bool { return check.Passed || check.IsTarget && !includeTargets })
}

// RunScenario starts a cluster, runs the scenario and stops the cluster. A scenario that cannot finish
// has a failed check.
func RunScenario(ctx context.Context, scenario *Scenario, options Options) *Result {
	if scenario.configure != nil {
		scenario.configure(&options.Cluster)
	}
	options.Duration, options.Progress = cmp.Or(options.Duration, scenario.Duration), cmp.Or(options.Progress, io.Discard)
	t := &trial{
		options: options, start: time.Now(), random: rand.New(rand.NewPCG(options.Seed, 0)), stoppedNames: map[string]bool{},
		result: &Result{Scenario: scenario.Name, Seed: options.Seed, Figures: map[string]float64{}, Directory: options.Cluster.Directory},
	}
	t.ctx, t.abort = context.WithCancelCause(ctx)
	defer t.abort(nil)
	if t.startCluster(); t.ctx.Err() == nil {
		scenario.run(t)
		t.finishTrial()
	}
	err := errors.Join(context.Cause(t.ctx), t.releaseResources())
	t.addCheck(false, "the scenario runs to its end", err == nil, "%s", describeError(err))
	t.result.Passed = len(t.result.ListFailures(false)) == 0
	t.result.TargetsMet = t.result.Passed && len(t.result.ListFailures(true)) == 0
	return t.result
}

// CheckPrerequisites returns an error if the scenario cannot run with options, or as this user.
func (s *Scenario) CheckPrerequisites(options *Options) error {
	if (s.NeedsRoot || options.PacketDrops) && os.Geteuid() != 0 {
		return fmt.Errorf("scenario %s needs root, to mount a file system or to drop packets", s.Name)
	}
	if nodeCount := cmp.Or(options.Cluster.NodeCount, devcluster.DefaultNodeCount); nodeCount < s.MinNodeCount {
		return fmt.Errorf("--nodes=%d: scenario %s needs at least %d", nodeCount, s.Name, s.MinNodeCount)
	}
	return nil
}

func describeError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

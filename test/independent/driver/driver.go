// Package driver injects faults into a local cluster through "twinkv dev", performs the operator's part of
// the runbooks, and records what it did.
package driver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
	"github.com/puvela/twinkv/test/independent/recorder"
)

const (
	recoveryTimeout = 4 * time.Minute
	pollInterval    = 100 * time.Millisecond
	// transferWarmUp lets the client processes connect before a fault.
	transferWarmUp = 1500 * time.Millisecond
)

// Options configure InjectFaults.
type Options struct {
	Operator
	// ClusterDirectory is the --dir of a running "twinkv dev" cluster with an arbiter.
	ClusterDirectory string
	// LinkCPUs, if not empty, is a list for taskset. A real link does not slow down when the servers are busy.
	LinkCPUs string
	// Scenarios are run once, in order. The others follow in random order, and then all, until Duration has passed since the first.
	Scenarios []string
	Duration  time.Duration
	Seed      uint64
	Logger    *slog.Logger
	// StartsWithUpgrade is set if an earlier release has started the cluster. The first scenario then upgrades it to BinaryPath.
	StartsWithUpgrade bool
	// ChecksAvailability adds the limits on mode changes and failed writes, which need servers that are not starved of CPU.
	ChecksAvailability bool
	// Restrictions are those of the running recorder.
	Restrictions *recorder.Restrictions
	// Transfers is that of the running recorder, or nil. Each scenario is one of its rounds.
	Transfers *recorder.Transfers
}

type process struct {
	Name          string `json:"name"`
	Site          string `json:"site"`
	Role          string `json:"role"`
	State         string `json:"state"`
	PID           int    `json:"pid"`
	GRPCAddress   string `json:"grpc_address"`
	DataDirectory string `json:"data_directory"`
}

type missingWrites struct {
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
}

type status struct {
	MissingWrites         []missingWrites `json:"missing_writes"`
	ClusterVersion        int             `json:"cluster_version"`
	Degraded              bool            `json:"degraded"`
	LaggingShardCount     int             `json:"lagging_shard_count"`
	ClusterName           string          `json:"cluster_name"`
	Mode                  string          `json:"mode"`
	StateID               uint64          `json:"state_id"`
	PrimarySite           string          `json:"primary_site"`
	SecondarySite         string          `json:"secondary_site"`
	Stale                 bool            `json:"stale"`
	ShardCount            int             `json:"shard_count"`
	ServingShardCount     int             `json:"serving_shard_count"`
	UnsettledShardCount   int             `json:"unsettled_shard_count"`
	UnprotectedShardCount int             `json:"unprotected_shard_count"`
	ThirdVoterShardCount  int             `json:"third_voter_shard_count"`
	Operation             string          `json:"operation"`
	WaitingFor            string          `json:"waiting_for"`
	SecondarySnapshot     string          `json:"secondary_snapshot"`
	SyncProvable          bool            `json:"sync_provable"`
	AsyncBlocked          bool            `json:"async_blocked"`
	SwitchoverRunning     bool            `json:"switchover_running"`
	Promotion             struct {
		Amended         bool     `json:"amended"`
		UnexportedNodes []string `json:"unexported_nodes"`
	} `json:"promotion"`
	Nodes []struct {
		Name           string `json:"name"`
		Health         string `json:"health"`
		ControllerRole string `json:"controller_role"`
		StoreSerial    int    `json:"disk_epoch"`
	} `json:"nodes"`
	Settings struct {
		AsyncAfterMs    int64 `json:"async_after_ms"`
		MaxWriteStallMs int64 `json:"max_write_stall_ms"`
	} `json:"settings"`
}

// driver stops at its first error: ctx then ends with that cause, and every further step does nothing.
type driver struct {
	Options
	ctx  context.Context
	fail context.CancelCauseFunc
	// healthy and processes describe the cluster before the current scenario.
	healthy   status
	processes []process

	mutex  sync.Mutex
	random *rand.Rand
	// chosen holds the processes that the current scenario has taken.
	chosen map[string]bool
	// damaged holds the nodes with flipped bits, which may exit when they read them.
	damaged map[string]bool
}

// InjectFaults runs scenarios, and waits for a healthy cluster after each. It records a failed step as an
// EventFailure and stops there.
func InjectFaults(ctx context.Context, options Options) error {
	d := &driver{Options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), damaged: map[string]bool{}}
	d.ctx, d.fail = context.WithCancelCause(ctx)
	defer d.fail(nil)
	d.waitUntilHealthy()
	d.removeGuard()
	for _, link := range d.listProcesses("", "link") {
		if options.LinkCPUs != "" {
			d.checkError(exec.CommandContext(d.ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", options.LinkCPUs, strconv.Itoa(link.PID)).Run())
		}
	}
	end := time.Now().Add(options.Duration)
	if options.StartsWithUpgrade {
		d.runScenario("upgrade", (*driver).upgradeCluster)
	}
	for _, name := range options.Scenarios {
		d.runScenario(name, scenarios[name])
	}
	names := slices.DeleteFunc(ListScenarios(), func(name string) bool { return slices.Contains(options.Scenarios, name) })
	for ; d.ctx.Err() == nil && time.Now().Before(end); names = ListScenarios() {
		for _, index := range d.random.Perm(len(names)) {
			if time.Now().Before(end) {
				d.runScenario(names[index], scenarios[names[index]])
			}
		}
	}
	d.verifyReplicas()
	if d.ctx.Err() == nil {
		return nil
	}
	d.Logger.Error("the driver stopped", "cause", context.Cause(d.ctx))
	return d.appendEvent(record.GetTime(), record.Event{Kind: record.EventFailure, Detail: context.Cause(d.ctx).Error()})
}

func (d *driver) runScenario(name string, run func(*driver)) {
	if d.ctx.Err() != nil {
		return
	}
	if run == nil {
		d.fail(fmt.Errorf("scenario=%q, expected one of %v", name, ListScenarios()))
		return
	}
	d.Logger.Info("starting", "scenario", name, "primary_site", d.healthy.PrimarySite)
	d.chosen = map[string]bool{}
	d.recordDuring(record.Event{Kind: "scenario/" + name}, func() {
		if d.Transfers.StartRound(d.ctx); d.Transfers != nil {
			d.sleepFor(transferWarmUp)
		}
		d.limitModeChanges(name, func() {
			run(d)
			d.waitUntilHealthy()
		})
		d.resetRecoveryDelay()
		d.checkError(d.Transfers.FinishRound(d.ctx))
	})
	d.deleteQuarantinedStores()
	d.sleepFor(d.getAsyncAfter() / 2)
}

func (d *driver) checkError(err error) {
	if err != nil {
		d.fail(err)
	}
}

func (d *driver) runCommand(arguments ...string) {
	_, err := d.RunCommand(d.ctx, arguments...)
	d.checkError(err)
}

// runDev runs a subcommand of "twinkv dev".
func (d *driver) runDev(arguments ...string) {
	d.Logger.Info("running", "dev", arguments)
	d.runCommand(slices.Concat([]string{"dev"}, arguments, []string{"--dir", d.ClusterDirectory})...)
}

// recordDuring records event as lasting while function runs.
func (d *driver) recordDuring(event record.Event, function func()) {
	start := record.GetTime()
	function()
	d.checkError(d.appendEvent(start, event))
}

func (d *driver) sleepFor(duration time.Duration) {
	select {
	case <-d.ctx.Done():
	case <-time.After(duration):
	}
}

func (d *driver) drawInteger(count int) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.random.IntN(count)
}

// sleepUpTo sleeps for a random time below limit.
func (d *driver) sleepUpTo(limit time.Duration) { d.sleepFor(time.Duration(d.drawInteger(int(limit)))) }

func (d *driver) getAsyncAfter() time.Duration {
	return time.Duration(d.healthy.Settings.AsyncAfterMs) * time.Millisecond
}

// getOutageDuration is long enough for requests to reach their deadline.
func (d *driver) getOutageDuration() time.Duration {
	return time.Duration(d.healthy.Settings.MaxWriteStallMs)*time.Millisecond + d.getAsyncAfter()
}

// listProcesses returns those of role in site. An empty site matches both.
func (d *driver) listProcesses(site, role string) []process {
	return slices.DeleteFunc(slices.Clone(d.processes), func(p process) bool { return p.Role != role || site != "" && p.Site != site })
}

// chooseProcess returns a random result of listProcesses that the scenario has not chosen yet.
func (d *driver) chooseProcess(site, role string) process {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	candidates := slices.DeleteFunc(d.listProcesses(site, role), func(p process) bool { return d.chosen[p.Name] })
	choice := candidates[d.random.IntN(len(candidates))]
	d.chosen[choice.Name] = true
	return choice
}

// waitForStatus polls until a controller leader's status satisfies isReached, and returns it.
func (d *driver) waitForStatus(description string, isReached func(status) bool) status {
	for deadline := time.Now().Add(recoveryTimeout); d.ctx.Err() == nil; d.sleepFor(pollInterval) {
		var current status
		err := d.decodeCommand(d.ctx, &current, "status")
		if err == nil && !current.Stale && isReached(current) {
			return current
		}
		if time.Now().After(deadline) {
			d.fail(errors.Join(fmt.Errorf("expected %s within %s, last status: %+v", description, recoveryTimeout, current), err))
		}
	}
	return d.healthy
}

func (d *driver) waitForMode(mode string) {
	d.waitForStatus("mode "+mode, func(current status) bool { return current.Mode == mode })
}

func (d *driver) waitUntilHealthy() {
	d.healthy = d.waitForStatus("sync with every node up and every shard settled", func(current status) bool {
		d.restartDamagedNodes()
		isHealthy := current.Mode == "sync" && current.ServingShardCount == current.ShardCount && current.UnsettledShardCount == 0 && current.Operation == ""
		// The scenarios derive each shard's voters from its layout, which has no third voter.
		isHealthy = isHealthy && current.ThirdVoterShardCount == 0
		for _, node := range current.Nodes {
			isHealthy = isHealthy && node.Health == "up" && node.ControllerRole != "none"
		}
		return isHealthy
	})
}

// resetRecoveryDelay resets the wait before sync-recover, which doubles with each outage.
func (d *driver) resetRecoveryDelay() {
	d.runCommand("maintenance", "start", "--no-wait")
	d.runCommand("maintenance", "end")
}

// restartDamagedNodes acts as the service manager. No other process may have exited.
func (d *driver) restartDamagedNodes() {
	d.checkError(d.decodeCommand(d.ctx, &d.processes, "dev", "list", "--dir", d.ClusterDirectory))
	for _, p := range d.processes {
		if p.State != "running" && d.damaged[p.Name] {
			d.runDev("start", p.Name)
		} else if p.State != "running" {
			d.fail(fmt.Errorf("process=%s has state=%s, although no fault stopped it", p.Name, p.State))
		}
	}
}

// verifyReplicas compares the checksums of all replicas. Reading a damaged block stops a node, so only a
// mismatch fails at once.
func (d *driver) verifyReplicas() {
	for attempt := 1; d.ctx.Err() == nil; attempt++ {
		output, err := d.RunCommand(d.ctx, "verify")
		if err == nil {
			return
		}
		d.Logger.Warn("verify failed", "attempt", attempt, "error", err)
		if attempt == 3 || bytes.Contains(output, []byte("mismatch ")) {
			d.fail(fmt.Errorf("%w: %.2000s", err, output))
		}
		d.waitUntilHealthy()
	}
}

func (d *driver) deleteQuarantinedStores() {
	paths, err := filepath.Glob(filepath.Join(d.ClusterDirectory, "data", "*", "quarantine-*"))
	d.checkError(err)
	for _, path := range paths {
		if d.ctx.Err() == nil {
			d.checkError(os.RemoveAll(path))
		}
	}
}

// Package demo takes a local cluster through a link failure, the loss of its primary site and the return to
// two sites, under load, and verifies every answer that the clients received.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/dev/transfers"
	"github.com/puvela/twinkv/internal/dev/workload"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/ops/failoverclient"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

const (
	// stageTimeout bounds each stage.
	stageTimeout = 2 * time.Minute
	// observationTime is how long the load runs in each state before the next stage.
	observationTime = 3 * time.Second
	// recoverAfter shortens the wait for a stable link, which is 10 s by default.
	recoverAfter = 3 * time.Second
	// transferWeight is added to the weights of the workload "mixed".
	transferWeight = 30
)

// Options configure RunDemo.
type Options struct {
	Cluster devcluster.Options
	// Rate is in operations per second.
	Rate int
	// Progress receives a line for each stage and for each second of load.
	Progress io.Writer
}

// Result holds what the demo measured.
type Result struct {
	Verdict         string               `json:"verdict"`
	WriteCount      int                  `json:"write_count"`
	WritesByStateID map[base.StateID]int `json:"writes_by_state_id"`
	ErrorCount      int                  `json:"error_count"`
	// PromotionSeconds is the time from the start of the fence until every shard served.
	PromotionSeconds  float64 `json:"promotion_seconds"`
	ReadBackCount     int     `json:"read_back_count"`
	MissingWriteCount int     `json:"missing_write_count"`
	WrongAnswerCount  int     `json:"wrong_answer_count"`
	DurationSeconds   float64 `json:"duration_seconds"`
	// Transfers has the sum of all accounts before the load and after the last stage.
	Transfers *transfers.Audit `json:"transfers"`
}

type demo struct {
	options   Options
	startedAt time.Time
	// outputMutex orders the lines of the stages and of the load.
	outputMutex sync.Mutex

	cluster     *devcluster.Cluster
	endpoints   rpc.Endpoints
	pool        *workload.Pool
	load        *workload.Run
	stoppedSite string
	stoppedAt   time.Time
	result      Result
}

// RunDemo starts a cluster, runs every stage and stops the cluster. It fails unless the promotion reports
// no data loss, every acknowledged write is read back, and the transfers have conserved their total.
func RunDemo(ctx context.Context, options Options) (_ *Result, err error) {
	options.Cluster.Settings.RecoverAfter = recoverAfter
	d := &demo{options: options, startedAt: time.Now()}
	defer func() { err = errors.Join(err, d.close()) }()
	stages := []struct {
		title string
		run   func(context.Context) error
	}{
		{"Start two sites, east (primary) and west", d.startCluster},
		{"Write under load. In sync mode, every acknowledged write is on disk in both sites", d.startLoad},
		{"Cut the link. Writes wait until west's leases expire, then continue in async mode", d.cutLink},
		{"Heal the link. West catches up in sync-recover mode, then the cluster returns to sync", d.healLink},
		{"Destroy east: kill its processes and delete its disks. West does not promote itself", d.destroyPrimary},
		{"Fence east and promote west (twinkv dr fence, twinkv dr promote)", d.promoteSecondary},
		{"Kill a node of west. Temporary third voters keep its shards available", d.killPromotedNode},
		{"Start east with empty disks and make it the secondary (twinkv dr rejoin)", d.rejoinSite},
		{"Kill west, whose disks stay intact, and promote east", d.promoteAfterPowerLoss},
		{"Start west and make it the secondary. It receives only what changed (twinkv dr rejoin)", d.rejoinIncrementally},
		{"Read back every key and check the clients' history and every balance", d.verifyHistory},
	}
	for index, stage := range stages {
		d.printLine("\n[%d/%d] %s.", index+1, len(stages), stage.title)
		stageContext, cancel := context.WithTimeout(ctx, stageTimeout)
		err := stage.run(stageContext)
		cancel()
		if err != nil {
			return nil, errors.Join(fmt.Errorf("stage %d: %w", index+1, err), d.findProcessError())
		}
	}
	d.result.DurationSeconds = time.Since(d.startedAt).Round(100 * time.Millisecond).Seconds()
	return &d.result, nil
}

// findProcessError returns the error that a server process ended with, or nil. Its log is about to be deleted.
func (d *demo) findProcessError() error {
	if d.cluster == nil {
		return nil
	}
	processes, err := d.cluster.ListProcesses()
	for _, process := range processes {
		if _, cause, found := strings.Cut(d.cluster.ReadLogTail(process.Name, 5), "\ntwinkv: "); found {
			return fmt.Errorf("%s ended: %s", process.Name, strings.TrimSpace(cause))
		}
	}
	return err
}

func (d *demo) close() error {
	if d.load != nil {
		defer d.load.Stop() // It returns promptly once the pool is closed.
	}
	if d.pool != nil {
		d.pool.Close()
	}
	if d.cluster == nil {
		return nil
	}
	return d.cluster.Stop()
}

func (d *demo) printLine(format string, arguments ...any) {
	d.outputMutex.Lock()
	defer d.outputMutex.Unlock()
	fmt.Fprintf(d.options.Progress, format+"\n", arguments...)
}

func (d *demo) printEvent(format string, arguments ...any) { d.printLine("  => "+format, arguments...) }

func observeLoad(ctx context.Context) error {
	select {
	case <-time.After(observationTime):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *demo) waitForMode(ctx context.Context, mode base.Mode) error {
	status, err := d.cluster.WaitForMode(ctx, mode.String())
	if err != nil {
		return err
	}
	d.printEvent("The cluster is in %s mode with state ID %d. The primary site is %s.", status.Mode, status.StateId, status.PrimarySite)
	return observeLoad(ctx)
}

func (d *demo) startCluster(ctx context.Context) (err error) {
	if d.cluster, err = devcluster.Start(ctx, d.options.Cluster); err != nil {
		return err
	}
	roundTrip, roundTripError := d.cluster.MeasureRoundTrip(ctx)
	file, fileError := d.cluster.LoadConfig()
	d.endpoints, err = d.cluster.LoadEndpoints()
	if err := errors.Join(roundTripError, fileError, err); err != nil {
		return err
	}
	d.printEvent("%d shards on %d storage nodes, with a %.1f ms round trip between the sites.", file.ShardCount, len(d.endpoints.Addresses), roundTrip.Seconds()*1000)
	d.printEvent("Dashboard: http://%s/", file.FindNode(devcluster.SiteWest+"-1").Addresses.HTTP)
	return nil
}

func (d *demo) startLoad(ctx context.Context) error {
	spec, err := workload.LoadSpec("mixed")
	if err != nil {
		return err
	}
	spec.Operations = append(spec.Operations, workload.Operation{Kind: workload.KindTransfer, Keys: workload.KeysPositions, Weight: transferWeight})
	if d.pool, err = workload.Connect(ctx, d.endpoints, 0); err != nil {
		return err
	}
	d.load, err = workload.Start(context.WithoutCancel(ctx), d.pool.Clients, workload.Options{
		Spec: spec, Rate: d.options.Rate, OnInterval: func(interval workload.Interval) { d.printLine("  %s", interval) },
	})
	if err != nil {
		return err
	}
	d.printEvent("Beside other requests, transactions move money between %d accounts in different shards.", spec.Transfers.AccountCount)
	return d.waitForMode(ctx, base.ModeSync)
}

func (d *demo) cutLink(ctx context.Context) error {
	if err := d.cluster.CutLink(ctx, link.Cut{}); err != nil {
		return err
	}
	return d.waitForMode(ctx, base.ModeAsync)
}

func (d *demo) healLink(ctx context.Context) error {
	if err := d.cluster.HealLink(ctx); err != nil {
		return err
	}
	return d.waitForMode(ctx, base.ModeSync)
}

func (d *demo) destroyPrimary(ctx context.Context) error {
	if err := d.cluster.KillProcesses(ctx, devcluster.SiteEast); err != nil {
		return err
	}
	d.stoppedSite, d.stoppedAt = devcluster.SiteEast, time.Now()
	if err := d.cluster.WipeProcesses(ctx, devcluster.SiteEast); err != nil {
		return err
	}
	return observeLoad(ctx)
}

func (d *demo) promoteSecondary(ctx context.Context) error {
	startedAt, coordinator := time.Now(), failoverclient.NewCoordinator(ctx, d.endpoints, "demo")
	if _, err := promotion.FencePrimary(coordinator, promotion.FenceOptions{ClusterName: devcluster.ClusterName, PrimaryStoppedAt: d.stoppedAt}); err != nil {
		return err
	}
	report, err := promotion.PromoteSecondary(coordinator, promotion.PromoteOptions{})
	if err != nil {
		return err
	}
	d.printEvent("Verdict: %s. %s", report.Verdict, report.Summary)
	d.printEvent("Evidence: %s", report.Evidence)
	if d.result.Verdict = report.Verdict; report.Verdict != verdict.NoDataLoss {
		return fmt.Errorf("verdict=%s, expected %s", report.Verdict, verdict.NoDataLoss)
	}
	if _, err := d.cluster.WaitForStatus(ctx, func(status *twinkvv1.Status) bool {
		return status.Generation == report.Generation && status.ServingShardCount == status.ShardCount
	}); err != nil {
		return err
	}
	d.result.PromotionSeconds = time.Since(startedAt).Round(10 * time.Millisecond).Seconds()
	d.printEvent("Every shard serves in %s, %.1f s after the fence.", report.PromotedSite, d.result.PromotionSeconds)
	return observeLoad(ctx)
}

func (d *demo) rejoinSite(ctx context.Context) error {
	connection, err := rpc.ConnectAny(ctx, d.endpoints)
	if err != nil {
		return err
	}
	defer connection.Close()
	if _, err := twinkvv1.NewAdminClient(connection).Rejoin(ctx, &twinkvv1.RejoinRequest{}); err != nil {
		return err
	}
	if err := d.cluster.StartProcesses(ctx, d.stoppedSite); err != nil {
		return err
	}
	return d.waitForMode(ctx, base.ModeSync)
}

func (d *demo) verifyHistory(ctx context.Context) error {
	report, recorded := d.load.Stop()
	audit, err := d.load.AuditTransfers(ctx, d.pool.Clients[0], true)
	if d.load = nil; err != nil {
		return err
	}
	d.result.Transfers = audit
	verification := workload.Verify(ctx, d.pool.Clients[0], recorded, workload.VerifyOptions{})
	d.result.WriteCount, d.result.WritesByStateID, d.result.ErrorCount = report.WriteCount, report.WritesByStateID, report.ErrorCount
	d.result.ReadBackCount, d.result.MissingWriteCount = verification.ReadBackCount+audit.ReadBackCount, verification.MissingWriteCount
	d.result.WrongAnswerCount = verification.WrongAnswerCount + audit.WrongAnswerCount
	return errors.Join(verification.GetError(), audit.GetError())
}

package daemon

import (
	"context"
	"time"

	"github.com/puvela/twinkv/internal/controller"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// controllerExitDelay lets the last heartbeat of a controller expire, so that no status after its exit shows it as up.
const controllerExitDelay = timing.ControllerSuspectTimeout + 2*timing.TickInterval

// RunController runs a controller until ctx ends or the controller fails.
func RunController(ctx context.Context, process *Process) error {
	err := process.runWithRebuild(ctx, controller.ErrRebuildRequired, process.serveController)
	if err == nil {
		time.Sleep(controllerExitDelay)
	}
	return err
}

func (p *Process) serveController(ctx context.Context, machineLoop *loop.Loop, storePath string, log disk.FS) error {
	cluster := p.Cluster
	var machine *controller.Controller
	callArbiter := p.makeArbiterCaller(machineLoop, func() string { return machine.GetArbiterName() })
	machine, err := controller.New(machineLoop, log, controller.Options{
		Spec: metadata.Spec{
			Nodes: cluster.GetNodes(), SiteNames: cluster.SiteNames, PrimarySite: cluster.PrimarySite,
			ShardCount: cluster.ShardCount, ScatterWidth: cluster.ScatterWidth, Settings: cluster.Settings,
		},
		Self: p.Self.Node, ClusterName: cluster.Name, CallArbiter: callArbiter, Logger: p.Logger,
	})
	if err != nil {
		return err
	}
	defer machine.Close()
	if err := p.claimStore(machineLoop, storePath); err != nil {
		return err
	}
	p.followRevocations(machineLoop, machine.GetRevokedNames)
	stopMonitoring, err := p.startMonitoring(func() bool { return probeMachine(machineLoop, machine.HasLeader) }, machineLoop.Stop)
	if err != nil {
		return err
	}
	defer stopMonitoring()
	defer context.AfterFunc(ctx, func() { machineLoop.Stop(context.Canceled) })()
	err = machineLoop.Run(machine)
	machineLoop.WaitForTasks()
	return err
}

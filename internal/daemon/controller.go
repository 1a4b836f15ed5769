package daemon

import (
	"context"

	"github.com/puvela/twinkv/internal/controller"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// RunController runs a controller until ctx ends or the controller fails.
func RunController(ctx context.Context, process *Process) error {
	return process.runWithRebuild(ctx, controller.ErrRebuildRequired, process.serveController)
}

func (p *Process) serveController(ctx context.Context, machineLoop *loop.Loop, storePath string, log disk.FS) error {
	cluster := p.Cluster
	machine, err := controller.New(machineLoop, log, controller.Options{
		Spec: metadata.Spec{
			Nodes: cluster.GetNodes(), SiteNames: cluster.SiteNames, PrimarySite: cluster.PrimarySite,
			ShardCount: cluster.ShardCount, ScatterWidth: cluster.ScatterWidth, Settings: cluster.Settings,
		},
		Self: p.Self.Node, ClusterName: cluster.Name, CallArbiter: p.makeArbiterCaller(machineLoop), Logger: p.Logger,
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

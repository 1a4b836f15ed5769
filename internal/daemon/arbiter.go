package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"google.golang.org/grpc"

	"github.com/puvela/twinkv/internal/arbiter"
	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/controller/arbiterclient"
	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/net/access"
	"github.com/puvela/twinkv/internal/net/resolve"
	"github.com/puvela/twinkv/internal/server/arbiterrpc"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// RunArbiter runs the arbiter until ctx ends.
func RunArbiter(ctx context.Context, p *Process) error {
	if err := datadir.CheckAbsent(p.Self.DataDirectory, datadir.StoreDirectory); err != nil {
		return err
	}
	directory, err := disk.OpenDirectory(p.Self.DataDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	mark, err := p.mapWatermark()
	if err != nil {
		return err
	}
	machine, err := p.openArbiter(ctx, directory, mark)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	accessLog := access.NewLog(p.Logger, p.Credentials)
	defer accessLog.Flush()
	service := arbiterrpc.NewService(machine, p.Credentials, accessLog)
	serveContext, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	stopMonitoring, err := p.startMonitoring(service.HasCluster, stop)
	if err != nil {
		return err
	}
	defer stopMonitoring()
	listener, err := resolve.Default.Listen(p.Self.Addresses.GRPC)
	if err != nil {
		return fmt.Errorf("grpc_address: %w", err)
	}
	grpcServer := grpc.NewServer(grpc.Creds(p.Credentials.GetGRPCCredentials()))
	arbiterpb.RegisterArbiterServer(grpcServer, service)
	defer context.AfterFunc(serveContext, grpcServer.Stop)()
	if err := grpcServer.Serve(listener); ctx.Err() == nil {
		return cmp.Or(context.Cause(serveContext), err)
	}
	return nil
}

// openArbiter outlasts an outage of the device. If no copy of the state becomes readable while writes succeed, it starts empty.
func (p *Process) openArbiter(ctx context.Context, directory disk.FS, mark *watermark.Record) (machine *arbiter.Arbiter, err error) {
	const probeFile = "arbiter.probe"
	attempt := func() (err error) {
		machine, err = arbiter.Open(directory, mark, rand.Uint64()|1, p.Logger)
		return err
	}
	err = disk.ReadRetrier{Interval: readRetryInterval, Logger: p.Logger, TestDevice: func() error {
		return errors.Join(disk.ReplaceFile(directory, probeFile, []byte(probeFile)), directory.RemoveFile(probeFile))
	}}.RetryReads(ctx, attempt)
	if !errors.Is(err, disk.ErrReadFailed) {
		return machine, err
	}
	p.Logger.Error("no copy of the state is readable; starting empty", "error", err)
	if err := arbiter.QuarantineState(directory); err != nil {
		return nil, err
	}
	err = attempt()
	return machine, err
}

// makeArbiterCaller returns the means by which the controller on machineLoop reaches the arbiter. getName runs on that loop.
func (p *Process) makeArbiterCaller(machineLoop *loop.Loop, getName func() string) arbiterclient.Caller {
	endpoints := p.getEndpoints()
	return func(address string, request *arbiterpb.Request, done func(*arbiterpb.State, error)) {
		p.Credentials.SetArbiterName(getName())
		go func() {
			state, err := arbiterrpc.SendRequest(machineLoop.GetContext(), endpoints, address, request)
			machineLoop.Post(func() { done(state, err) })
		}()
	}
}

package daemon

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/daemon/loop"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/periodic"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const (
	purgeCheckInterval = time.Second
	resumeInterval     = 500 * time.Millisecond
	// maxResumeInterval bounds the backoff after failed rounds, each of which may read the whole log of a store.
	maxResumeInterval = 30 * time.Second
)

// mayHaveQuarantinedStore is true if the data directory cannot be listed.
func (p *Process) mayHaveQuarantinedStore() bool {
	names, err := datadir.ListQuarantineNames(p.Self.DataDirectory)
	return len(names) > 0 || err != nil
}

// reportPurge tells machine once no quarantined store is left. Another one appears only after the machine has stopped.
func (p *Process) reportPurge(machineLoop *loop.Loop, machine *node.Node) {
	for p.mayHaveQuarantinedStore() {
		if periodic.WaitForInterval(machineLoop.GetContext(), purgeCheckInterval) != nil {
			return
		}
	}
	machineLoop.Post(machine.ForgetQuarantinedStores)
}

// findQuarantinedStores returns the stores in the readable quarantine directories, the oldest first.
func (p *Process) findQuarantinedStores(names []string) (sources []offline.Source) {
	for _, name := range names {
		found, _ := offline.FindSources([]string{filepath.Join(p.Self.DataDirectory, name)}) // resumeShards reports it.
		sources = append(sources, found...)
	}
	return sources
}

// listResumerSources is findQuarantinedStores with an unreadable source for each directory in which no store is found.
func (p *Process) listResumerSources(names []string) (sources []offline.Source) {
	for _, name := range names {
		found, err := offline.FindSources([]string{filepath.Join(p.Self.DataDirectory, name)})
		if len(found) == 0 {
			found = []offline.Source{offline.MakeUnreadableSource(name, cmp.Or(err, fmt.Errorf("the directory holds no store: %w", wal.ErrCorrupt)))}
		}
		sources = append(sources, found...)
	}
	return sources
}

// resumeShards runs a reconcile.Resumer on the quarantined stores until it has finished, none is left, or the node stops.
func (p *Process) resumeShards(machineLoop *loop.Loop, machine *node.Node, quarantineNames []string) {
	sources := p.listResumerSources(quarantineNames)
	if len(sources) == 0 {
		return
	}
	var err error
	ctx := machineLoop.GetContext()
	resumer := p.newResumer(ctx, machineLoop, machine, sources)
	for interval, isFinished := resumeInterval, false; !isFinished && p.mayHaveQuarantinedStore(); {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		if !machine.IsServing() {
			continue
		}
		isFinished, err = resumer.RunRound(machine.GetTopology())
		if err == nil {
			interval = resumeInterval
		} else if ctx.Err() == nil {
			p.Logger.Warn("cannot offer the quarantined store for unavailable shards", "error", err)
			interval, resumer.Sources = min(2*interval, maxResumeInterval), p.listResumerSources(quarantineNames)
		}
	}
}

func (p *Process) newResumer(ctx context.Context, machineLoop *loop.Loop, machine *node.Node, sources []offline.Source) *reconcile.Resumer {
	type adminResult struct {
		response proto.Message
		err      error
	}
	return &reconcile.Resumer{
		Sources:        sources,
		ListAdmissions: func() ([]datadir.Admission, error) { return datadir.ListAdmissions(p.Self.DataDirectory) },
		CallNode: func(request *failoverpb.Request) failoverpb.Reply {
			reply, err := loop.Await(ctx, machineLoop, func(done func(failoverpb.Reply)) { machine.SubmitRecovery(request, done) })
			reply.Err = cmp.Or(err, reply.Err)
			return reply
		},
		SubmitOffer: func(offer *controlpb.ShardOffer) (*controlpb.ImportGrant, error) {
			result, err := loop.Await(ctx, machineLoop, func(done func(adminResult)) {
				machine.GetAgent().SubmitAdmin("", offer, func(response proto.Message, err error) { done(adminResult{response, err}) })
			})
			if grant, isGrant := result.response.(*controlpb.ImportGrant); isGrant {
				return grant, nil
			}
			return nil, cmp.Or(err, result.err, fmt.Errorf("the controller answered with %T", result.response))
		},
	}
}

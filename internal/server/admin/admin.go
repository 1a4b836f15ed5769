// Package admin implements the gRPC services that a storage node offers to operators: administration, failover,
// backup and verification. Their clients are in package cli and below internal/ops.
//
// A handler runs on a goroutine of the gRPC server, and uses the node only through its Thread.
package admin

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/node"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/server/hotspot"
)

// Thread runs functions on the node's thread. Call and Await fail once ctx ends or the node stops, and their
// argument may still run after that.
type Thread interface {
	// Post runs function later, unless the node stops first.
	Post(function func())
	// Call runs function and waits for it.
	Call(ctx context.Context, function func()) error
	// Await runs start and waits until it, or later work, calls done once.
	Await(ctx context.Context, start func(done func())) error
}

// awaitResult is Thread.Await for work with a result.
func awaitResult[T any](ctx context.Context, thread Thread, start func(done func(T))) (T, error) {
	var result, none T
	err := thread.Await(ctx, func(done func()) {
		start(func(value T) {
			result = value
			done()
		})
	})
	if err != nil {
		return none, err // The node's thread may still write result.
	}
	return result, nil
}

// Options are what a Service needs beside its node.
type Options struct {
	Self topology.Node
	// Peers dials the gRPC address of any storage node, with the credentials of Self.
	Peers rpc.Endpoints
	// Sampler observes the requests of the node.
	Sampler *hotspot.Sampler
	// ReadThreadTime is the function of that name, except in a simulation.
	ReadThreadTime func() time.Duration
}

// NewService returns the Admin service of machine, which runs on thread.
func NewService(thread Thread, machine *node.Node, options Options) *Service {
	s := &Service{thread: thread, node: machine, options: options}
	s.sizes = newShardSizeCache(s.estimateShardSizes)
	return s
}

// RegisterServices adds s, and the other services of its node, to server.
func (s *Service) RegisterServices(server grpc.ServiceRegistrar, logger *slog.Logger) {
	twinkvv1.RegisterAdminServer(server, s)
	failoverpb.RegisterRecoveryServer(server, &failoverService{thread: s.thread, node: s.node, logger: logger})
	auditor := &accessAuditor{thread: s.thread, node: s.node, logger: logger, reportedAt: map[shardAccess]time.Time{}}
	adminpb.RegisterBackupServer(server,
		&backupService{
			thread: s.thread, node: s.node, auditor: auditor, exports: semaphore.NewWeighted(maxExportCount),
			readThreadTime: s.options.ReadThreadTime,
		})
	adminpb.RegisterSalvageServer(server, &salvageService{admin: s})
	adminpb.RegisterVerifierServer(server, &verifyService{thread: s.thread, node: s.node})
}

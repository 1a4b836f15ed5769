package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// versionedMethods belong to the procedures in which the command decides what the cluster keeps. They include the first
// call with which each changes a node.
var versionedMethods = []string{
	failoverpb.Recovery_Execute_FullMethodName,
	adminpb.Backup_PauseExpiry_FullMethodName,
	adminpb.Backup_ImportKeys_FullMethodName,
	adminpb.Backup_ImportRequests_FullMethodName,
	adminpb.Salvage_ListDamagedShards_FullMethodName,
	adminpb.Salvage_StageSalvage_FullMethodName,
	adminpb.Salvage_ProposeSalvage_FullMethodName,
}

// AddVersionCheck returns a registrar whose versionedMethods refuse a binary that does not support the cluster version.
func (s *Service) AddVersionCheck(server grpc.ServiceRegistrar) grpc.ServiceRegistrar {
	return versionCheckingRegistrar{server: server, admin: s}
}

type versionCheckingRegistrar struct {
	server grpc.ServiceRegistrar
	admin  *Service
}

// RegisterService implements grpc.ServiceRegistrar.
func (r versionCheckingRegistrar) RegisterService(original *grpc.ServiceDesc, service any) {
	description := *original
	description.Methods = slices.Clone(original.Methods)
	for index, method := range original.Methods {
		if slices.Contains(versionedMethods, "/"+original.ServiceName+"/"+method.MethodName) {
			description.Methods[index].Handler = r.wrapHandler(method.Handler)
		}
	}
	r.server.RegisterService(&description, service)
}

func (r versionCheckingRegistrar) wrapHandler(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		if err := r.admin.checkCallerVersion(ctx); err != nil {
			return nil, err
		}
		return handler(service, ctx, decode, interceptor)
	}
}

func (s *Service) checkCallerVersion(ctx context.Context) error {
	callerVersion := rpc.GetCallerVersion(ctx)
	if callerVersion >= version.Latest {
		return nil
	}
	current, err := awaitResult(ctx, s.thread, func(done func(*topology.Topology)) { done(s.node.GetAgent().GetTopology()) })
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	if current != nil && current.ClusterVersion > callerVersion {
		// With any other code, a recovery command takes the node for absent.
		return status.Errorf(codes.PermissionDenied,
			"the command is of an earlier release than cluster version=%d; run it again with the binary of the nodes", current.ClusterVersion)
	}
	return nil
}

package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	adminpb.Backup_SubmitJob_FullMethodName,
	adminpb.Backup_RaiseTerm_FullMethodName,
	adminpb.Salvage_ListDamagedShards_FullMethodName,
	adminpb.Salvage_StageSalvage_FullMethodName,
	adminpb.Salvage_ProposeSalvage_FullMethodName,
}

// AddVersionCheck returns a registrar whose versionedMethods refuse a binary of an earlier release.
func (s *Service) AddVersionCheck(server grpc.ServiceRegistrar) grpc.ServiceRegistrar {
	return versionCheckingRegistrar{server}
}

type versionCheckingRegistrar struct{ server grpc.ServiceRegistrar }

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
		if err := checkCallerVersion(ctx); err != nil {
			return nil, err
		}
		return handler(service, ctx, decode, interceptor)
	}
}

// checkCallerVersion refuses a binary of an earlier release.
func checkCallerVersion(ctx context.Context) error {
	if rpc.GetCallerVersion(ctx) >= version.Latest {
		return nil
	}
	// With any other code, a recovery command takes the node for absent.
	return status.Errorf(codes.PermissionDenied,
		"the command is of an earlier release than cluster version=%d; run it again with the binary of the nodes", version.Latest)
}

package server

import (
	"context"
	"log/slog"
	"net/http"
	"strings"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/net/access"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// rolesByMethod lists the gRPC methods that need less than the operator role.
var rolesByMethod = map[string]security.Role{
	twinkvv1.KV_Get_FullMethodName:            security.RoleRead,
	twinkvv1.KV_Scan_FullMethodName:           security.RoleRead,
	twinkvv1.KV_ReadFeed_FullMethodName:       security.RoleRead,
	twinkvv1.KV_CreateSnapshot_FullMethodName: security.RoleRead,
	twinkvv1.KV_GetShardMap_FullMethodName:    security.RoleRead,
	twinkvv1.KV_Batch_FullMethodName:          security.RoleRead, // guardedClient checks each operation.
	twinkvv1.KV_Put_FullMethodName:            security.RoleWrite,
	twinkvv1.KV_Delete_FullMethodName:         security.RoleWrite,
	twinkvv1.KV_Commit_FullMethodName:         security.RoleWrite,
	twinkvv1.Admin_GetStatus_FullMethodName:   security.RoleMonitor,
	twinkvv1.Admin_GetHistory_FullMethodName:  security.RoleRead,    // Its events can name any key; see authorizeCall.
	twinkvv1.Admin_GetUsage_FullMethodName:    security.RoleMonitor, // The handler omits the keys that the caller may not read.
	twinkvv1.Admin_ListShards_FullMethodName:  security.RoleMonitor,

	adminpb.Backup_HoldHistory_FullMethodName:          security.RoleRead, // An export needs it. The handler bounds the snapshot's age.
	adminpb.Backup_ListInstalledRewinds_FullMethodName: security.RoleRead, // An export needs it.
	adminpb.Backup_ReadLossMarker_FullMethodName:       security.RoleRead, // An import needs it.

	grpc_health_v1.Health_Check_FullMethodName: security.RoleMonitor,
	grpc_health_v1.Health_List_FullMethodName:  security.RoleMonitor,
	grpc_health_v1.Health_Watch_FullMethodName: security.RoleMonitor,

	grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName:      security.RoleMonitor,
	grpc_reflection_v1alpha.ServerReflection_ServerReflectionInfo_FullMethodName: security.RoleMonitor,
}

func getMethodRole(fullMethodName string) security.Role {
	if role, isListed := rolesByMethod[fullMethodName]; isListed {
		return role
	}
	return security.RoleOperator
}

// authorizeCall also records each call that needs the operator role, and each hold of a snapshot for an export.
func authorizeCall(guard *access.Guard, fullMethodName string) error {
	if guard == nil {
		return nil
	}
	role, operation := getMethodRole(fullMethodName), getMethodOperation(fullMethodName)
	if err := guard.CheckRole(operation, role); err != nil {
		return err
	}
	if fullMethodName == twinkvv1.Admin_GetHistory_FullMethodName {
		return guard.CheckPrefix(operation, nil)
	}
	if role == security.RoleOperator || fullMethodName == adminpb.Backup_HoldHistory_FullMethodName {
		guard.RecordCall(operation, access.Counts{RequestCount: 1})
	}
	return nil
}

// getMethodOperation returns a name for the access log. The caller chooses fullMethodName, which may thus be any text.
func getMethodOperation(fullMethodName string) string {
	service, method, _ := strings.Cut(strings.TrimPrefix(fullMethodName, "/"), "/")
	switch descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service + "." + method)); {
	case descriptor == nil:
		return "unknown"
	case fullMethodName == adminpb.Backup_CopyShard_FullMethodName:
		return "backup"
	default:
		return string(descriptor.FullName())
	}
}

// classifyRequest returns the role that request needs, and its name in the access log. The path itself can hold a key.
func classifyRequest(request *http.Request) (required security.Role, operation string) {
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	switch path := request.URL.Path; {
	case strings.HasPrefix(path, "/debug/"):
		return security.RoleOperator, "/debug/"
	case strings.HasPrefix(path, keyPathPrefix) && isRead:
		return security.RoleRead, access.OperationGet
	case strings.HasPrefix(path, keyPathPrefix) || path == "/v1/txn":
		return security.RoleWrite, access.OperationWrite
	case path == scanPath:
		return security.RoleRead, access.OperationScan
	case path == feedPath:
		return security.RoleRead, access.OperationFeed
	case path == snapshotPath || path == "/v1/batch": // guardedClient checks each operation of a batch.
		return security.RoleRead, path
	case isRead && (path == "/v1/status" || !strings.HasPrefix(path, "/v1/")):
		return security.RoleMonitor, "/"
	case isRead:
		return security.RoleRead, "unknown"
	default:
		return security.RoleOperator, "unknown"
	}
}

func makeForbidden(err error) *client.Error { return newRefusal(client.CodeForbidden, "%v", err) }

// authorizeRequests passes each permitted request on with its access.Guard.
func authorizeRequests(log *access.Log, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		guard := log.NewGuard(security.GetHTTPCaller(request.TLS), request.RemoteAddr)
		if guard == nil {
			next.ServeHTTP(writer, request)
			return
		}
		role, operation := classifyRequest(request)
		if err := guard.CheckRole(operation, role); err != nil {
			writeError(writer, makeForbidden(err))
			return
		}
		if role == security.RoleOperator {
			guard.RecordCall(operation, access.Counts{RequestCount: 1})
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), access.ContextKey{}, guard)))
	})
}

// newAccessLog returns a log that also has the connections which credentials refuse.
func newAccessLog(logger *slog.Logger, credentials *security.Credentials) *access.Log {
	log := access.NewLog(logger, credentials)
	credentials.SetRefusalObserver(log.RecordRefusal)
	return log
}

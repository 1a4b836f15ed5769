package server

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1alpha"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// Each listener logs up to refusalLogBurst refusals at once, and refusalLogRate a second from then on.
const (
	refusalLogRate  = 1
	refusalLogBurst = 100
)

// rolesByMethod lists the gRPC methods that need less than the operator role.
var rolesByMethod = map[string]security.Role{
	twinkvv1.KV_Get_FullMethodName:            security.RoleRead,
	twinkvv1.KV_Scan_FullMethodName:           security.RoleRead,
	twinkvv1.KV_CreateSnapshot_FullMethodName: security.RoleRead,
	twinkvv1.KV_GetShardMap_FullMethodName:    security.RoleRead,
	twinkvv1.KV_Batch_FullMethodName:          security.RoleRead, // The handler applies getBatchRole.
	twinkvv1.KV_Put_FullMethodName:            security.RoleWrite,
	twinkvv1.KV_Delete_FullMethodName:         security.RoleWrite,
	twinkvv1.KV_Commit_FullMethodName:         security.RoleWrite,
	twinkvv1.Admin_GetStatus_FullMethodName:   security.RoleRead,
	twinkvv1.Admin_GetHistory_FullMethodName:  security.RoleRead,
	twinkvv1.Admin_GetUsage_FullMethodName:    security.RoleRead, // It returns keys, so it needs the role of Scan.
	twinkvv1.Admin_ListShards_FullMethodName:  security.RoleRead,

	adminpb.Backup_HoldHistory_FullMethodName:          security.RoleRead, // An export needs it. The handler bounds the snapshot's age.
	adminpb.Backup_ListInstalledRewinds_FullMethodName: security.RoleRead, // An export needs it.
	adminpb.Backup_ReadLossMarker_FullMethodName:       security.RoleRead, // An import needs it.

	grpc_health_v1.Health_Check_FullMethodName: security.RoleRead,
	grpc_health_v1.Health_List_FullMethodName:  security.RoleRead,
	grpc_health_v1.Health_Watch_FullMethodName: security.RoleRead,

	grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName:      security.RoleRead,
	grpc_reflection_v1alpha.ServerReflection_ServerReflectionInfo_FullMethodName: security.RoleRead,
}

func getMethodRole(fullMethodName string) security.Role {
	if role, isListed := rolesByMethod[fullMethodName]; isListed {
		return role
	}
	return security.RoleOperator
}

func getRequestRole(request *http.Request) security.Role {
	switch path := request.URL.Path; {
	case strings.HasPrefix(path, "/debug/"):
		return security.RoleOperator
	case request.Method == http.MethodGet || request.Method == http.MethodHead || path == snapshotPath:
		return security.RoleRead
	case path == "/v1/batch":
		return security.RoleRead // The handler applies getBatchRole.
	case path == "/v1/txn" || strings.HasPrefix(path, keyPathPrefix):
		return security.RoleWrite
	default:
		return security.RoleOperator
	}
}

func getBatchRole(operations []client.Operation) security.Role {
	if slices.ContainsFunc(operations, func(operation client.Operation) bool { return operation.Transaction != nil }) {
		return security.RoleWrite
	}
	return security.RoleRead
}

func checkRole(caller security.Caller, required security.Role) *client.Error {
	if err := caller.CheckRole(required); err != nil {
		return newRefusal(client.CodeForbidden, "%v", err)
	}
	return nil
}

// refusalLog reports requests with a wrong role, at a bounded rate.
type refusalLog struct {
	logger  *slog.Logger
	limiter *rate.Limiter
}

func newRefusalLog(logger *slog.Logger) *refusalLog {
	return &refusalLog{logger: logger, limiter: rate.NewLimiter(refusalLogRate, refusalLogBurst)}
}

func (l *refusalLog) recordRefusal(method, remoteAddress string, refusal *client.Error) {
	if l.limiter.Allow() {
		l.logger.Warn("refused a request", "method", fmt.Sprintf("%.128s", method), "remote_address", remoteAddress, "reason", refusal.Message)
	}
}

func (l *refusalLog) recordStreamRefusal(remoteAddress net.Addr, reason error) {
	l.recordRefusal("stream write", remoteAddress.String(), newRefusal(client.CodeForbidden, "%v", reason))
}

func authorizeRequests(refusals *refusalLog, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if refusal := checkRole(security.GetHTTPCaller(request.TLS), getRequestRole(request)); refusal != nil {
			refusals.recordRefusal(request.Method, request.RemoteAddr, refusal) // The path can hold a key.
			writeError(writer, refusal)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

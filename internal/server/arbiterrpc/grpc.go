// Package arbiterrpc carries the requests of package arbiter over gRPC.
package arbiterrpc

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/arbiter"
	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/net/access"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
)

// The operations in the access log.
const (
	operationRecord = "arbiter.record"
	operationQuery  = "arbiter.query"
	operationFence  = "arbiter.fence"
)

// Service serves an Arbiter over gRPC.
type Service struct {
	arbiterpb.UnimplementedArbiterServer
	mutex       sync.Mutex
	arbiter     *arbiter.Arbiter
	credentials *security.Credentials
	accessLog   *access.Log
}

// NewService takes ownership of arbiter, and passes its revoked names to credentials, which may be nil.
func NewService(arbiter *arbiter.Arbiter, credentials *security.Credentials, accessLog *access.Log) *Service {
	credentials.RevokeNames(arbiter.ListRevokedNames())
	return &Service{arbiter: arbiter, credentials: credentials, accessLog: accessLog}
}

// Execute lets an operator fence or query, and a controller record.
func (s *Service) Execute(ctx context.Context, request *arbiterpb.Request) (*arbiterpb.State, error) {
	role, operation := security.RoleNode, operationRecord
	if request.IsQuery {
		role, operation = security.RoleOperator, operationQuery
	} else if request.Fence {
		role, operation = security.RoleOperator, operationFence
	}
	var remoteAddress string
	if remote, isKnown := peer.FromContext(ctx); isKnown {
		remoteAddress = remote.Addr.String()
	}
	guard := s.accessLog.NewGuard(security.GetGRPCCaller(ctx), remoteAddress)
	s.mutex.Lock() // The request that has the mutex may revoke the caller's name.
	defer s.mutex.Unlock()
	if err := guard.CheckRole(operation, role); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	if role == security.RoleOperator {
		guard.RecordCall(operation, access.Counts{RequestCount: 1})
	}
	state, err := s.arbiter.ExecuteRequest(request)
	s.credentials.RevokeNames(s.arbiter.ListRevokedNames())
	if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return state, nil
}

// HasCluster reports whether a cluster has used the arbiter.
func (s *Service) HasCluster() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.arbiter.HasCluster()
}

// SendRequest calls the arbiter at address with the credentials of endpoints. Each call has its own connection, so no
// reconnection backoff and no half-open connection delays it.
func SendRequest(
	ctx context.Context, endpoints rpc.Endpoints, address string, request *arbiterpb.Request, options ...grpc.CallOption,
) (*arbiterpb.State, error) {
	endpoints.Addresses, endpoints.ServerRole = []string{address}, security.RoleArbiter
	if err := endpoints.Validate(); err != nil {
		return nil, err
	}
	connection, err := endpoints.Dial(address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, timing.ArbiterCallTimeout)
	defer cancel()
	state, err := arbiterpb.NewArbiterClient(connection).Execute(ctx, request, options...)
	if err != nil {
		return nil, errors.New(status.Convert(err).Message())
	}
	return state, nil
}

// FetchCertificateName returns the name in the certificate of the arbiter at address. endpoints must have TLS.
func FetchCertificateName(ctx context.Context, endpoints rpc.Endpoints, address string) (string, error) {
	var remote peer.Peer
	_, err := SendRequest(ctx, endpoints, address, &arbiterpb.Request{IsQuery: true}, grpc.Peer(&remote))
	if info, isAuthenticated := remote.AuthInfo.(grpccredentials.TLSInfo); isAuthenticated { // The arbiter may have refused the query.
		identity, err := security.ParseIdentity(info.State.PeerCertificates[0])
		return identity.Name, err
	}
	return "", cmp.Or(err, errors.New("the connection has no TLS"))
}

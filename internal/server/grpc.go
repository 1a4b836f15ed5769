package server

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
)

const (
	// maxMessageSize leaves room for the protobuf framing of a request of client.MaxRequestSize.
	maxMessageSize     = client.MaxRequestSize + 256<<10
	maxHeaderSize      = 32 << 10
	healthPollInterval = 250 * time.Millisecond
	keepaliveInterval  = 30 * time.Second
	// callWorkerCount goroutines keep their stacks between calls. Each further concurrent call starts a goroutine.
	callWorkerCount = 512
)

// The library's own pool has no size between 32 KiB and 1 MiB, so an unread response would take up to 32 times its charge.
func init() {
	sizes := []int{256, 1 << 10}
	for size := 2 << 10; size <= maxMessageSize; size += size / 4 {
		sizes = append(sizes, size)
	}
	experimental.SetDefaultBufferPool(mem.NewTieredBufferPool(append(sizes, 16<<10, 32<<10)...))
}

func (f *frontend) newGRPCServer() *grpc.Server {
	meter := &callMeter{isDrained: f.isDrained, accessLog: f.accessLog}
	server := grpc.NewServer(
		grpc.Creds(meteredCredentials{cmp.Or(f.credentials.GetGRPCCredentials(), insecure.NewCredentials()), f.memory, &f.drainer}),
		grpc.ReadBufferSize(0), // See meteredConnection.reader.
		grpc.MaxRecvMsgSize(maxMessageSize),
		grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.MaxConcurrentStreams(f.maxStreamCount),
		// Fixed windows save the ping with which the library estimates the bandwidth after a request.
		grpc.StaticStreamWindowSize(maxMessageSize),
		grpc.StaticConnWindowSize(maxMessageSize),
		grpc.NumStreamWorkers(callWorkerCount),
		grpc.ConnectionTimeout(transferTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: transferTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.InTapHandle(meter.admitCall),
		grpc.UnaryInterceptor(meterUnaryCall),
		grpc.StreamInterceptor(meterStreamCall),
	)
	grpc_health_v1.RegisterHealthServer(server, &healthService{Server: health.NewServer(), backend: f.status})
	reflection.Register(server)
	return server
}

// convertCallError sends a client.Error as a status with details, and as trailers.
func convertCallError(ctx context.Context, err error) error {
	failure, found := errors.AsType[*client.Error](err)
	if !found {
		return err
	}
	trailers := metadata.Pairs(
		"twinkv-code", string(failure.Code), "twinkv-outcome", string(failure.Outcome), "twinkv-request-id-bin", string(failure.RequestID))
	if failure.RecoveryToken != 0 {
		trailers.Set("twinkv-recovery-token", strconv.FormatUint(failure.RecoveryToken, 10))
	}
	_ = grpc.SetTrailer(ctx, trailers) // It fails only if the caller has gone.
	return convertToStatus(failure)
}

func convertToStatus(failure *client.Error) error {
	detailed, err := status.New(statusesByCode[failure.Code].grpc, failure.Error()).WithDetails(encodeError(failure))
	if err != nil {
		return err
	}
	return detailed.Err()
}

// healthService reports IsReady for the whole server and for the KV service. It polls only while
// a caller watches, so an idle node does no work for it.
type healthService struct {
	*health.Server
	backend statusSource
}

func (h *healthService) updateStatus() {
	current := grpc_health_v1.HealthCheckResponse_NOT_SERVING
	if h.backend.IsReady() {
		current = grpc_health_v1.HealthCheckResponse_SERVING
	}
	h.SetServingStatus("", current)
	h.SetServingStatus(twinkvv1.KV_ServiceDesc.ServiceName, current)
}

func (h *healthService) Check(ctx context.Context, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	h.updateStatus()
	return h.Server.Check(ctx, request)
}

func (h *healthService) List(ctx context.Context, request *grpc_health_v1.HealthListRequest) (*grpc_health_v1.HealthListResponse, error) {
	h.updateStatus()
	return h.Server.List(ctx, request)
}

func (h *healthService) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	h.updateStatus()
	go func() {
		for {
			select {
			case <-stream.Context().Done():
				return
			case <-time.After(healthPollInterval):
				h.updateStatus()
			}
		}
	}()
	return h.Server.Watch(request, stream)
}

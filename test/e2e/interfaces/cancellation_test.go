package interfaces_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	_ "google.golang.org/grpc/reflection" // Registers its services for listMethods.
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	_ "github.com/puvela/twinkv/internal/failover/failoverpb" // Registers its service for listMethods.
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/test/e2e"
)

// resourceUsage is what the calls of a node can retain.
type resourceUsage struct {
	heapSize, handlerCount int
	// viewCount counts the open views of the storage engine, through which a call retains files.
	viewCount int
}

func fetchProfile(t require.TestingT, node devcluster.Process, query string) string {
	response, err := http.Get("http://" + node.HTTPAddress + "/debug/pprof/" + query)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(text)
}

// measureUsage needs a node that profiles every allocation.
func measureUsage(t require.TestingT, node devcluster.Process) (usage resourceUsage) {
	heap := fetchProfile(t, node, "heap?gc=1&debug=1")
	for record := range strings.SplitSeq(heap[strings.IndexByte(heap, '\n')+1:], "\n\n") {
		var objectCount, size int
		if _, err := fmt.Sscanf(record, "%d: %d [", &objectCount, &size); err != nil {
			continue // The runtime's statistics follow the records.
		}
		usage.heapSize += size
		if lines := strings.SplitN(record, "\n", 3); len(lines) > 1 && strings.Contains(lines[1], "engine.(*database).OpenView") {
			usage.viewCount += objectCount
		}
	}
	usage.handlerCount = strings.Count(fetchProfile(t, node, "goroutine?debug=2"), "grpc.(*Server).handleStream(")
	return usage
}

// listMethods returns the full name of every method that the server of connection has.
func listMethods(t *testing.T, connection *grpc.ClientConn) (names []string) {
	stream, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.NoError(t, stream.CloseSend())
	for _, service := range response.GetListServicesResponse().Service {
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service.Name))
		require.NoError(t, err, service.Name)
		methods := descriptor.(protoreflect.ServiceDescriptor).Methods()
		for index := range methods.Len() {
			names = append(names, fmt.Sprintf("/%s/%s", service.Name, methods.Get(index).Name()))
		}
	}
	return names
}

// prepareLargeReads stores several MiB. It returns a request for each method whose response is that large, or has no end.
func prepareLargeReads(t *testing.T, f *e2e.Fixture) map[string]proto.Message {
	store := f.ConnectClient()
	for index := range 8 {
		_, err := store.Put(f.Context, fmt.Append(nil, index), makeRandomValue(client.MaxValueSize))
		require.NoError(t, err)
	}
	created, err := retry.CreateSnapshot(f.Context, store, time.Minute)
	require.NoError(t, err)
	snapshot, err := base.ParseSnapshot(created.String())
	require.NoError(t, err)
	get, copyRequest := &twinkvv1.GetRequest{Key: []byte("0")}, &adminpb.CopyShardRequest{
		Target:   &adminpb.ShardTarget{ClusterId: uint64(snapshot.Cluster), Generation: uint32(snapshot.Generation)},
		Snapshot: snapshot.String(), KeepsExpiry: true, Unthrottled: true,
	}
	return map[string]proto.Message{
		twinkvv1.KV_Get_FullMethodName:             get,
		twinkvv1.KV_Batch_FullMethodName:           &twinkvv1.BatchRequest{Operations: slices.Repeat([]*twinkvv1.Operation{{Kind: &twinkvv1.Operation_Get{Get: get}}}, 2)},
		twinkvv1.KV_Scan_FullMethodName:            &twinkvv1.ScanRequest{Snapshot: snapshot.String()},
		adminpb.Backup_CopyShard_FullMethodName:    copyRequest,
		grpc_health_v1.Health_Watch_FullMethodName: &grpc_health_v1.HealthCheckRequest{},
	}
}

func TestStalledAndCanceledCallsReleaseMemoryAndFiles(t *testing.T) {
	const callCount, maxHeapGrowth = 8, 8 << 20
	t.Parallel()
	// With whole stacks, a profile has so many records that its response can exceed the write timeout of the HTTP server.
	environment := []string{"GODEBUG=memprofilerate=1,profstackdepth=4"}
	f := e2e.Start(t, devcluster.Options{NodeCount: 4, ControllersPerSite: 1, ShardCount: 1, Environment: environment})
	node, largeReads := f.FindServer("east-1"), prepareLargeReads(t, f)
	connection, err := rpc.Endpoints{DialOptions: []grpc.DialOption{grpc.WithStaticStreamWindowSize(64 << 10)}}.Dial(node.GRPCAddress)
	require.NoError(t, err)
	defer connection.Close()
	methods := listMethods(t, connection)
	require.Greater(t, len(methods), 40)
	malformed := &emptypb.Empty{} // No method can decode it, so none changes the cluster.
	malformed.ProtoReflect().SetUnknown(bytes.Repeat([]byte{0xff}, 1<<20))

	stallAndCancelCalls := func() {
		for _, method := range methods {
			ctx, cancel := context.WithCancel(f.Context)
			startCall := func(request proto.Message) grpc.ClientStream {
				call, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
				require.NoError(t, err)
				if request != nil {
					require.NoError(t, call.SendMsg(request), method)
				}
				return call
			}
			for range callCount {
				startCall(nil)
				startCall(malformed)
				if request := largeReads[method]; request != nil {
					call := startCall(request)
					require.NoError(t, call.CloseSend())
					header, err := call.Header()
					require.NoError(t, err)
					if header == nil {
						require.NoError(t, call.RecvMsg(&emptypb.Empty{}), method)
					}
				}
			}
			// The server reads the frames of a connection in order.
			_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
			require.NoError(t, err)
			if method == adminpb.Backup_CopyShard_FullMethodName {
				stalled := measureUsage(t, node)
				require.GreaterOrEqual(t, min(stalled.viewCount, stalled.handlerCount), callCount)
			}
			cancel()
		}
	}
	waitForRelease := func(maxHeapSize int) (usage resourceUsage) {
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			usage = measureUsage(attempt, node)
			assert.Zero(attempt, usage.handlerCount)
			assert.Zero(attempt, usage.viewCount)
			assert.Less(attempt, usage.heapSize, maxHeapSize)
		}, time.Minute, 100*time.Millisecond)
		return usage
	}
	f.RunCommand("verify") // Afterwards every replica has applied the writes.
	baseline := waitForRelease(1 << 30)
	stallAndCancelCalls()
	waitForRelease(baseline.heapSize + maxHeapGrowth)
}

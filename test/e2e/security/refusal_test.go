package security

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	_ "github.com/puvela/twinkv/internal/cli" // Registers the descriptors of every service.
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/net/dial"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/internal/ops/ca"
	"github.com/puvela/twinkv/test/e2e"
)

// The certificates that each kind of endpoint must accept. It must refuse all others.
var (
	monitors  = []string{"monitor", "read", "write", "operator", "node"}
	readers   = []string{"read", "write", "operator", "node"}
	writers   = []string{"write", "operator", "node"}
	operators = []string{"operator"}
	peers     = []string{"node"}
)

// callersByMethod lists the gRPC methods that are not for operators only.
var callersByMethod = map[string][]string{
	"Get": readers, "Scan": readers, "Batch": readers, "GetShardMap": readers, "Put": writers, "Delete": writers, "Commit": writers,
	"CreateSnapshot": readers, "GetUsage": monitors, "HoldHistory": readers, "ListInstalledRewinds": readers, "ReadLossMarker": readers,
	"GetStatus": monitors, "GetHistory": readers, "ListShards": monitors, "ReadFeed": readers,
	"Check": monitors, "List": monitors, "Watch": monitors, "ServerReflectionInfo": monitors,
}

type endpoint struct {
	name    string
	callers []string
	// call returns nil if the server authorized the request, whatever its result.
	call func(ctx context.Context, source security.ConfigSource) error
}

func TestEveryEndpointChecksTheCertificate(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{TLS: true, ControllersPerSite: 1})
	file := f.LoadConfig()
	sources := createCallers(t, file)
	f.RunCommand("cert", "revoke", "test-revoked-operator")
	f.RunCommand("cert", "revoke", "test-revoked-node")
	time.Sleep(reloadDelay)
	node, controller := file.FindNode("east-1"), file.FindNode("east-controller-1")
	endpoints := slices.Concat(
		listGRPCEndpoints(t, node, sources["operator"]), listHTTPEndpoints(node, controller), listStreamEndpoints(node),
		[]endpoint{makePeerEndpoint(node), makePeerEndpoint(controller)})
	for _, target := range endpoints {
		t.Run(target.name, func(t *testing.T) {
			t.Parallel()
			for caller, source := range sources {
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				err := target.call(ctx, source)
				require.NoError(t, ctx.Err(), "caller=%s got no answer", caller)
				cancel()
				require.Equal(t, slices.Contains(target.callers, caller), err == nil, "caller=%s error=%v", caller, err)
			}
		})
	}
}

// createCallers returns TLS configurations that all trust the cluster, and that always send their certificate.
func createCallers(t *testing.T, file *config.Cluster) map[string]security.ConfigSource {
	directory, foreignDirectory, siblingDirectory := file.Security.CertificateDirectory, t.TempDir(), t.TempDir()
	own, err := ca.OpenAuthority(directory)
	require.NoError(t, err)
	foreign, err := ca.CreateAuthority(foreignDirectory, file.Name)
	require.NoError(t, err)
	// The sibling's authority is trusted, as a shared corporate one would be, but it names another cluster.
	sibling, err := ca.CreateAuthority(siblingDirectory, "sibling")
	require.NoError(t, err)
	trustAuthority(t, directory, siblingDirectory)
	operator, err := security.LoadClient(security.LocateFiles(directory, config.DefaultIdentity))
	require.NoError(t, err)
	sources := map[string]security.ConfigSource{"plaintext": nil}
	addCaller := func(name string, certificate *tls.Certificate) {
		sources[name] = func() *tls.Config {
			tlsConfig := operator.GetConfigSource()()
			tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }
			return tlsConfig
		}
	}
	issueCaller := func(authority *ca.Authority, directory, name string, role security.Role, lifetime time.Duration) {
		require.NoError(t, authority.IssueCertificate("test-"+name, role, nil, time.Now().Add(lifetime)))
		files := security.LocateFiles(directory, "test-"+name)
		certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
		require.NoError(t, err)
		addCaller(name, &certificate)
	}
	addCaller("missing", &tls.Certificate{})
	for _, role := range append(slices.Clone(monitors), "unknown-role") {
		issueCaller(own, directory, role, security.Role(role), time.Hour)
	}
	for _, role := range []security.Role{security.RoleOperator, security.RoleNode} {
		issueCaller(own, directory, "revoked-"+string(role), role, time.Hour)
		issueCaller(own, directory, "expired-"+string(role), role, -time.Minute)
		issueCaller(foreign, foreignDirectory, "foreign-"+string(role), role, time.Hour)
		issueCaller(sibling, siblingDirectory, "sibling-"+string(role), role, time.Hour)
	}
	return sources
}

func trustAuthority(t *testing.T, directory, otherDirectory string) {
	other, err := os.ReadFile(filepath.Join(otherDirectory, "ca.crt"))
	require.NoError(t, err)
	trusted, err := os.OpenFile(filepath.Join(directory, "ca.crt"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	_, err = trusted.Write(other)
	require.NoError(t, errors.Join(err, trusted.Close()))
	time.Sleep(time.Second) // The servers read their files at most once a second.
}

// listGRPCEndpoints asks the server for its services, so that a new method cannot escape the test.
func listGRPCEndpoints(t *testing.T, node *config.Node, operator security.ConfigSource) []endpoint {
	connection, err := rpc.Endpoints{TLS: operator}.Dial(node.Addresses.GRPC)
	require.NoError(t, err)
	defer connection.Close()
	reflection, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	require.NoError(t, reflection.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}))
	response, err := reflection.Recv()
	require.NoError(t, err)
	withConnection := func(call func(context.Context, *grpc.ClientConn) error) func(context.Context, security.ConfigSource) error {
		return func(ctx context.Context, source security.ConfigSource) error {
			connection, err := rpc.Endpoints{TLS: source}.Dial(node.Addresses.GRPC)
			if err != nil {
				return err
			}
			defer connection.Close()
			return call(ctx, connection)
		}
	}
	endpoints := []endpoint{{"grpc Batch with a put", writers, withConnection(func(ctx context.Context, connection *grpc.ClientConn) error {
		put := &twinkvv1.Operation{Kind: &twinkvv1.Operation_Put{Put: &twinkvv1.PutRequest{Key: []byte("key")}}}
		_, err := twinkvv1.NewKVClient(connection).Batch(ctx, &twinkvv1.BatchRequest{Operations: []*twinkvv1.Operation{put}})
		return err
	})}}
	for _, service := range response.GetListServicesResponse().GetService() {
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service.GetName()))
		require.NoError(t, err)
		methods := descriptor.(protoreflect.ServiceDescriptor).Methods()
		for i := range methods.Len() {
			name := string(methods.Get(i).Name())
			callers, isListed := callersByMethod[name]
			if !isListed {
				callers = operators
			}
			method := "/" + service.GetName() + "/" + name
			endpoints = append(endpoints, endpoint{"grpc " + method, callers, withConnection(func(ctx context.Context, connection *grpc.ClientConn) error {
				return callWithUndecodableRequest(ctx, connection, method)
			})})
		}
	}
	require.Greater(t, len(endpoints), len(callersByMethod))
	return endpoints
}

// callWithUndecodableRequest gets past authorization, if the caller may, without running the method.
func callWithUndecodableRequest(ctx context.Context, connection *grpc.ClientConn, method string) error {
	request := &emptypb.Empty{}
	request.ProtoReflect().SetUnknown([]byte{0xff})
	err := connection.Invoke(ctx, method, request, &emptypb.Empty{})
	if status.Code(err) == codes.Internal && strings.Contains(err.Error(), "unmarshal") {
		return nil
	}
	return fmt.Errorf("expected a decoding error: %w", err)
}

func listHTTPEndpoints(node, controller *config.Node) []endpoint {
	var endpoints []endpoint
	addEndpoint := func(target *config.Node, method, path, body string, callers []string) {
		endpoints = append(endpoints, endpoint{fmt.Sprint(target.Name, " ", method, " ", path, " ", body), callers,
			func(ctx context.Context, source security.ConfigSource) error {
				return callHTTP(ctx, source, method, target.Addresses.HTTP+path, body)
			}})
	}
	for _, target := range []*config.Node{node, controller} {
		for _, path := range []string{"/metrics", "/healthz", "/readyz"} {
			addEndpoint(target, http.MethodGet, path, "", monitors)
		}
		for _, path := range []string{"/debug/pprof/", "/debug/pprof/heap", "/%64ebug/pprof/heap", "/v1/../debug/pprof/heap"} {
			addEndpoint(target, http.MethodGet, path, "", operators)
		}
	}
	for _, path := range []string{"/", "/dashboard/main.js", "/dashboard/shards", "/dashboard/usage", "/v1/status"} {
		addEndpoint(node, http.MethodGet, path, "", monitors)
	}
	for _, path := range []string{"/v1/kv/absent", "/v1/scan?prefix=a", "/x/../v1/scan?prefix=a"} {
		addEndpoint(node, http.MethodGet, path, "", readers)
	}
	addEndpoint(node, http.MethodPut, "/v1/kv/key", "value", writers)
	addEndpoint(node, http.MethodDelete, "/v1/kv/key", "", writers)
	addEndpoint(node, http.MethodPost, "/v1/txn", `{"writes":[{"key":"key","value":"v"}]}`, writers)
	addEndpoint(node, http.MethodPost, "/v1/batch", `{"operations":[{"get":{"key":"key"}}]}`, readers)
	addEndpoint(node, http.MethodPost, "/v1/batch", `{"operations":[{"put":{"key":"key","value":"v"}}]}`, writers)
	return endpoints
}

func callHTTP(ctx context.Context, source security.ConfigSource, method, location, body string) error {
	roundTripper, scheme := &http.Transport{DisableKeepAlives: true}, "http://"
	if source != nil {
		roundTripper.TLSClientConfig, scheme = source(), "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+location, strings.NewReader(body))
	if err != nil {
		return err
	}
	response, err := (&http.Client{Transport: roundTripper}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK && !strings.Contains(string(content), `"not_found"`) {
		return fmt.Errorf("status=%d body=%s", response.StatusCode, content)
	}
	return err
}

func listStreamEndpoints(node *config.Node) []endpoint {
	connect := func(ctx context.Context, source security.ConfigSource) error {
		conn, err := dial.OpenStream(ctx, nil, node.Node, source)
		if err != nil {
			return err
		}
		return conn.Close()
	}
	withClient := func(call func(context.Context, *client.Client) error) func(context.Context, security.ConfigSource) error {
		return func(ctx context.Context, source security.ConfigSource) error {
			if err := connect(ctx, source); err != nil {
				return err
			}
			connected, err := client.Connect(ctx, client.Options{Endpoints: []string{node.Addresses.GRPC}, GetTLSConfig: source})
			if err != nil {
				return err
			}
			defer connected.Close()
			return call(ctx, connected)
		}
	}
	return []endpoint{
		{"stream scan", readers, withClient(func(ctx context.Context, connected *client.Client) error {
			_, err := connected.Scan(ctx, client.ScanOptions{Prefix: []byte("{a}")})
			return err
		})},
		{"stream put", writers, withClient(func(ctx context.Context, connected *client.Client) error {
			_, err := connected.Put(ctx, []byte("key"), make([]byte, 100_000))
			return err
		})},
	}
}

func makePeerEndpoint(target *config.Node) endpoint {
	return endpoint{target.Name + " peer", peers, func(ctx context.Context, source security.ConfigSource) error {
		conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", target.Addresses.Peer)
		if err != nil {
			return err
		}
		defer conn.Close()
		preface := dial.Preface{HandshakeRevision: dial.PeerHandshakeRevision, IsEncrypted: source != nil, From: 999, To: target.ID, ClusterName: devcluster.ClusterName}
		if _, err := conn.Write(preface.Encode()); err != nil {
			return err
		}
		if source != nil {
			conn = tls.Client(conn, source.MakeConfig(target.Addresses.Peer))
		}
		var refusalSize [1]byte
		if _, err := io.ReadFull(conn, refusalSize[:]); err != nil || refusalSize[0] == 0 {
			return err
		}
		return dial.ErrRefused
	}}
}

package security

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
	"github.com/puvela/twinkv/test/e2e"
)

// The keys share a shard, and sort on both sides of ownPrefix. No request has secretText, and no response may have it.
const (
	ownPrefix     = "{t}m/"
	ownKey        = ownPrefix + "key"
	foreignPrefix = "{t}z/"
	foreignKey    = foreignPrefix + "known"
	secretText    = "secret"
)

type privilegeFixture struct {
	*e2e.Fixture
	file *config.Cluster
	node *config.Node
}

func startPrivilegeFixture(t *testing.T) *privilegeFixture {
	t.Parallel()
	f := &privilegeFixture{Fixture: e2e.Start(t, devcluster.Options{TLS: true, ControllersPerSite: 1})}
	f.file = f.LoadConfig()
	f.node = f.file.FindNode("east-1")
	f.RunWithClusterFile("cert", "issue", "limited", "--role=write", "--prefix", ownPrefix, "--prefix=other/")
	f.RunWithClusterFile("cert", "rotate", "limited")
	f.RunWithClusterFile("cert", "issue", "monitor", "--role=monitor")
	f.RunWithClusterFile("cert", "issue", "revoked", "--role=operator")
	for _, key := range []string{foreignKey, foreignPrefix + secretText, "{t}a/" + secretText} {
		f.RunCommand("put", key, secretText)
	}
	f.RunCommand("put", ownKey, "own")
	return f
}

func (f *privilegeFixture) loadSource(name string) security.ConfigSource {
	credentials, err := security.LoadClient(security.LocateFiles(f.file.Security.CertificateDirectory, name))
	require.NoError(f.T, err)
	return credentials.GetConfigSource()
}

// sendRequest returns the status and the body, or the error as text.
func (f *privilegeFixture) sendRequest(source security.ConfigSource, address, requestLine, body string) string {
	method, path, _ := strings.Cut(requestLine, " ")
	transport, scheme := &http.Transport{DisableKeepAlives: true}, "http://"
	if source != nil {
		transport.TLSClientConfig, scheme = source(), "https://"
	}
	request, err := http.NewRequestWithContext(f.Context, method, scheme+address+path, strings.NewReader(body))
	require.NoError(f.T, err)
	response, err := (&http.Client{Transport: transport}).Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.T, err)
	return fmt.Sprint(response.StatusCode, " ", string(content))
}

// foreignRequests each name or cover a key outside ownPrefix.
var foreignRequests = [][2]string{
	{"GET /v1/kv/" + foreignKey, ""}, {"PUT /v1/kv/" + foreignKey, "v"}, {"DELETE /v1/kv/" + foreignKey, ""},
	{"GET /v1/feed", ""}, {"GET /v1/feed?prefix={t}m", ""},
	{"GET /v1/scan", ""}, {"GET /v1/scan?prefix={t}m", ""}, {"GET /v1/scan?unordered=true&start=" + ownPrefix, ""},
	{"POST /v1/txn", `{"writes":[{"key":"` + ownKey + `","value":"v"},{"key":"` + foreignPrefix + `sum","add":1}]}`},
	{"POST /v1/txn", `{"conditions":[{"key":"` + foreignKey + `","absent":true}],"writes":[{"key":"` + ownKey + `","value":"v"}]}`},
	{"POST /v1/txn", `{"writes":[{"key":"other/1","add":1},{"key":"{z}sum","add":1},{"key":"` + ownKey + `","value":"v"}]}`},
	{"POST /v1/txn", `{"conditions":[{"key":"` + foreignKey + `","absent":true}],"writes":[{"key":"other/1","value":"v"}]}`},
	{"POST /v1/batch", `{"operations":[{"get":{"key":"` + foreignKey + `"}}]}`},
	{"POST /v1/batch", `{"operations":[{"delete":{"key":"` + foreignKey + `"}}]}`},
}

// fillKeys gives message, and each message within it, foreignKey as its key and foreignPrefix as its prefix.
func fillKeys(message protoreflect.Message, depth int) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.Kind() == protoreflect.BytesKind && field.Name() == "key":
			message.Set(field, protoreflect.ValueOfBytes([]byte(foreignKey)))
		case field.Kind() == protoreflect.BytesKind && field.Name() == "prefix":
			message.Set(field, protoreflect.ValueOfBytes([]byte(foreignPrefix)))
		case field.Message() == nil || field.IsMap() || depth == 0:
		case field.IsList():
			fillKeys(message.Mutable(field).List().AppendMutable().Message(), depth-1)
		default:
			fillKeys(message.Mutable(field).Message(), depth-1)
		}
	}
}

// callEveryMethod returns the encoded response, or the error, of each gRPC method of the product.
func (f *privilegeFixture) callEveryMethod(source security.ConfigSource) map[string]string {
	connection, err := rpc.Endpoints{TLS: source}.Dial(f.node.Addresses.GRPC)
	require.NoError(f.T, err)
	defer connection.Close()
	results := map[string]string{}
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for index := 0; index < file.Services().Len() && strings.HasPrefix(string(file.Package()), "twinkv"); index++ {
			methods := file.Services().Get(index).Methods()
			for position := range methods.Len() {
				results[string(methods.Get(position).Name())] = f.callMethod(connection, methods.Get(position))
			}
		}
		return true
	})
	return results
}

func (f *privilegeFixture) callMethod(connection *grpc.ClientConn, method protoreflect.MethodDescriptor) string {
	request, response := dynamicpb.NewMessage(method.Input()), dynamicpb.NewMessage(method.Output())
	fillKeys(request, 3)
	if err := connection.Invoke(f.Context, fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()), request, response); err != nil {
		return err.Error()
	}
	encoded, err := proto.Marshal(response)
	require.NoError(f.T, err)
	return string(encoded)
}

// heatKeys reads keys until the test ends, and returns once `top` shows them all.
func (f *privilegeFixture) heatKeys(keys ...string) {
	operator := f.ConnectClient()
	ctx, cancel := context.WithCancel(f.Context)
	f.T.Cleanup(cancel)
	for _, key := range keys {
		go func() {
			for ctx.Err() == nil {
				_, _ = operator.Get(ctx, []byte(key))
			}
		}()
		require.Eventually(f.T, func() bool { return strings.Contains(f.TryCommand("top", "keys").Stdout, key) }, time.Minute, 100*time.Millisecond)
	}
}

func TestLimitedCertificatesGetNoKeyAndChangeNothing(t *testing.T) {
	f := startPrivilegeFixture(t)
	f.RunCommand("cert", "revoke", "revoked")
	asOf := "--as-of=" + time.Now().Format(time.RFC3339Nano)
	f.RunCommand("revert", "--prefix", foreignPrefix+secretText, asOf, "--confirm=dev", "--allow-partial-transactions") // The history names it.
	expected, proxy := f.RunCommand("export"), f.StartProxy("--identity=limited")
	f.heatKeys(foreignPrefix+secretText, ownKey)
	for _, name := range []string{"limited", "monitor", "revoked"} {
		source, refusal := f.loadSource(name), "(?i)forbidden|permission denied"
		if name == "revoked" {
			refusal = "tls: bad certificate|broken pipe|connection reset"
		}
		for _, request := range foreignRequests {
			assert.Regexp(t, refusal, f.sendRequest(source, f.node.Addresses.HTTP, request[0], request[1]), "%s: %s", name, request)
		}
		for _, path := range []string{"/", "/v1/status", "/metrics", "/dashboard/usage", "/dashboard/shards", "/debug/pprof/heap", "/v1/scan?start=a&prefix=" + ownPrefix} {
			assert.NotContains(t, f.sendRequest(source, f.node.Addresses.HTTP, "GET "+path, ""), secretText, "%s: %s", name, path)
		}
		results := f.callEveryMethod(source)
		for method, result := range results {
			assert.NotContains(t, result, secretText, "%s: %s", name, method)
		}
		for method := range strings.FieldsSeq("Get Put Delete Commit Batch Scan ReadFeed GetHistory CopyShard") {
			assert.Regexp(t, refusal, results[method], "%s: %s", name, method)
		}
		for _, arguments := range [][]string{{"get", foreignKey}, {"put", foreignKey, "v"}, {"scan", "{t}"}, {"export"}, {"history"}, {"backup", t.TempDir()}} {
			result := f.TryCommand(append(arguments, "--dial-timeout=1s", "--identity", name)...)
			assert.NotZero(t, result.ExitCode, "%s: %s", name, arguments)
			assert.NotContains(t, result.Stdout+result.Stderr, secretText)
		}
	}
	for _, request := range foreignRequests {
		assert.Contains(t, f.sendRequest(nil, proxy.HTTPAddress, request[0], request[1]), "forbidden", "proxy: %s", request)
	}
	require.Equal(t, expected, f.RunCommand("export"))

	f.RequireRefusal(1, "forbidden (not-applied)", "get", ownKey, "--identity=monitor")
	require.Contains(t, f.RunCommand("status", "--identity=monitor"), "sync")
	require.Contains(t, f.RunCommand("top", "keys", "--identity=monitor"), "No hot key")
	require.Contains(t, f.RunCommand("top", "keys", "--identity=limited"), ownKey)
	require.Equal(t, "200 ok\n", f.sendRequest(nil, proxy.HTTPAddress, "GET /readyz", ""))
	require.Equal(t, "200 own", f.sendRequest(f.loadSource("limited"), f.node.Addresses.HTTP, "GET /v1/kv/"+ownKey, ""))
	f.RunCommand("put", "other/1", "v", "--identity=limited")
	for _, arguments := range [][]string{{"scan", ownPrefix, "--start=a"}, {"export", ownPrefix, "--unordered"}, {"export", "other/", "--start=a"}} {
		require.Equal(t, 1, len(strings.Split(f.RunCommand(append(arguments, "--identity=limited", "-o=json")...), `"key"`))-1, arguments)
	}
}

func TestRevocationEndsConnectionsAndSurvivesPromotion(t *testing.T) {
	f := startPrivilegeFixture(t)
	f.RequireRefusal(2, "that of the caller's certificate", "cert", "revoke", "operator")
	f.RequireRefusal(2, "member of the cluster", "cert", "revoke", "west-1")
	source := f.loadSource("limited")
	var watches []grpc.ServerStreamingClient[grpc_health_v1.HealthCheckResponse]
	for _, name := range []string{"east-1", "west-1"} {
		connection, err := rpc.Endpoints{TLS: source}.Dial(f.file.FindNode(name).Addresses.GRPC)
		require.NoError(t, err)
		defer connection.Close()
		watch, err := grpc_health_v1.NewHealthClient(connection).Watch(f.Context, &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		_, err = watch.Recv()
		require.NoError(t, err)
		watches = append(watches, watch)
	}
	connected, err := client.Connect(f.Context, client.Options{Endpoints: f.file.GetEndpoints(), GetTLSConfig: source, Timeout: time.Second})
	require.NoError(t, err)
	defer connected.Close()
	_, err = connected.Get(f.Context, []byte(ownKey))
	require.NoError(t, err)

	f.RunCommand("cert", "revoke", "limited")
	deadline := time.Now().Add(5 * time.Second)
	for _, watch := range watches {
		for err = nil; err == nil; {
			_, err = watch.Recv()
		}
		require.True(t, time.Now().Before(deadline), "error=%v", err)
	}
	time.Sleep(time.Until(deadline))
	_, err = connected.Get(f.Context, []byte(ownKey))
	require.Error(t, err)

	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast, devcluster.SiteWest))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.SiteWest))
	requireRefusals := func() {
		for _, name := range []string{"west-1", "west-controller-1"} {
			address := f.file.FindNode(name).Addresses.HTTP
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				assert.Equal(t, "200 ok\n", f.sendRequest(f.loadSource("monitor"), address, "GET /healthz", ""))
			}, time.Minute, 50*time.Millisecond)
			require.NotContains(t, f.sendRequest(source, address, "GET /healthz", ""), "200 ok", name)
		}
	}
	requireRefusals()
	f.RunCommand("dr", "fence", "--confirm-primary-fenced=dev", "--no-evidence")
	f.RunCommand("dr", "promote")
	current := f.WaitForStatus(func(current *twinkvv1.Status) bool { return !current.Stale && current.Generation == 2 })
	require.Equal(t, []string{"limited"}, current.Settings.RevokedNames)
	requireRefusals()
}

func TestRevocationFailsWhileSiteLacksIt(t *testing.T) {
	f := startPrivilegeFixture(t)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "west-1"))
	f.RequireRefusal(1, "these nodes have not confirmed it: west-1\n", "cert", "revoke", "limited")
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "west-1"))
	f.RunCommand("cert", "revoke", "limited")
}

// sumAccessLog adds the numbers of all nodes' lines, by "identity operation outcome prefix field".
func (f *privilegeFixture) sumAccessLog() map[string]float64 {
	sums := map[string]float64{}
	for _, member := range f.file.Nodes {
		for line := range strings.Lines(f.Cluster.ReadLogTail(member.Name, 100_000)) {
			require.NotContains(f.T, line, secretText)
			fields := map[string]any{"prefix": "-"}
			if json.Unmarshal([]byte(line), &fields) != nil || fields["msg"] != "access" {
				continue
			}
			for name, value := range fields {
				if number, isNumber := value.(float64); isNumber {
					sums[fmt.Sprintf("%s %s %s %s %s", fields["identity"], fields["operation"], fields["outcome"], fields["prefix"], name)] += number
				}
			}
		}
	}
	return sums
}

func TestAccessLogCountsEveryInterface(t *testing.T) {
	f := startPrivilegeFixture(t)
	f.WaitUntilSettled() // A request to a shard whose leader has yet to move is redirected, and counts at both nodes.
	limited := f.loadSource("limited")
	for _, line := range []string{"GET /v1/kv/" + ownKey, "PUT /v1/kv/other/1", "GET /v1/scan?prefix=other/", "DELETE /v1/kv/" + foreignKey} {
		f.sendRequest(limited, f.node.Addresses.HTTP, line, "")
	}
	f.callEveryMethod(limited)
	for _, arguments := range [][]string{{"get", ownKey}, {"put", ownKey, "own"}, {"export", ownPrefix}, {"delete", foreignKey}, {"scan", foreignPrefix}} {
		f.TryCommand(append(arguments, "--identity=limited")...)
	}
	f.RunCommand("backup", t.TempDir())
	f.RunCommand("cert", "revoke", "revoked")
	time.Sleep(reloadDelay)
	f.sendRequest(f.loadSource("revoked"), f.node.Addresses.HTTP, "GET /healthz", "")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Subset(t, f.sumAccessLog(), map[string]float64{
			"limited totals permitted - get_count": 2, "limited totals permitted - write_count": 2,
			"limited scan permitted other/ key_count": 1, "limited scan permitted " + ownPrefix + " key_count": 1,
			"limited write refused - request_count":                    6,
			"limited scan refused " + foreignPrefix + " request_count": 2,
			"limited backup refused - request_count":                   1,
			"operator backup permitted - key_count":                    5,
			"revoked connect refused - request_count":                  1,
		})
	}, time.Minute, 200*time.Millisecond)
}

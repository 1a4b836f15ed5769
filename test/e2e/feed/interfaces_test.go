package feed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/net/security"
)

// feedLine is a line of JSON, as a consumer in another language would declare it.
type feedLine struct {
	Writes []struct {
		Key, Value  *string
		KeyBase64   []byte `json:"key_base64"`
		ValueBase64 []byte `json:"value_base64"`
		Delete      bool
		Add         *int64
		ExpiresAt   string `json:"expires_at"`
	}
	RequestID        string `json:"request_id"`
	Cause            string
	Cursor, Snapshot string
	Reset            bool
	Prefix           string
}

// transcript has one element for each change or reset, in a form that all interfaces share.
type transcript struct {
	entries      []string
	lastSnapshot string
}

func formatWrite(key, value []byte, isDelete bool, add *int64, expires bool) string {
	text := fmt.Sprintf(" %q=%.20q", key, value)
	if len(value) > 20 {
		text += fmt.Sprint(" size=", len(value))
	}
	if add != nil {
		text += fmt.Sprintf(" add=%d", *add)
	}
	return text + map[bool]string{true: " delete"}[isDelete] + map[bool]string{true: " expires"}[expires]
}

func (f *fixture) parseLines(text string) (parsed transcript) {
	getBytes := func(text *string, binary []byte) []byte {
		if text != nil {
			return []byte(*text)
		}
		return binary
	}
	for encoded := range strings.Lines(text) {
		var line feedLine
		require.NoError(f.T, json.Unmarshal([]byte(encoded), &line), encoded)
		entry := line.Cause + ":" + line.RequestID
		for _, w := range line.Writes {
			entry += formatWrite(getBytes(w.Key, w.KeyBase64), getBytes(w.Value, w.ValueBase64), w.Delete, w.Add, w.ExpiresAt != "")
		}
		switch {
		case line.Cursor != "":
			parsed.lastSnapshot = line.Snapshot
		case line.Reset:
			parsed.entries = append(parsed.entries, "reset:"+line.Prefix)
		default:
			parsed.entries = append(parsed.entries, entry)
		}
	}
	return parsed
}

func (f *fixture) fetchFeed(source security.ConfigSource, address, query string) (status int, body string) {
	transport, scheme := &http.Transport{}, "http://"
	if source != nil {
		transport.TLSClientConfig, scheme = source(), "https://"
	}
	request, err := http.NewRequestWithContext(f.Context, http.MethodGet, scheme+address+"/v1/feed?"+query, nil)
	require.NoError(f.T, err)
	response, err := transport.RoundTrip(request)
	require.NoError(f.T, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.T, err)
	return response.StatusCode, string(content)
}

func (f *fixture) openStream(source security.ConfigSource, address string, request *twinkvv1.ReadFeedRequest) twinkvv1.KV_ReadFeedClient {
	connection, err := rpc.Endpoints{TLS: source}.Dial(address)
	require.NoError(f.T, err)
	f.T.Cleanup(func() { _ = connection.Close() })
	stream, err := twinkvv1.NewKVClient(connection).ReadFeed(f.Context, request)
	require.NoError(f.T, err)
	return stream
}

func receiveStream(stream twinkvv1.KV_ReadFeedClient) (received transcript, _ error) {
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return received, nil
		} else if err != nil {
			return received, err
		}
		for _, event := range response.Events {
			entry := event.GetChange().GetCause() + ":" + string(event.GetChange().GetRequestId())
			for _, w := range event.GetChange().GetWrites() {
				entry += formatWrite(w.Key, w.Value, w.Delete, w.Add, w.ExpiresAt != "")
			}
			switch {
			case event.GetCursor() != nil:
				received.lastSnapshot = event.GetCursor().Snapshot
			case event.GetReset_() != nil:
				received.entries = append(received.entries, "reset:"+string(event.GetReset_().Prefix))
			default:
				received.entries = append(received.entries, entry)
			}
		}
	}
}

func makeFeedArguments(identity, prefix string, start client.Snapshot, flags ...string) []string {
	if prefix != "" {
		flags = append(flags, "--prefix", prefix)
	}
	return append([]string{"feed", "--identity", identity, "--snapshot", start.String()}, flags...)
}

// requireEverywhere reads from start to a new snapshot as identity, through the CLI, and gRPC and HTTP of a node and of a proxy.
func (f *fixture) requireEverywhere(identity, prefix string, start client.Snapshot, expected ...string) {
	f.T.Helper()
	until, source, node, proxy := f.createSnapshot().String(), f.loadSource(identity), f.FindServer("west-1"), f.StartProxy("--identity", identity)
	query := url.Values{"prefix": {prefix}, "snapshot": {start.String()}, "until": {until}}.Encode()
	request := &twinkvv1.ReadFeedRequest{Prefix: []byte(prefix), Snapshot: start.String(), Until: until}
	_, nodeBody := f.fetchFeed(source, node.HTTPAddress, query)
	_, proxyBody := f.fetchFeed(nil, proxy.HTTPAddress, query)
	nodeStream, nodeError := receiveStream(f.openStream(source, node.GRPCAddress, request))
	proxyStream, proxyError := receiveStream(f.openStream(nil, proxy.GRPCAddress, request))
	require.NoError(f.T, errors.Join(nodeError, proxyError))
	for name, actual := range map[string]transcript{
		"CLI":  f.parseLines(f.RunCommand(makeFeedArguments(identity, prefix, start, "--until", until)...)),
		"HTTP": f.parseLines(nodeBody), "HTTP proxy": f.parseLines(proxyBody), "gRPC": nodeStream, "gRPC proxy": proxyStream,
	} {
		assert.ElementsMatch(f.T, expected, actual.entries, name)
		assert.Equal(f.T, until, actual.lastSnapshot, name)
	}
}

func (f *fixture) loadSource(identity string) security.ConfigSource {
	credentials, err := security.LoadClient(security.LocateFiles(f.LoadConfig().Security.CertificateDirectory, identity))
	require.NoError(f.T, err)
	return credentials.GetConfigSource()
}

func TestEveryInterfaceDeliversTheSameChanges(t *testing.T) {
	f := startFixture(t, devcluster.Options{TLS: true})
	start := f.enableFeed()
	f.commitWrites("binary", makePut("a/\xff", "\x00\xfe"), makePut("b/empty", ""))
	f.commitWrites("large", makePut("a/large", strings.Repeat("v", client.MaxValueSize)))
	f.commitWrites("delete", client.Write{Key: []byte("a/large"), Delete: true})
	f.commitWrites("ttl", client.Write{Key: []byte("a/hold"), Value: []byte("\n\u009b"), TTL: time.Hour})
	for range 2 {
		f.commitWrites("deposit", makeAddition("a/payer", 10))
		f.commitWrites("transfer", makeAddition("a/payer", -3), makeAddition("b/payee", 3))
	}
	_, err := f.store.Put(f.Context, []byte("a/payer"), nil, client.IfAbsent())
	require.Equal(t, client.CodeConditionFailed, client.GetCode(err))
	require.NotEqual(t, f.store.ComputeShard([]byte("a/payer")), f.store.ComputeShard([]byte("b/payee")))
	f.requireEverywhere("operator", "", start,
		`request:binary "a/\xff"="\x00\xfe" "b/empty"=""`, `request:large "a/large"="vvvvvvvvvvvvvvvvvvvv" size=1048576`,
		`request:delete "a/large"="" delete`, `request:ttl "a/hold"="\n\u009b" expires`, `request:deposit "a/payer"="10" add=10`,
		`request:transfer "a/payer"="" add=-3 "b/payee"="" add=3`, `sums: "a/payer"="7"`, `sums: "b/payee"="3"`)

	beforeRevert := f.createSnapshot()
	f.RunCommand("revert", "--prefix=a/", "--allow-partial-transactions", "--as-of", start.GetTime().Format(time.RFC3339Nano), "--confirm", devcluster.ClusterName)
	f.requireEverywhere("operator", "", beforeRevert, "reset:a/")
	f.requireEverywhere("operator", "a/payer", beforeRevert, "reset:a/payer")
	f.requireEverywhere("operator", "b/", beforeRevert)

	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	encrypted := f.RunCommand("feed", "--snapshot", start.String(), "--until", beforeRevert.String(), "--encrypt-to", key.Recipient().String())
	decrypted, err := age.Decrypt(strings.NewReader(encrypted), key)
	require.NoError(t, err)
	lines, err := io.ReadAll(decrypted)
	require.NoError(t, err)
	require.Len(t, f.parseLines(string(lines)).entries, 8)
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	first, second := f.enableFeed().String(), f.createSnapshot().String()
	for _, query := range []string{
		"cursor=", "cursor=text", "snapshot=text", "limit=1", "include_single_site=2", "prefix=a&prefix=b", "until=" + first,
		"cursor=" + first + "&snapshot=" + first, "cursor=" + second + "&until=" + first, "prefix=" + strings.Repeat("k", client.MaxKeySize+1),
	} {
		status, body := f.fetchFeed(nil, f.FindServer("east-1").HTTPAddress, query)
		assert.Contains(t, []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge}, status, "%.100s: %s", query, body)
	}
	f.RequireRefusal(2, "must not be empty", "feed", "--cursor=")
	f.RequireRefusal(2, "expected one that the change feed has delivered", "feed", "--cursor=text")
	require.Equal(t, transcript{lastSnapshot: first}, f.parseLines(f.RunCommand("feed", "--cursor", first, "--until", first)))
}

func TestLimitedCertificateReceivesOnlyItsPrefix(t *testing.T) {
	f := startFixture(t, devcluster.Options{TLS: true})
	f.RunWithClusterFile("cert", "issue", "limited", "--role=read", "--prefix=own/")
	f.RunWithClusterFile("cert", "issue", "monitor", "--role=monitor")
	start := f.enableFeed()
	f.commitWrites("secret-1", makePut("own/{t}", "1"), makePut("secret/{t}", "secret"))
	f.commitWrites("secret-2", makeAddition("secret/payer", -5), makeAddition("own/payee", 5))
	f.commitWrites("secret-3", makePut("secret/only", "secret"))
	f.requireEverywhere("limited", "own/", start, `request: "own/{t}"="1"`, `request: "own/payee"="" add=5`, `sums: "own/payee"="5"`)

	node := f.FindServer("east-1")
	for _, refused := range []struct{ identity, prefix string }{{"limited", ""}, {"limited", "own"}, {"limited", "secret/"}, {"monitor", "own/"}} {
		source := f.loadSource(refused.identity)
		status, _ := f.fetchFeed(source, node.HTTPAddress, "prefix="+refused.prefix)
		assert.Equal(t, http.StatusForbidden, status, refused)
		stream := f.openStream(source, node.GRPCAddress, &twinkvv1.ReadFeedRequest{Prefix: []byte(refused.prefix)})
		_, _ = receiveStream(stream)
		assert.Equal(t, []string{"forbidden"}, stream.Trailer().Get("twinkv-code"), refused)
		f.RequireRefusal(1, "forbidden", makeFeedArguments(refused.identity, refused.prefix, start)...)
	}
	f.WaitForLogText("west-1", `"operation":"feed"`)
	f.WaitForLogText("west-1", `"prefix":"own/"`)
	f.requireEndAfterRevocation(start)
}

// requireEndAfterRevocation requires that the open feeds of "limited" deliver no change from after its revocation.
func (f *fixture) requireEndAfterRevocation(start client.Snapshot) {
	source := f.loadSource("limited")
	stream := f.openStream(source, f.FindServer("east-1").GRPCAddress, &twinkvv1.ReadFeedRequest{Prefix: []byte("own/"), Snapshot: start.String()})
	_, err := stream.Recv()
	require.NoError(f.T, err)
	limited, err := client.Connect(f.Context, client.Options{Endpoints: f.LoadConfig().GetEndpoints(), GetTLSConfig: source})
	require.NoError(f.T, err)
	defer limited.Close()
	isRevoked := false
	for event, err := range limited.ReadFeed(f.Context, client.FeedOptions{Prefix: []byte("own/"), Snapshot: start, RetryTimeout: 5 * time.Second}) {
		require.NotErrorIs(f.T, err, context.DeadlineExceeded)
		for _, write := range event.Change.Writes {
			require.NotEqual(f.T, "own/late", string(write.Key))
		}
		if !isRevoked {
			f.RunCommand("cert", "revoke", "limited")
			f.commitWrites("late", makePut("own/late", "1"))
			isRevoked = true
		}
	}
	received, err := receiveStream(stream)
	require.Error(f.T, err)
	require.NoError(f.T, f.Context.Err())
	require.NotContains(f.T, strings.Join(received.entries, ""), "own/late")
}

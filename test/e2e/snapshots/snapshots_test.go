package snapshots_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/server/jsonapi"
	"github.com/puvela/twinkv/test/e2e"
)

// Step n of a chain stores n in key n modulo ringSize, once step n-1 is acknowledged.
const (
	chainCount = 4
	ringSize   = 16
)

var shardCount = flag.Int("shards", 32, "shard count of the clusters")

// fixture has a connection of each interface to a node that the tests never stop.
type fixture struct {
	*e2e.Fixture
	store *client.Client
	grpc  twinkvv1.KVClient
	// acknowledged has the last acknowledged step of each chain.
	acknowledged [chainCount]atomic.Int64
}

func startFixture(t *testing.T) *fixture { return startFixtureWithBinary(t, "") }

// startFixtureWithBinary uses the ordinary build if binaryPath is empty.
func startFixtureWithBinary(t *testing.T, binaryPath string) *fixture {
	settings := topology.Settings{AsyncAfter: 1500 * time.Millisecond, RecoverAfter: time.Second}
	options := devcluster.Options{BinaryPath: binaryPath, NodeCount: 8, ShardCount: *shardCount, Settings: settings}
	f := &fixture{Fixture: e2e.Start(t, options)}
	f.store = f.ConnectClient()
	connection, err := grpc.NewClient(f.FindServer("east-2").GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	f.grpc = twinkvv1.NewKVClient(connection)
	return f
}

// callHTTP returns the body of a response with status 200.
func callHTTP(ctx context.Context, method, url, body string, header http.Header) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status=%d: %s", response.StatusCode, data)
	}
	return data, err
}

func (f *fixture) makeURL(node, path string) string {
	return "http://" + f.FindServer(node).HTTPAddress + path
}

// runChain rotates through the interfaces. A retry has the same request ID, so no step is applied after a later one.
func (f *fixture) runChain(ctx context.Context, chain int, keyURL string) {
	for step := int64(1); ctx.Err() == nil; {
		key, value := fmt.Sprintf("chain/%d/%d", chain, step%ringSize), strconv.FormatInt(step, 10)
		requestID := key + "=" + value
		var err error
		switch step % 3 {
		case 0:
			transaction := client.NewPut([]byte(key), []byte(value))
			transaction.RequestID = []byte(requestID)
			_, err = f.store.Commit(ctx, transaction)
		case 1:
			_, err = f.grpc.Put(ctx, &twinkvv1.PutRequest{Key: []byte(key), Value: []byte(value), RequestId: []byte(requestID)})
		default:
			_, err = callHTTP(ctx, http.MethodPut, keyURL+key, value, http.Header{"Idempotency-Key": {requestID}})
		}
		if err == nil {
			f.acknowledged[chain].Store(step)
			step++
		}
	}
}

// scanEverywhere returns the keys at snapshot, which every interface must agree on.
func (f *fixture) scanEverywhere(snapshot client.Snapshot) map[string]string {
	values := map[string]string{}
	for item, err := range f.store.WithSnapshot(snapshot).ScanAll(f.Context, nil) {
		require.NoError(f.T, err)
		values[string(item.Key)] = string(item.Value)
	}
	grpcValues := map[string]string{}
	for request := (&twinkvv1.ScanRequest{Snapshot: snapshot.String(), Limit: 7}); ; {
		response, err := f.grpc.Scan(f.Context, request)
		require.NoError(f.T, err)
		for _, item := range response.Items {
			grpcValues[string(item.Key)] = string(item.Value)
		}
		if request.Cursor = response.Cursor; len(response.Cursor) == 0 {
			break
		}
	}
	require.Equal(f.T, values, grpcValues)
	require.Equal(f.T, values, f.scanHTTP("east-3", snapshot.String()))
	return values
}

func (f *fixture) scanHTTP(node, token string) map[string]string {
	values := map[string]string{}
	for cursor := ""; ; {
		data, err := callHTTP(f.Context, http.MethodGet, f.makeURL(node, "/v1/scan?cursor="+cursor), "", http.Header{"Twinkv-Snapshot": {token}})
		require.NoError(f.T, err)
		var page jsonapi.ScanPage
		require.NoError(f.T, json.Unmarshal(data, &page))
		for _, item := range page.Items {
			values[*item.Key.Text] = *item.Value.Text
		}
		if cursor = page.Cursor; cursor == "" {
			return values
		}
	}
}

// requirePrefix returns the last step of chain in values, which must be the result of exactly the steps up to that one.
func (f *fixture) requirePrefix(values map[string]string, chain int) (lastStep int64) {
	var steps [ringSize]int64
	for index := range steps {
		steps[index], _ = strconv.ParseInt(values[fmt.Sprintf("chain/%d/%d", chain, index)], 10, 64)
		lastStep = max(lastStep, steps[index])
	}
	for step := lastStep; step > max(lastStep-ringSize, 0); step-- {
		require.Equal(f.T, step, steps[step%ringSize], "chain=%d has the steps %v", chain, steps)
	}
	return lastStep
}

// checkNewSnapshots takes snapshots until it has ten, and the first chain has advanced meanwhile.
func (f *fixture) checkNewSnapshots() {
	endStep := f.acknowledged[0].Load() + ringSize
	for count := 0; count < 10 || f.acknowledged[0].Load() < endStep; count++ {
		var minSteps [chainCount]int64
		for chain := range minSteps {
			minSteps[chain] = f.acknowledged[chain].Load()
		}
		snapshot, err := f.store.CreateSnapshot(f.Context)
		require.NoError(f.T, err)
		values := f.scanEverywhere(snapshot)
		for chain, minStep := range minSteps {
			require.GreaterOrEqual(f.T, f.requirePrefix(values, chain), minStep)
		}
	}
}

// startChains runs the chains until the call of stopChains.
func (f *fixture) startChains() (stopChains func()) {
	ctx, cancel := context.WithCancel(f.Context)
	var chains sync.WaitGroup
	for chain := range chainCount {
		keyURL := f.makeURL("east-4", "/v1/kv/")
		chains.Go(func() { f.runChain(ctx, chain, keyURL) })
	}
	return func() {
		cancel()
		chains.Wait()
	}
}

// enterSyncRecover heals the cut link. The backlog takes minutes at the budget, so the mode stays sync-recover.
func (f *fixture) enterSyncRecover() {
	f.RunCommand("settings", "set", "--link-mbit", "1")
	for index := range 32 {
		value := make([]byte, client.MaxValueSize)
		_, _ = rand.Read(value)
		key := fmt.Append(nil, "{backlog}", index)
		_, err := f.store.Commit(f.Context, &client.Transaction{Writes: []client.Write{{Key: key, Value: value}, {Key: key, Delete: true}}})
		require.NoError(f.T, err)
	}
	require.NoError(f.T, f.Cluster.HealLink(f.Context))
	f.WaitForMode("sync-recover")
}

func TestSnapshotsHoldOnlyPrefixesOfChains(t *testing.T) {
	f := startFixture(t)
	defer f.startChains()()
	f.checkNewSnapshots()
	first, err := f.store.CreateSnapshot(f.Context)
	require.NoError(t, err)
	firstValues := f.scanEverywhere(first)

	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east-1")) // It leads the coordinator's shard.
	f.checkNewSnapshots()
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "east-1"))
	f.WaitUntilSettled()

	held := f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.SecondarySnapshot != "" }).SecondarySnapshot
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	f.checkNewSnapshots()
	f.requirePrefix(f.scanHTTP("west-1", held), 0) // The secondary site answers alone.

	f.enterSyncRecover()
	f.checkNewSnapshots()
	require.Equal(t, "sync-recover", f.WaitForStatus(func(*twinkvv1.Status) bool { return true }).Mode)
	require.Equal(t, firstValues, f.scanEverywhere(first))
}

func TestCommandsReadThePastUntilItExpires(t *testing.T) {
	f := startFixture(t)
	f.RunCommand("put", "key", "old")
	created := e2e.RunJSON[jsonapi.Snapshot](f.Fixture, "snapshot", "create")
	f.RunCommand("delete", "key")
	f.RunCommand("put", "later", "new")
	for _, selection := range []string{"--snapshot=" + created.Snapshot, "--as-of=" + created.Time} {
		require.Equal(t, "old", f.RunCommand("get", "key", "--raw", selection))
		require.Equal(t, "old", f.RunCommand("get", "key", "--raw", "--require-both-sites", selection))
		require.Len(t, e2e.RunJSON[jsonapi.ScanPage](f.Fixture, "scan", "", selection).Items, 1)
	}
	response, err := f.grpc.Get(f.Context, &twinkvv1.GetRequest{Key: []byte("key"), AsOf: created.Time})
	require.NoError(t, err)
	require.Equal(t, "old", string(response.Value))
	keyURL, header := f.makeURL("west-1", "/v1/kv/key"), http.Header{"Twinkv-Snapshot": {created.Snapshot}}
	_, err = callHTTP(f.Context, http.MethodPut, keyURL, "value", header)
	require.ErrorContains(t, err, "a snapshot is read-only")
	f.RequireRefusal(2, "invalid snapshot token", "get", "key", "--snapshot", created.Snapshot+"0")
	f.RequireRefusal(2, "is in the future", "get", "key", "--as-of", time.Now().Add(time.Hour).Format(time.RFC3339))
	f.RequireRefusal(1, "before the oldest snapshot", "get", "key", "--as-of", "2001-01-01T00:00:00Z")

	f.RunCommand("settings", "set", "--history-retention", "1s")
	for err = nil; err == nil; time.Sleep(100 * time.Millisecond) {
		var value []byte
		if value, err = callHTTP(f.Context, http.MethodGet, keyURL, "", header); err == nil {
			require.Equal(t, "old", string(value))
		}
	}
	require.ErrorContains(t, err, "status=410")
	require.ErrorContains(t, err, "snapshot_expired")
}

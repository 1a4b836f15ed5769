package server_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/servertest"
)

// It is not parallel, because it measures the allocations of the process.
func TestGRPCListsAreCountedBeforeDecoding(t *testing.T) {
	connection, err := grpc.NewClient(servertest.Start(t).Nodes[0].Addresses.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	service := twinkvv1.NewKVClient(connection)
	transaction := &twinkvv1.Transaction{Writes: slices.Repeat([]*twinkvv1.Write{{}}, 1_000_000)}
	batch := &twinkvv1.BatchRequest{Operations: []*twinkvv1.Operation{{Kind: &twinkvv1.Operation_Transaction{Transaction: transaction}}}}
	var before, after runtime.MemStats
	var trailers metadata.MD
	runtime.ReadMemStats(&before)
	_, commitError := service.Commit(t.Context(), transaction, grpc.Trailer(&trailers))
	_, batchError := service.Batch(t.Context(), batch)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<20))
	require.Equal(t, codes.InvalidArgument, status.Code(commitError))
	require.Equal(t, codes.InvalidArgument, status.Code(batchError))
	require.Equal(t, []string{"limit_exceeded"}, trailers.Get("twinkv-code"))
}

func TestUnreadBatchResponsesAreBounded(t *testing.T) {
	if testing.Short() {
		t.Skip("encoding a million results takes over a minute with the race detector")
	}
	_, connection := startAndDial(t, grpc.WithStaticStreamWindowSize(64<<10))
	invalidGet := &twinkvv1.Operation{Kind: &twinkvv1.Operation_Get{Get: &twinkvv1.GetRequest{}}}
	batch := &twinkvv1.BatchRequest{Operations: slices.Repeat([]*twinkvv1.Operation{invalidGet}, client.MaxOperationCount)}
	for range 200 { // Each response has over 500 KB.
		call, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, twinkvv1.KV_Batch_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, call.SendMsg(batch))
		if headers, _ := call.Header(); headers == nil {
			require.Equal(t, codes.ResourceExhausted, status.Code(call.RecvMsg(&twinkvv1.BatchResponse{})))
			return
		}
	}
	require.Fail(t, "the server has queued every response")
}

func TestAsOfSearchAndReadShareOneDeadline(t *testing.T) {
	const searchDuration, forwardingTimeout = 200 * time.Millisecond, 8100 * time.Millisecond
	node, connection := startAndDial(t)
	asOf, timeouts := time.Now(), make(chan time.Duration, 100)
	node.Intercept(func(request *command.Request, _ func() *command.Response) *command.Response {
		if request.Query.Kind == command.QueryFindSnapshot {
			time.Sleep(searchDuration)
			return &command.Response{Page: command.MakeSnapshotPage(base.Snapshot{Cluster: 7, Generation: 1, Epoch: 1, UnixMilli: asOf.UnixMilli()})}
		}
		timeouts <- request.Timeout
		return &command.Response{}
	})
	_, err := twinkvv1.NewKVClient(connection).Get(t.Context(), &twinkvv1.GetRequest{Key: []byte("a"), AsOf: asOf.Format(time.RFC3339)})
	require.NoError(t, err)
	readFailure(t, sendRaw(t, node, "GET /v1/kv/a\nTwinkv-As-Of: "+asOf.Format(time.RFC3339), ""), http.StatusNotFound)
	require.GreaterOrEqual(t, len(timeouts), 2)
	for len(timeouts) > 0 {
		require.LessOrEqual(t, <-timeouts, forwardingTimeout-searchDuration/2)
	}
}

func TestReplayedRejectionHasHeader(t *testing.T) {
	t.Parallel()
	node := servertest.Start(t).Nodes[0]
	var replayed string
	for range 2 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, fmt.Sprintf("http://%s/v1/kv/a", node.Addresses.HTTP), strings.NewReader("1"))
		require.NoError(t, err)
		request.Header = http.Header{"If-Match": {`"5"`}, "Idempotency-Key": {"payment"}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusPreconditionFailed, response.StatusCode)
		replayed = response.Header.Get("Twinkv-Replayed")
	}
	require.Equal(t, "true", replayed)
}

func TestReplayedBatchResultsHaveFlag(t *testing.T) {
	t.Parallel()
	node := servertest.Start(t).Nodes[0]
	const document = `{"operations":[{"transaction":{"request_id":"applied","writes":[{"key":"a","value":"1"}]}},` +
		`{"transaction":{"request_id":"rejected","conditions":[{"key":"b","version":5}],"writes":[{"key":"b","value":"1"}]}}]}`
	for _, expected := range []any{nil, true} {
		status, body := readResponse(t, sendRaw(t, node, fmt.Sprint("POST /v1/batch\nContent-Length: ", len(document)), document))
		require.Equal(t, http.StatusOK, status, body)
		var batch struct {
			Results []struct{ Write, Error map[string]any }
		}
		require.NoError(t, json.Unmarshal([]byte(body), &batch))
		require.Equal(t, "condition_failed", batch.Results[1].Error["code"])
		require.Equal(t, []any{expected, expected}, []any{batch.Results[0].Write["replayed"], batch.Results[1].Error["replayed"]}, body)
	}
}

func TestJSONBatchMayHaveManyWritesInEachTransaction(t *testing.T) {
	t.Parallel()
	joinCopies := func(element string, count int) string { return strings.Repeat(element+",", count-1) + element }
	transaction := `{"transaction":{"writes":[` + joinCopies(`{"key":"a","value":""}`, 500) + `]}}`
	document := `{"operations":[` + joinCopies(transaction, 100) + `]}`
	status, body := readResponse(t, sendRaw(t, servertest.Start(t).Nodes[0], fmt.Sprint("POST /v1/batch\nContent-Length: ", len(document)), document))
	require.Equal(t, http.StatusOK, status, body)
	require.Equal(t, 100, strings.Count(body, `"write":`))
}

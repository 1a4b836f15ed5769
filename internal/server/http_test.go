package server_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/jsonapi"
	"github.com/puvela/twinkv/internal/server/servertest"
)

const responseTimeout = 30 * time.Second

// sendRaw writes a request line, header lines and a body, exactly as given.
func sendRaw(t *testing.T, node *servertest.Node, head, body string) net.Conn {
	connection, err := net.Dial("tcp", node.Addresses.HTTP)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(responseTimeout)))
	requestLine, headers, _ := strings.Cut(head+"\n", "\n")
	_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: localhost\r\n%s\r\n%s", requestLine, strings.ReplaceAll(headers, "\n", "\r\n"), body)
	require.NoError(t, err)
	return connection
}

func readResponse(t *testing.T, connection net.Conn) (status int, body string) {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(data)
}

func readFailure(t *testing.T, connection net.Conn, expectedStatus int) (failure jsonapi.Error) {
	status, body := readResponse(t, connection)
	require.Equal(t, expectedStatus, status, body)
	require.NoError(t, json.Unmarshal([]byte(body), &failure))
	return failure
}

func TestBadHTTPRequestsAreRefused(t *testing.T) {
	t.Parallel()
	node := servertest.Start(t).Nodes[0]
	for _, test := range []struct {
		head, body string
		status     int
		message    string
	}{
		{"PUT /v1/kv/a\nContent-Length: 1048577", "", 413, "value size=1048577"},
		{"POST /v1/txn\nContent-Length: 999999999999", "", 413, "document size=999999999999"},
		{"PUT /v1/kv/a\nTransfer-Encoding: chunked", "100001\r\n" + strings.Repeat("x", 0x100001) + "\r\n0\r\n\r\n", 413, "value size"},
		{"PUT /v1/kv/a\nIf-Match: *", "", 400, "If-Match"},
		{"PUT /v1/kv/a\nIf-Match: ", "", 400, "If-Match"},
		{"PUT /v1/kv/a\nIf-Match: \"1\"\nIf-Match: \"2\"", "", 400, "If-Match"},
		{"PUT /v1/kv/a\nIf-None-Match: \"1\"", "", 400, "If-None-Match"},
		{"PUT /v1/kv/a\nTwinkv-Require-Both-Sites: yes", "", 400, "Twinkv-Require-Both-Sites"},
		{"PUT /v1/kv/a\nTwinkv-Timeout: 5", "", 400, "Twinkv-Timeout"},
		{"PUT /v1/kv/a\nIdempotency-Key: " + strings.Repeat("x", 257), "", 413, "request ID size=257"},
		{"POST /v1/batch\nIdempotency-Key: a", "", 400, "Idempotency-Key"},
		{"POST /v1/txn\nContent-Length: 1", "{", 400, "invalid JSON"},
		{"POST /v1/txn\nSec-Fetch-Site: cross-site", "", 403, "cross-origin"},
		{"GET /v1/scan?limit=1001", "", 413, "scan limit=1001"},
		{"GET /v1/scan?prefx=a", "", 400, "prefx"},
		{"GET /v1/scan?prefix=a&prefix=b", "", 400, `"prefix" has 2 values`},
		{"DELETE /v1/kv/a?b", "", 400, `query="?b"`},
		{"DELETE /v1/kv/a?", "", 400, `query="?"`},
		{"POST /v1/txn?require_both_sites=true", "", 400, "require_both_sites"},
		{"PUT /v1/kv/a\nTwinkv-Require-Both-Site: true", "", 400, `"Twinkv-Require-Both-Site" is unknown`},
		{"PUT /v1/kv/a\nContent-Range: bytes 2-3/10\nContent-Length: 2", "xx", 400, "Content-Range"},
		{"PUT /v1/kv/a\nIf-Unmodified-Since: Thu, 01 Jan 1970 00:00:00 GMT", "", 400, "If-Unmodified-Since"},
		{"GET /v1/scan?cursor=!", "", 400, "cursor"},
		{"POST /v1/kv/a", "", 405, "DELETE, GET, PUT"},
		{"GET /v2/kv/a", "", 404, "/v2/kv/a"},
	} {
		failure := readFailure(t, sendRaw(t, node, test.head, test.body), test.status)
		require.Contains(t, failure.Message, test.message)
		require.Equal(t, client.OutcomeNotApplied, failure.Outcome)
	}
	require.Zero(t, node.RequestCount.Load())
}

func TestHTTPTimeoutReturnsTheRequestID(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t)
	cluster.Nodes[0].Intercept(func(_ *command.Request, execute func() *command.Response) *command.Response {
		execute()
		return nil
	})
	failure := readFailure(t, sendRaw(t, cluster.Nodes[1], "PUT /v1/kv/a\nIf-None-Match: *\nTwinkv-Timeout: 2s", ""), 504)
	require.Equal(t, client.OutcomeUnknown, failure.Outcome)
	cluster.Nodes[0].Intercept(nil)
	status, body := readResponse(t, sendRaw(t, cluster.Nodes[0], "PUT /v1/kv/a\nIf-None-Match: *\nIdempotency-Key: "+failure.RequestID, ""))
	require.Equal(t, 200, status)
	require.Regexp(t, `^\{"state_id":1,"mode":"sync","both_sites":true,"shard":\d+,"version":1000001\}\n$`, body)
}

func TestSlowHTTPUploadsAreBoundedAndTimeOut(t *testing.T) {
	t.Parallel()
	node := servertest.Start(t).Nodes[0]
	head := fmt.Sprintf("POST /v1/txn\nExpect: 100-continue\nContent-Length: %d", jsonapi.MaxDocumentSize)
	var stalled []net.Conn
	for range 32 { // Together they reserve all 256 MiB.
		connection := sendRaw(t, node, head, "")
		status, _ := readResponse(t, connection)
		require.Equal(t, 100, status)
		stalled = append(stalled, connection)
	}
	require.Equal(t, client.CodeOverloaded, readFailure(t, sendRaw(t, node, head, ""), 429).Code)
	status, _ := readResponse(t, sendRaw(t, node, "PUT /v1/kv/small\nContent-Length: 1", "x"))
	require.Equal(t, 200, status)

	for _, connection := range stalled {
		require.Equal(t, client.OutcomeNotApplied, readFailure(t, connection, 408).Outcome)
	}
	status, _ = readResponse(t, sendRaw(t, node, head, ""))
	require.Equal(t, 100, status)
}

// Each byte of the value takes six in JSON, so a request of 800 bytes could produce 192 MiB.
func TestUnreadHTTPBatchesAreBounded(t *testing.T) {
	t.Parallel()
	node := servertest.Start(t).Nodes[0]
	status, _ := readResponse(t, sendRaw(t, node, fmt.Sprint("PUT /v1/kv/a\nContent-Length: ", client.MaxValueSize), strings.Repeat("\x01", client.MaxValueSize)))
	require.Equal(t, 200, status)
	body := `{"operations":[` + strings.Repeat(`{"get":{"key":"a"}},`, 32) + `{"put":{"key":"b","value":""}}]}`
	var totalSize int64
	var lastResponse *http.Response
	for range 4 {
		response, err := http.ReadResponse(bufio.NewReader(sendRaw(t, node, fmt.Sprint("POST /v1/batch\nContent-Length: ", len(body)), body)), nil) //nolint:bodyclose // Closing would read the body.
		require.NoError(t, err)
		totalSize, lastResponse = totalSize+response.ContentLength, response
	}
	require.Less(t, totalSize, int64(256<<20))
	var result jsonapi.BatchResult
	require.NoError(t, json.NewDecoder(lastResponse.Body).Decode(&result))
	// The gets of a batch run in no particular order, so any of them may receive the last free memory.
	refusedCount := 0
	for _, get := range result.Results[:32] {
		if get.Error != nil {
			require.Equal(t, client.CodeOverloaded, get.Error.Code)
			refusedCount++
		}
	}
	require.GreaterOrEqual(t, refusedCount, 16)
	require.NotNil(t, result.Results[32].Write, "error=%+v", result.Results[32].Error)
}

func TestProbesFollowAdmission(t *testing.T) {
	t.Parallel()
	node := servertest.Start(t).Nodes[0]
	admitted := node.Topology.Swap(nil)
	checkStatuses := func(expected map[string]int) {
		for path, expectedStatus := range expected {
			status, _ := readResponse(t, sendRaw(t, node, "GET "+path, ""))
			require.Equal(t, expectedStatus, status, path)
		}
	}
	checkStatuses(map[string]int{"/healthz": 200, "/readyz": 503, "/v1/kv/a": 503})
	node.Topology.Store(admitted)
	checkStatuses(map[string]int{"/readyz": 200, "/v1/kv/a": 404, "/v1/status": 200, "/debug/pprof/heap": 200})
	_, metrics := readResponse(t, sendRaw(t, node, "GET /metrics", ""))
	require.Contains(t, metrics, `twinkv_responses_total{code="ok"} 1`)
}

func TestRequestWaitsForAdmission(t *testing.T) {
	t.Parallel()
	node := servertest.Start(t).Nodes[0]
	admitted := node.Topology.Swap(nil)
	defer time.AfterFunc(200*time.Millisecond, func() { node.Topology.Store(admitted) }).Stop()
	status, body := readResponse(t, sendRaw(t, node, "GET /v1/kv/a", ""))
	require.Equal(t, http.StatusNotFound, status, body)
}

func TestUnusedHTTPConnectionStaysOpenForTheRequestTimeout(t *testing.T) {
	t.Parallel()
	node := servertest.Start(t).Nodes[0]
	dialedAt := time.Now()
	connection, err := net.Dial("tcp", node.Addresses.HTTP)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(dialedAt.Add(responseTimeout)))
	_, err = io.ReadAll(connection)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(dialedAt), 10*time.Second)
}

package server_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/knownissue"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/server/servertest"
)

// startRejectingCluster returns a cluster of one shard with layout, whose first node answers each write with response.
// Its default status is a failed condition.
func startRejectingCluster(t *testing.T, layout topology.Layout, response command.Response) *servertest.Cluster {
	cluster := servertest.StartWithLayouts(t, topology.SlotCount, []topology.Layout{layout})
	upgraded := *cluster.Nodes[0].GetTopology()
	upgraded.ClusterVersion, upgraded.Version = version.V6, upgraded.Version+1
	for _, node := range cluster.Nodes {
		node.Topology.Store(&upgraded)
	}
	if response.Result.Status == 0 {
		response.Result.Status = command.StatusConditionFailed
	}
	cluster.Nodes[0].Intercept(func(*command.Request, func() *command.Response) *command.Response { return new(response) })
	return cluster
}

// A load balancer can deliver an earlier call after a promotion, on a new connection.
func TestRejectionIsNotFinalIfLateCallWithoutTokenCanApply(t *testing.T) {
	t.Parallel()
	const withID, withToken = "\nIdempotency-Key: id", "\nIdempotency-Key: id\nTwinkv-If-Recovery-Token: 100000000"
	twoSites, oneSite := topology.Layout{1, 2, 3, 4}, topology.Layout{1, 2}
	abortedAttempt := command.Result{HasAbortedAttempt: true}
	for name, test := range map[string]struct {
		layout           topology.Layout
		response         command.Response
		headers          string
		expectedOutcome  client.Outcome
		isCallNotApplied bool
	}{
		"async":                       {twoSites, command.Response{}, withID, client.OutcomeUnknown, true},
		"async with a token":          {twoSites, command.Response{}, withToken, client.OutcomeNotApplied, false},
		"async without a request ID":  {twoSites, command.Response{}, "", client.OutcomeNotApplied, false},
		"both sites":                  {twoSites, command.Response{BothSites: true}, withID, client.OutcomeNotApplied, false},
		"one site":                    {oneSite, command.Response{}, withID, client.OutcomeNotApplied, false},
		"revivable":                   {oneSite, command.Response{MayBeRevived: true}, withToken, client.OutcomeUnknown, true},
		"aborted attempt":             {twoSites, command.Response{Result: abortedAttempt}, withID, client.OutcomeUnknown, false},
		"aborted attempt in one site": {oneSite, command.Response{Result: abortedAttempt}, withID, client.OutcomeNotApplied, false},
		"revivable aborted attempt":   {oneSite, command.Response{Result: abortedAttempt, MayBeRevived: true}, "", client.OutcomeUnknown, false},
	} {
		t.Run(name, func(t *testing.T) {
			node := startRejectingCluster(t, test.layout, test.response).Nodes[0]
			failure := readFailure(t, sendRaw(t, node, "PUT /v1/kv/a\nIf-None-Match: *"+test.headers, ""), http.StatusPreconditionFailed)
			require.Equal(t, test.expectedOutcome, failure.Outcome)
			require.Equal(t, test.isCallNotApplied, failure.CallNotApplied)
		})
	}
}

func TestGRPCRejectionWithoutTokenIsFinalOnlyForItsCall(t *testing.T) {
	t.Parallel()
	node := startRejectingCluster(t, topology.Layout{1, 2, 3, 4}, command.Response{}).Nodes[0]
	connection, err := rpc.Endpoints{}.Dial(node.Addresses.GRPC)
	require.NoError(t, err)
	defer connection.Close()
	_, err = twinkvv1.NewKVClient(connection).Put(t.Context(), &twinkvv1.PutRequest{Key: []byte("a"), IfAbsent: true, RequestId: []byte("id")})
	details := status.Convert(err).Details()
	require.Len(t, details, 1)
	require.EqualValues(t, client.OutcomeUnknown, details[0].(*twinkvv1.Error).Outcome)
	require.True(t, details[0].(*twinkvv1.Error).CallNotApplied)
}

// The CLI uses this client. An earlier HTTP call with the request ID and without a token can arrive after a promotion.
func TestGoRejectionWithoutTokenIsFinalOnlyForItsCall(t *testing.T) {
	t.Parallel()
	withID, withToken := client.WithRequestID([]byte("id")), client.IfRecoveryToken(100_000_000)
	for name, test := range map[string]struct {
		isInBothSites   bool
		options         []client.WriteOption
		expectedOutcome client.Outcome
	}{
		"async":                      {false, []client.WriteOption{withID}, client.OutcomeUnknown},
		"async with a token":         {false, []client.WriteOption{withID, withToken}, client.OutcomeNotApplied},
		"async without a request ID": {false, nil, client.OutcomeNotApplied},
		"both sites":                 {true, []client.WriteOption{withID}, client.OutcomeNotApplied},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startRejectingCluster(t, topology.Layout{1, 2, 3, 4}, command.Response{BothSites: test.isInBothSites})
			_, err := cluster.Connect(client.Options{}).Put(t.Context(), []byte("a"), nil, append(test.options, client.IfAbsent())...)
			var rejection *client.Error
			require.ErrorAs(t, err, &rejection)
			require.Equal(t, client.CodeConditionFailed, rejection.Code)
			require.Equal(t, test.expectedOutcome, rejection.Outcome)
			require.Equal(t, test.expectedOutcome == client.OutcomeUnknown, rejection.IsCallNotApplied)
		})
	}
}

// The CLI prints only the message, and a repetition needs the token.
func TestRejectionWithoutTokenNamesToken(t *testing.T) {
	t.Parallel()
	cluster := startRejectingCluster(t, topology.Layout{1, 2, 3, 4}, command.Response{})
	_, err := cluster.Connect(client.Options{}).Put(t.Context(), []byte("a"), nil, client.IfAbsent(), client.WithRequestID([]byte("id")))
	require.ErrorContains(t, err, "recovery_token=100000000")
}

func TestReusedRequestIDIsNotAppliedOutsideSync(t *testing.T) {
	t.Parallel()
	for _, mayBeRevived := range []bool{false, true} {
		response := command.Response{MayBeRevived: mayBeRevived, Result: command.Result{Status: command.StatusRequestIDReused}}
		store := startRejectingCluster(t, topology.Layout{1, 2, 3, 4}, response).Connect(client.Options{})
		_, err := store.Put(t.Context(), []byte("a"), nil, client.WithRequestID([]byte("id")))
		require.ErrorContains(t, err, "request_id_reused (not-applied)")
	}
}

// The first call with a generated request ID gets call_not_applied, so its rejection is final.
func TestPythonClientAcceptsCallNotApplied(t *testing.T) {
	t.Parallel()
	cluster := startRejectingCluster(t, topology.Layout{1, 2, 3, 4}, command.Response{MayBeRevived: true})
	require.Contains(t, commitRejectedWriteInPython(t, cluster.Nodes[0].Addresses.HTTP, "if_recovery_token=100000000"), "RejectedError")
}

// The token that the client adds says nothing about an earlier call of another interface.
func TestPythonRejectionWithoutTokenIsFinalOnlyForItsCall(t *testing.T) {
	t.Parallel()
	twoSites, oneSite := topology.Layout{1, 2, 3, 4}, topology.Layout{1, 2}
	for name, test := range map[string]struct {
		layout                   topology.Layout
		isInBothSites            bool
		arguments, expectedError string
	}{
		"async":                      {twoSites, false, `"id"`, "OutcomeUnknownError"},
		"async with a token":         {twoSites, false, `"id", if_recovery_token=100000000`, "RejectedError"},
		"async without a request ID": {twoSites, false, "", "RejectedError"},
		"both sites":                 {twoSites, true, `"id"`, "RejectedError"},
		"one site":                   {oneSite, false, `"id"`, "RejectedError"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startRejectingCluster(t, test.layout, command.Response{BothSites: test.isInBothSites})
			require.Contains(t, commitRejectedWriteInPython(t, cluster.Nodes[0].Addresses.HTTP, test.arguments), test.expectedError)
		})
	}
}

// The proxy removes relies_on_token, which a server of version.V5 does not send. Java relies on the same flag.
func TestKnownIssueEarlierServerMakesTokenlessRejectionFinal(t *testing.T) {
	t.Parallel()
	cluster := startRejectingCluster(t, topology.Layout{1, 2, 3, 4}, command.Response{})
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cluster.Nodes[0].Addresses.HTTP})
	proxy.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		err = errors.Join(err, response.Body.Close())
		response.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(`"relies_on_token":true,`), nil)))
		response.ContentLength = -1
		response.Header.Del("Content-Length")
		return err
	}
	earlierServer := httptest.NewServer(proxy)
	defer earlierServer.Close()
	output := commitRejectedWriteInPython(t, earlierServer.Listener.Addr().String(), `"id"`)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Contains(t, output, "OutcomeUnknownError") })
}

// commitRejectedWriteInPython returns the class and the text of the error of a Transaction with arguments.
func commitRejectedWriteInPython(t *testing.T, address, arguments string) string {
	script := `
import sys
from twinkv_client import Client, Transaction, TwinkvError
client = Client([sys.argv[1]], retry_timeout=5)
try:
    client.commit(Transaction(` + arguments + `).require_absent("a").put("a", "1"))
except TwinkvError as error:
    print(type(error).__name__, error)
`
	python := exec.CommandContext(t.Context(), devtest.FindProgram(t, "python3"), "-B", "-c", script, "http://"+address)
	python.Env = append(os.Environ(), "PYTHONPATH=../../clients/python")
	output, err := python.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "code=condition_failed")
	return string(output)
}

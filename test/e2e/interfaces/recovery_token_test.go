package interfaces_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

// tokensPerGeneration is also the lowest recovery token.
const tokensPerGeneration = 100_000_000

// fetchFirstToken returns the recovery token of a cluster that has had no promotion.
func (c checker) fetchFirstToken() uint64 {
	token := c.writeKey(client.NewPut([]byte("token/"+c.t.Name()), nil)).RecoveryToken
	require.EqualValues(c.t, 1, token/tokensPerGeneration)
	return token
}

func newInsert(key string, recoveryToken uint64) *client.Transaction {
	return client.NewPut([]byte(key), []byte("1"), client.IfAbsent(), client.WithRequestID([]byte(key)), client.IfRecoveryToken(recoveryToken))
}

func requireError(t *testing.T, err error, expected client.Code) client.Error {
	failure, isFailure := errors.AsType[*client.Error](err)
	require.True(t, isFailure, "error=%v, expected code=%s", err, expected)
	require.Equal(t, expected, failure.Code, err)
	require.Equal(t, client.OutcomeNotApplied, failure.Outcome)
	return *failure
}

// checkOutdatedToken sends every kind of write through d with a token from before a promotion.
func checkOutdatedToken(t *testing.T, d namedDriver, outdated, current uint64) {
	commitInBatch := func(ctx context.Context, transaction *client.Transaction) (client.WriteResult, error) {
		results, err := d.RunBatch(ctx, []client.Operation{{Transaction: transaction}})
		require.NoError(t, err)
		return results[0].Write, results[0].Err
	}
	for _, commit := range []func(context.Context, *client.Transaction) (client.WriteResult, error){d.WriteKey, d.Commit, commitInBatch} {
		replayed, err := commit(t.Context(), newInsert("kept-"+d.name, outdated))
		require.NoError(t, err, d.name)
		require.Equal(t, current, replayed.RecoveryToken, d.name)
		deletion := client.NewDelete([]byte("kept-"+d.name), client.IfRecoveryToken(outdated))
		for _, write := range []*client.Transaction{newInsert("dropped-"+d.name, outdated), deletion} {
			rejection := requireError(t, getError(commit(t.Context(), write)), client.CodeRecoveryTokenChanged)
			if d.name != "cli" { // It prints only the message of an error.
				require.Equal(t, current, rejection.RecoveryToken, d.name)
				require.Equal(t, replayed.StateID, rejection.StateID, d.name)
				require.False(t, rejection.BothSites, d.name)
			}
		}
	}
}

func TestRecoveryTokenAcrossPromotion(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{ShardCount: 4})
	proxy := f.StartProxy()
	drivers := append(connectDrivers(f, "west-1"),
		namedDriver{newGRPCDriver(t, proxy.GRPCAddress), "grpc-proxy"}, namedDriver{httpDriver{"http://" + proxy.HTTPAddress}, "http-proxy"})
	token := drivers[0].driver.(goDriver).GetRecoveryToken()
	clusterID := base.ClusterID(drivers[0].driver.(goDriver).GetClusterID())
	require.EqualValues(t, tokensPerGeneration+recoverytoken.ComputeOffset(clusterID), token)
	for _, d := range drivers {
		key := "kept-" + d.name
		absent := requireError(t, getError(d.Get(f.Context, []byte(key))), client.CodeNotFound)
		result, err := d.WriteKey(f.Context, newInsert(key, token))
		require.NoError(t, err, d.name)
		item, err := d.Get(f.Context, []byte(key))
		require.NoError(t, err, d.name)
		require.Equal(t, []uint64{token, token}, []uint64{result.RecoveryToken, item.RecoveryToken}, d.name)
		rejection := requireError(t, getError(d.WriteKey(f.Context, client.NewDelete([]byte(key), client.IfAbsent()))), client.CodeConditionFailed)
		if d.name != "cli" {
			require.Equal(t, []uint64{token, token, result.StateID}, []uint64{absent.RecoveryToken, rejection.RecoveryToken, rejection.StateID}, d.name)
			require.True(t, rejection.BothSites, d.name)
		}
	}
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	for _, d := range drivers {
		require.NoError(t, getError(drivers[0].Commit(f.Context, newInsert("dropped-"+d.name, token))))
	}
	require.NoError(t, getError(drivers[0].Commit(f.Context, newInsert("reapplied", token))))
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	f.RunCommand("dr", "promote")

	for _, d := range drivers {
		result, err := d.WriteKey(f.Context, newInsert("new-"+d.name, 0))
		// A gRPC or HTTP connection may have delayed the call since before the promotion. The refusal ends that connection.
		if err != nil && d.name != "go" && d.name != "cli" {
			requireError(t, err, client.CodeUnavailable)
			require.ErrorContains(t, err, "before a promotion", d.name)
			result, err = d.WriteKey(f.Context, newInsert("new-"+d.name, 0))
		}
		require.NoError(t, err, "a write without a token of %s", d.name)
		require.Greater(t, result.RecoveryToken, token)
		checkOutdatedToken(t, d, token, result.RecoveryToken)
	}

	exportPath := filepath.Join(t.TempDir(), "dropped.jsonl")
	export := devtest.RunCommand(t, f.Cluster, "dr", "reconcile", filepath.Join(f.Cluster.GetDirectory(), "data"))
	require.NoError(t, os.WriteFile(exportPath, []byte(export.Stdout), 0o600))
	applied := devtest.RunCommand(t, f.Cluster, "dr", "reconcile", "apply", exportPath)
	require.NoError(t, getError(drivers[0].Commit(f.Context, newInsert("reapplied", token))), applied.Stderr)
	for _, d := range drivers {
		requireError(t, getError(d.Get(f.Context, []byte("dropped-"+d.name))), client.CodeNotFound)
	}
}

func TestRecoveryTokenOfAnotherClusterIsOutdated(t *testing.T) {
	t.Parallel()
	replaced, f := e2e.Start(t, devcluster.Options{ShardCount: 1}), e2e.Start(t, devcluster.Options{ShardCount: 1})
	payment, err := connectDrivers(replaced, "east-1")[0].WriteKey(replaced.Context, newInsert("payment", 0))
	require.NoError(t, err)
	for _, d := range connectDrivers(f, "east-1") {
		// The second token is that of cluster version 5, and the third follows a promotion.
		for index, token := range []uint64{payment.RecoveryToken, tokensPerGeneration, payment.RecoveryToken + tokensPerGeneration} {
			key := d.name + strconv.Itoa(index)
			requireError(t, getError(d.WriteKey(f.Context, newInsert(key, token))), client.CodeRecoveryTokenChanged)
			require.NoError(t, getError(d.WriteKey(f.Context, newInsert(key, checker{d, t}.fetchFirstToken()))))
		}
	}
}

func TestFeedForAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{ShardCount: 1})
	d := httpDriver{"http://" + f.FindServer("east-1").HTTPAddress}
	err := getError(d.sendRequest(f.Context, http.MethodGet, "/v1/feed", http.Header{"If-Twinkv-Cluster-Id": {"1"}}, nil))
	require.ErrorContains(t, err, "this is cluster_id=")
}

func TestInvalidRecoveryTokenIsRefused(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{ShardCount: 1})
	d := httpDriver{"http://" + f.FindServer("east-1").HTTPAddress}
	futureToken := strconv.FormatUint(checker{d, t}.fetchFirstToken()+8*tokensPerGeneration, 10)
	for _, test := range []struct{ method, path, token, body, expected string }{
		{http.MethodPut, "/v1/kv/key", "null", "", "expected the recovery_token of a response"},
		{http.MethodPut, "/v1/kv/key", "0", "", "expected the recovery_token of a response"},
		{http.MethodPut, "/v1/kv/key", "", "", "expected one non-empty value"},
		{http.MethodPut, "/v1/kv/key", futureToken, "", "may belong to another cluster"},
		{http.MethodGet, "/v1/kv/key", "100000000", "", "applies only to writes"},
		{http.MethodPost, "/v1/batch", "100000000", "{}", "use the field of the document"},
		{http.MethodPost, "/v1/txn", "100000000", `{"if_recovery_token":5}`, "differs from the document's"},
	} {
		header := http.Header{"Twinkv-If-Recovery-Token": {test.token}, "Twinkv-Timeout": {"2s"}}
		require.ErrorContains(t, getError(d.sendRequest(f.Context, test.method, test.path, header, []byte(test.body))), test.expected)
	}
	requireError(t, getError(d.Commit(f.Context, newInsert("key", 1<<53))), client.CodeInvalid)
	f.RequireRefusal(2, "--if-recovery-token", "put", "key", "value", "--if-recovery-token=")
	requireError(t, getError(d.Get(f.Context, []byte("key"))), client.CodeNotFound)
}

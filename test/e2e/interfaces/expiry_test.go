package interfaces_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

func formatTTL(write client.Write) string {
	if write.TTL == 0 {
		return ""
	}
	return write.TTL.String()
}

// parseExpiry returns the zero time for an empty text.
func parseExpiry(text string) time.Time {
	parsed, _ := time.Parse(time.RFC3339, text)
	return parsed
}

func (c checker) getExpiry(key []byte) time.Time {
	item, err := c.Get(c.t.Context(), key)
	require.NoError(c.t, err)
	return item.ExpiresAt
}

func checkExpiry(c checker) {
	ctx, start := c.t.Context(), time.Now().Truncate(time.Millisecond)
	put, batched, counter, replaced := c.makeKey("{a}put"), c.makeKey("{a}batched"), c.makeKey("{a}counter"), c.makeKey("{a}replaced")
	addToCounter := func(ttl time.Duration) {
		_, err := c.Commit(ctx, &client.Transaction{Writes: []client.Write{{Key: counter, Add: &client.Addition{Amount: 1}, TTL: ttl}}})
		require.NoError(c.t, err)
	}
	c.writeKey(client.NewPut(put, nil, client.WithTTL(time.Hour)))
	addToCounter(time.Hour)
	results, err := c.RunBatch(ctx, []client.Operation{{Transaction: client.NewPut(batched, nil, client.WithTTL(time.Hour))}, {GetKey: put}})
	require.NoError(c.t, err)
	require.Equal(c.t, c.getExpiry(put), results[1].Item.ExpiresAt)
	page, err := c.Scan(ctx, client.ScanOptions{Prefix: c.makeKey("")})
	require.NoError(c.t, err)
	require.Len(c.t, page.Items, 3)
	addToCounter(0)
	for _, item := range page.Items {
		require.WithinRange(c.t, item.ExpiresAt, start.Add(time.Hour), time.Now().Add(time.Hour))
		require.Equal(c.t, item.ExpiresAt, c.getExpiry(item.Key))
	}

	c.writeKey(client.NewPut(replaced, nil, client.WithTTL(time.Second)))
	c.writeKey(client.NewPut(replaced, nil))
	shortPut, sentAt := client.NewPut(put, nil, client.WithTTL(time.Second), client.WithRequestID(put)), time.Now()
	version := c.writeKey(shortPut).Version
	require.Eventually(c.t, func() bool {
		_, err := c.Get(ctx, put)
		return client.GetCode(err) == client.CodeNotFound
	}, time.Minute, 50*time.Millisecond)
	require.GreaterOrEqual(c.t, time.Since(sentAt), time.Second)
	require.Equal(c.t, version, c.writeKey(shortPut).Version)
	c.requireAbsent(put)
	require.Zero(c.t, c.getExpiry(replaced))
	shortPut.Writes[0].TTL = time.Hour
	c.requireRefusedWrite(client.CodeRequestIDReused, shortPut)
	_, err = c.Commit(ctx, client.NewDelete(batched, client.WithTTL(time.Second)))
	require.Contains(c.t, c.requireRefusal(client.CodeInvalid, err).Message, "a delete with a ttl")
}

func TestInvalidTTLIsRefused(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 4, ControllersPerSite: 1})
	node, store, key := f.FindServer("east-1"), f.ConnectClient(), []byte("key")
	overHTTP, overGRPC := httpDriver{"http://" + node.HTTPAddress}, newGRPCDriver(t, node.GRPCAddress)
	requireRefusal := func(_ any, err error) {
		t.Helper()
		require.Equal(t, client.CodeInvalid, client.GetCode(convertStatus(err)), err)
		require.ErrorContains(t, err, "ttl")
	}
	for _, text := range []string{"0", "0s", "-1s", "90", "30d", "876001h", "9999999h"} {
		f.RequireRefusal(2, "expected a positive duration", "put", "key", "value", "--ttl="+text)
		requireRefusal(overGRPC.service.Put(f.Context, &twinkvv1.PutRequest{Key: key, Ttl: text}))
		requireRefusal(overHTTP.sendRequest(f.Context, http.MethodPut, "/v1/kv/key", http.Header{"Twinkv-TTL": {text}}, nil))
		document := []byte(`{"writes": [{"key": "key", "value": "", "ttl": "` + text + `"}]}`)
		requireRefusal(overHTTP.sendRequest(f.Context, http.MethodPost, "/v1/txn", http.Header{}, document))
	}
	document := encodeTransaction(client.NewPut(key, nil))
	requireRefusal(overHTTP.sendRequest(f.Context, http.MethodPost, "/v1/txn", http.Header{"Twinkv-TTL": {"1h"}}, document))
	requireRefusal(store.Put(f.Context, key, nil, client.WithTTL(-time.Nanosecond)))
	require.Empty(t, f.RunCommand("export", "--live"))
}

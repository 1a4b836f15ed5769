package interfaces_test

import (
	"bytes"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
)

var benchmarkOperations = []struct {
	name      string
	timeCall  func(timedCall) time.Duration
	isCLIOnly bool
}{
	{name: "get", timeCall: func(c timedCall) time.Duration { return c.timeGet(false, client.Snapshot{}) }},
	{name: "both-sites get", timeCall: func(c timedCall) time.Duration { return c.timeGet(true, client.Snapshot{}) }},
	{name: "tagged scan", timeCall: func(c timedCall) time.Duration { return c.timeScan(c.taggedPrefix) }},
	{name: "untagged scan", timeCall: func(c timedCall) time.Duration { return c.timeScan(c.untaggedPrefix) }},
	{name: "snapshot get", timeCall: func(c timedCall) time.Duration { return c.timeGet(false, c.snapshot) }},
	{name: "export", timeCall: timedCall.timeExport, isCLIOnly: true},
	{name: "put", timeCall: func(c timedCall) time.Duration { return c.timePut() }},
	{name: "put-if-absent", timeCall: timedCall.timePutIfAbsent},
	{name: "put-if-version", timeCall: timedCall.timePutIfVersion},
	{name: "delete", timeCall: timedCall.timeDelete},
	{name: "add and put", timeCall: timedCall.timeAdd},
	{name: "transaction", timeCall: timedCall.timeTransaction},
	{name: "batch", timeCall: timedCall.timeBatch},
	{name: "import", timeCall: timedCall.timeImport, isCLIOnly: true},
}

// timedCall is one operation on one keyGroup.
type timedCall struct {
	b      *testing.B
	driver driver
	// store prepares keys before the timing starts.
	store *client.Client
	*keyGroup
}

// timeRequest returns the duration of sendRequest, which must succeed.
func (c timedCall) timeRequest(sendRequest func() error) time.Duration {
	start := time.Now()
	require.NoError(c.b, sendRequest())
	return time.Since(start)
}

func (c timedCall) timeGet(requireBothSites bool, snapshot client.Snapshot) time.Duration {
	var value []byte
	duration := c.timeRequest(func() (err error) {
		value, err = c.readValue(requireBothSites, snapshot)
		return err
	})
	require.True(c.b, bytes.Equal(c.value, value))
	return duration
}

func (c timedCall) readValue(requireBothSites bool, snapshot client.Snapshot) ([]byte, error) {
	ctx, key, token := c.b.Context(), c.getFirstKey(), snapshot.String()
	switch d := c.driver.(type) {
	case grpcDriver:
		response, err := d.service.Get(ctx, &twinkvv1.GetRequest{Key: key, RequireBothSites: requireBothSites, Snapshot: token})
		return response.GetValue(), err
	case httpDriver:
		header := http.Header{"Twinkv-Require-Both-Sites": {strconv.FormatBool(requireBothSites)}}
		if token != "" {
			header.Set("Twinkv-Snapshot", token)
		}
		return d.sendRequest(ctx, http.MethodGet, "/v1/kv/"+string(key), header, nil)
	case cliDriver:
		arguments := []string{"get", string(key), "--output=table", "--raw", "--require-both-sites=" + strconv.FormatBool(requireBothSites)}
		if token != "" {
			arguments = append(arguments, "--snapshot", token)
		}
		return d.runCommand(ctx, nil, arguments...)
	default:
		view := c.store.WithSnapshot(snapshot)
		if requireBothSites {
			view = view.WithBothSites()
		}
		item, err := view.Get(ctx, key)
		return item.Value, err
	}
}

func (c timedCall) timeScan(prefix string) time.Duration {
	return c.timeRequest(func() error {
		options, itemCount := client.ScanOptions{Prefix: []byte(prefix)}, 0
		for hasNextPage := true; hasNextPage; hasNextPage = len(options.Cursor) > 0 {
			page, err := c.driver.Scan(c.b.Context(), options)
			if err != nil {
				return err
			}
			itemCount, options.Cursor = itemCount+len(page.Items), page.Cursor
		}
		require.Equal(c.b, keyCountPerGroup, itemCount)
		return nil
	})
}

func (c timedCall) timePut(options ...client.WriteOption) time.Duration {
	put := client.NewPut(c.getFirstKey(), c.value, options...)
	return c.timeRequest(func() error { return getError(c.driver.WriteKey(c.b.Context(), put)) })
}

func (c timedCall) timePutIfAbsent() time.Duration {
	require.NoError(c.b, getError(c.store.Delete(c.b.Context(), c.getFirstKey())))
	return c.timePut(client.IfAbsent())
}

func (c timedCall) timePutIfVersion() time.Duration {
	item, err := c.store.Get(c.b.Context(), c.getFirstKey())
	require.NoError(c.b, err)
	return c.timePut(client.IfVersion(item.Version))
}

func (c timedCall) timeDelete() time.Duration {
	require.NoError(c.b, getError(c.store.Put(c.b.Context(), c.getFirstKey(), c.value)))
	return c.timeRequest(func() error { return getError(c.driver.WriteKey(c.b.Context(), client.NewDelete(c.getFirstKey()))) })
}

func (c timedCall) timeCommit(writes ...client.Write) time.Duration {
	return c.timeRequest(func() error { return getError(c.driver.Commit(c.b.Context(), &client.Transaction{Writes: writes})) })
}

func (c timedCall) timeAdd() time.Duration {
	return c.timeCommit(client.Write{Key: []byte("sum" + c.taggedPrefix), Add: &client.Addition{Amount: 1}}, c.taggedWrites[0])
}

func (c timedCall) timeTransaction() time.Duration { return c.timeCommit(c.taggedWrites...) }

func (c timedCall) timeBatch() time.Duration {
	return c.timeRequest(func() error {
		results, err := c.driver.RunBatch(c.b.Context(), c.untaggedPuts)
		for _, result := range results {
			require.NoError(c.b, result.Err)
		}
		return err
	})
}

func (c timedCall) timeImport() time.Duration {
	return c.timeRequest(func() error {
		return getError(c.driver.(cliDriver).runCommand(c.b.Context(), c.jsonLines, "import", "--overwrite"))
	})
}

func (c timedCall) timeExport() time.Duration {
	return c.timeRequest(func() error {
		output, err := c.driver.(cliDriver).runCommand(c.b.Context(), nil, "export", c.untaggedPrefix)
		require.Equal(c.b, keyCountPerGroup, bytes.Count(output, []byte("\n")), err)
		return err
	})
}

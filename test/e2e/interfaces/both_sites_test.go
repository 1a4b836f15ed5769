package interfaces_test

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/test/e2e"
)

// listBothSitesReads returns every form of a read of key, each with a parameter that requires both sites.
func listBothSitesReads(t *testing.T, drivers []namedDriver, key string) map[string]func(isRequired bool) error {
	ctx, keyBytes := t.Context(), []byte(key)
	connected, service := drivers[0].driver.(goDriver).Client, drivers[1].driver.(grpcDriver).service
	views := map[bool]*client.Client{false: connected, true: connected.WithBothSites()}
	sendHTTP := func(isRequired bool, method, path, body string) ([]byte, error) {
		header := http.Header{"Twinkv-Require-Both-Sites": {strconv.FormatBool(isRequired)}}
		return drivers[2].driver.(httpDriver).sendRequest(ctx, method, path, header, []byte(body))
	}
	runCLI := drivers[3].driver.(cliDriver).runCommand
	formatFlag := func(isRequired bool) string { return "--require-both-sites=" + strconv.FormatBool(isRequired) }
	formatBatch := func(isRequired bool) string {
		return `{"operations":[{"get":{"key":"` + key + `","require_both_sites":` + strconv.FormatBool(isRequired) + `}}]}`
	}
	runGRPCBatch := func(isRequiredByBatch, isRequiredByGet bool) error {
		get := &twinkvv1.Operation_Get{Get: &twinkvv1.GetRequest{Key: keyBytes, RequireBothSites: isRequiredByGet}}
		response, err := service.Batch(ctx,
			&twinkvv1.BatchRequest{Operations: []*twinkvv1.Operation{{Kind: get}}, RequireBothSites: isRequiredByBatch})
		if err == nil && response.Results[0].GetError() != nil {
			return convertErrorMessage(response.Results[0].GetError())
		}
		return err
	}
	return map[string]func(bool) error{
		"go get":  func(r bool) error { return getError(views[r].Get(ctx, keyBytes)) },
		"go scan": func(r bool) error { return getError(views[r].Scan(ctx, client.ScanOptions{Prefix: keyBytes})) },
		"go batch": func(r bool) error {
			return getBatchError(connected.RunBatch(ctx, []client.Operation{{GetKey: keyBytes, RequireBothSites: r}}))
		},
		"grpc get": func(r bool) error {
			return convertStatus(getError(service.Get(ctx, &twinkvv1.GetRequest{Key: keyBytes, RequireBothSites: r})))
		},
		"grpc scan": func(r bool) error {
			return convertStatus(getError(service.Scan(ctx, &twinkvv1.ScanRequest{Prefix: keyBytes, RequireBothSites: r})))
		},
		"grpc batch":     func(r bool) error { return runGRPCBatch(r, false) },
		"grpc batch get": func(r bool) error { return runGRPCBatch(false, r) },
		"http get":       func(r bool) error { return getError(sendHTTP(r, http.MethodGet, "/v1/kv/"+key, "")) },
		"http scan":      func(r bool) error { return getError(sendHTTP(r, http.MethodGet, "/v1/scan?prefix="+key, "")) },
		"http batch": func(r bool) error {
			return getBatchError(decodeBatchResult(sendHTTP(r, http.MethodPost, "/v1/batch", formatBatch(false))))
		},
		"cli get":  func(r bool) error { return getError(runCLI(ctx, nil, "get", key, formatFlag(r))) },
		"cli scan": func(r bool) error { return getError(runCLI(ctx, nil, "scan", key, formatFlag(r))) },
		"cli batch": func(r bool) error {
			return getBatchError(decodeBatchResult(runCLI(ctx, []byte(formatBatch(r)), "batch")))
		},
	}
}

func getError[T any](_ T, err error) error { return err }

func getBatchError(results []client.OperationResult, err error) error {
	if err != nil {
		return err
	}
	return results[0].Err
}

func TestReadsRequireBothSites(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{ShardCount: 4})
	drivers := connectDrivers(f, "east-1")
	reads := listBothSitesReads(t, drivers, "balance")
	_, err := drivers[0].Commit(t.Context(), client.NewPut([]byte("balance"), []byte("100")))
	require.NoError(t, err)
	for name, runRead := range reads {
		require.NoError(t, runRead(true), name)
	}

	require.NoError(t, f.Cluster.CutLink(t.Context(), link.Cut{}))
	f.WaitForMode("async")
	_, err = drivers[0].Commit(t.Context(), client.NewPut([]byte("balance"), []byte("70")))
	require.NoError(t, err)
	for name, runRead := range reads {
		require.NoError(t, runRead(false), name)
		require.Equal(t, client.CodeSecondaryUnavailable, client.GetCode(runRead(true)), name)
	}
}

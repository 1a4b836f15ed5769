package interfaces_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

// The values pass through every interface, refusals, a snapshot, log replay and a promotion.
func TestValuesAreNotLogged(t *testing.T) {
	// The marker has a multiple of three bytes, so a repetition has the same base64 text.
	marker := []byte("PRIVATE-IBAN")
	value := bytes.Repeat(marker, 8)
	f := e2e.Start(t, devcluster.Options{NodeCount: 6})
	drivers := connectDrivers(f, "west-1")
	for _, through := range drivers {
		key := []byte(through.name)
		_, err := through.WriteKey(f.Context, client.NewPut(key, value, client.WithRequestID(key)))
		require.NoError(t, err)
		for _, refused := range []*client.Transaction{
			client.NewPut(key, value, client.IfAbsent()), client.NewPut(key, marker, client.WithRequestID(key)),
			client.NewPut(nil, value), client.NewPut(key, bytes.Repeat(marker, 100_000)),
		} {
			_, err := through.Commit(f.Context, refused)
			require.Error(t, err)
			require.NotContains(t, err.Error(), string(marker))
		}
	}
	_, err := drivers[2].driver.(httpDriver).sendRequest(f.Context, http.MethodPost, "/v1/txn", http.Header{}, fmt.Appendf(nil, `{"writes":[{"value_base64":%q}]}`, value))
	require.Equal(t, client.CodeInvalid, client.GetCode(err))

	require.NoError(t, f.Cluster.WipeProcesses(f.Context, "west-2"))
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east-1"))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, "west-2", "east-1"))
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return !status.Degraded && status.UnsettledShardCount == 0 && strings.Contains(f.Cluster.ReadLogTail("west-2", 1000), "serving")
	})
	require.NoError(t, f.Cluster.KillProcesses(f.Context, "east"))
	for _, arguments := range [][]string{{"dr", "fence", "--confirm-primary-fenced", "dev", "--no-evidence"}, {"dr", "promote"}} {
		f.RunCommand(arguments...)
	}
	item, err := drivers[0].Get(f.Context, []byte("cli"))
	require.NoError(t, err)
	require.Equal(t, value, item.Value)

	processes, err := f.Cluster.ListProcesses("all")
	require.NoError(t, err)
	for _, process := range processes {
		log, err := os.ReadFile(f.Cluster.GetLogPath(process.Name))
		require.NoError(t, err)
		require.NotEmpty(t, log)
		for _, text := range []string{string(marker), hex.EncodeToString(marker), base64.StdEncoding.EncodeToString(marker), strings.Trim(fmt.Sprintf("%d", marker), "[]")} {
			require.NotContains(t, string(log), text, process.Name)
		}
	}
}

package access

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/net/security"
)

func makeGuard(log *Log, name string) *Guard {
	identity := security.Identity{Name: name, Role: security.RoleRead, Prefixes: []string{"own/"}}
	return &Guard{identity: identity, account: log.getAccount(identity)}
}

func TestFloodIsBoundedAndHidesNoOtherCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secondCount, floodRate = 100, 1000
		var output bytes.Buffer
		log := NewLog(slog.New(slog.NewJSONHandler(&output, nil)), nil)
		flooding, other := makeGuard(log, "flooding"), makeGuard(log, "other")
		for second := range secondCount {
			for index := range floodRate {
				require.Error(t, flooding.CheckPrefix(OperationScan, fmt.Append(nil, "foreign/", second, index, string(make([]byte, 4000)))))
			}
			other.RecordScan(fmt.Append(nil, "own/", second), "", Counts{RequestCount: 1})
			time.Sleep(time.Second)
		}
		time.Sleep(summaryInterval)
		synctest.Wait()
		lineCounts, requestCounts := map[string]int{}, map[string]int{}
		for text := range bytes.Lines(output.Bytes()) {
			var line struct {
				Identity, Prefix string
				RequestCount     int `json:"request_count"`
			}
			require.NoError(t, json.Unmarshal(text, &line))
			require.Regexp(t, "^(own|foreign)/", line.Prefix)
			require.Less(t, len(text), 1500)
			lineCounts[line.Identity]++
			requestCounts[line.Identity] += line.RequestCount
		}
		require.Equal(t, map[string]int{"flooding": secondCount * floodRate, "other": secondCount}, requestCounts)
		require.Equal(t, secondCount, lineCounts["other"])
		require.LessOrEqual(t, lineCounts["flooding"], lineBurst+secondCount*lineRate+secondCount/10+1)
	})
}

type blockedWriter chan struct{}

func (w blockedWriter) Write(data []byte) (int, error) {
	<-w
	return len(data), nil
}

func TestBlockedOutputDelaysNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := make(blockedWriter)
		guard := makeGuard(NewLog(slog.New(slog.NewJSONHandler(output, nil)), nil), "reader")
		guard.RecordScan([]byte("own/"), "", Counts{RequestCount: 1})
		time.Sleep(2 * eventInterval)
		require.ErrorIs(t, guard.CheckKey(OperationGet, []byte("own")), security.ErrForbidden)
		close(output)
	})
}

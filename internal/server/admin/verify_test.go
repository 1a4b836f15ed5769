package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/server/adminpb"
)

func TestChecksumsFailOnlyOnceDiskStalls(t *testing.T) {
	for _, stallDelay := range []time.Duration{time.Minute, 2 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			startTime, sentCount := time.Now(), 0
			send := func(response *adminpb.ComputeChecksumsResponse) error {
				sentCount++
				require.Equal(t, stallDelay < time.Hour, response.IsDiskStalled)
				require.InDelta(t, min(stallDelay, time.Hour), time.Since(startTime), float64(stallPollInterval))
				return nil
			}
			isDiskStalled := func(context.Context) bool { return time.Since(startTime) >= stallDelay }
			require.NoError(t, sendChecksums(t.Context(), send, isDiskStalled, func(context.Context) (*adminpb.ComputeChecksumsResponse, error) {
				time.Sleep(time.Hour)
				return &adminpb.ComputeChecksumsResponse{}, nil
			}))
			require.Equal(t, 1, sentCount)
			require.Equal(t, time.Hour, time.Since(startTime), "the call outlasts its reads")
		})
	}
}

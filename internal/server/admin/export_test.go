package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/server/adminpb"
)

func TestExportSendsHeartbeatsOnlyWithProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sentCount := 0
		reportProgress := makeHeartbeatSender(func(*adminpb.CopyShardResponse) error {
			sentCount++
			return nil
		})
		for range 100 {
			time.Sleep(exportHeartbeatInterval / 10)
			reportProgress()
		}
		time.Sleep(time.Minute)
		require.Equal(t, 10, sentCount)
	})
}

package inputage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/periodic"
)

func TestRequestAfterIdlePeriodHasNoAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector PauseDetector
		address := localAddress{connection: WrapConnection(nil, time.Now(), MaxAge)}
		go detector.DetectPauses(t.Context(), periodic.WaitForInterval)
		time.Sleep(time.Minute)
		ctx := detector.AnnotateContext(t.Context(), address)
		require.Zero(t, GetAge(ctx))
		time.Sleep(time.Second)
		require.Equal(t, time.Second, GetAge(ctx))
	})
}

func TestBacklogHasAgeOfPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector PauseDetector
		address := localAddress{connection: WrapConnection(nil, time.Now(), MaxAge)}
		getAgeAfter := func(delay time.Duration) time.Duration {
			time.Sleep(delay)
			return GetAge(detector.AnnotateContext(t.Context(), address))
		}
		require.Zero(t, getAgeAfter(0))
		require.Equal(t, time.Minute, getAgeAfter(time.Minute))
		require.Equal(t, 2*time.Minute, getAgeAfter(time.Minute), "a second pause interrupts the backlog of the first")
		require.Equal(t, 2*time.Minute+backlogDuration/2, getAgeAfter(backlogDuration/2))
		require.Zero(t, getAgeAfter(backlogDuration/2))
		require.Equal(t, time.Second, getAgeAfter(time.Second))
		address.connection = WrapConnection(nil, time.Now(), MaxAge)
		require.Zero(t, getAgeAfter(0), "a connection from after the pause has no backlog")
	})
}

package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/timing"
)

func TestSilenceOfOneNodeKeepsTheFastTimeoutOfOthers(t *testing.T) {
	r := &Router{}
	lossy, healthy := &peer{router: r}, &peer{router: r}
	lossy.recordSilence(0)
	require.True(t, lossy.allowsFastFailure(sweepInterval), "the node's other connections are still silent")
	require.False(t, lossy.allowsFastFailure(time.Second))
	for now := time.Second; now < 3*timing.FastDetectionBackoff; now += time.Second {
		lossy.recordSilence(now)
		require.True(t, healthy.allowsFastFailure(now), "now=%s", now)
	}
}

func TestSilenceOfTwoNodesSuspendsTheFastTimeoutOfAll(t *testing.T) {
	r := &Router{}
	first, second, third := &peer{router: r}, &peer{router: r}, &peer{router: r}
	first.recordSilence(0)
	second.recordSilence(10 * time.Second)
	require.False(t, third.allowsFastFailure(11*time.Second))
	require.True(t, third.allowsFastFailure(11*time.Second+timing.FastDetectionBackoff))
}

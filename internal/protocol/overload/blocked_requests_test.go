package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
)

func TestKnownIssueBlockedShardShedsOtherWrites(t *testing.T) {
	countRefusals := func(blockedCount int) int {
		var m queueModel
		for range blockedCount {
			m.limiter.AcceptRequest(0)
			m.runFor(20*time.Millisecond, 10, func() int { return 0 })
		}
		m.runFor(15*time.Second, 10, func() int { return 0 })
		for range 100 {
			m.runFor(time.Millisecond, 10, func() int { return 1 })
			m.runFor(49*time.Millisecond, 10, func() int { return 0 })
		}
		return m.refusedCount
	}
	require.Zero(t, countRefusals(minAcceptedLimit/2))
	refusedCount := countRefusals(2 * minAcceptedLimit)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Zero(t, refusedCount) })
}

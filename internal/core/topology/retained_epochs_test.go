package topology

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// A node refuses a cursor above the retained epoch of its generation with changes_lost.
func TestKnownIssueFifthPromotionEndsRetainedCursor(t *testing.T) {
	var retained RetainedEpochs
	for generation := range base.Epoch(4) {
		retained = retained.AddPromotion(100 * (generation + 1))
	}
	require.EqualValues(t, 100, retained.FindRetainedEpoch(1, 5))
	retained = retained.AddPromotion(500)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.EqualValues(t, 100, retained.FindRetainedEpoch(1, 6)) })
}

package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// No script reproduces this seed yet, so a change to a state machine can move the failure to another seed.
func TestKnownIssueConsistentPromotionRefusesWithoutMissingWrite(t *testing.T) {
	t.Parallel()
	_, err := Run(DrawGuardedOptions(45000553), func(c *Cluster) { c.RunWithStatusChecks(RunRandomPromotion) })
	if err != nil {
		require.ErrorContains(t, err, "nothing justifies the refusal")
	}
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

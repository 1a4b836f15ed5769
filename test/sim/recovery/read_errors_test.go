package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/dev/knownissue"
)

// No directed schedule is known, so a change of the random stream can hide this bug.
func TestKnownIssueScanStaysBlockedAfterReadErrors(t *testing.T) {
	result := runSeedProcess(t, 99001011, "-ledger-share=0.5")
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotContains(t, result.Error, "waited 1m0s for the scans of bank/") })
}

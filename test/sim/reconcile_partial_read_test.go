package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/dev/knownissue"
)

func TestKnownIssueReadsSeePartsOfReappliedTransaction(t *testing.T) {
	runLargeTransactionTest(t, func(s *reconciledShard, file []byte) {
		s.applyFirstParts(file)
		keyCount := len(s.readContents())
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Contains(t, []int{0, largeKeyCount}, keyCount) })
	})
}

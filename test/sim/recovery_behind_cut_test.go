package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/dev/knownissue"
)

func TestKnownIssueRecoveryBehindCutLinkNeedsSecondaryVoter(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		survivor, partner := s.GetLayout(0)[0], s.GetLayout(0)[1]
		s.cutLinkUntilAsync()
		thirdVoter := s.waitForThirdVoter()
		s.commitTransaction(s.makePut("payment0", 0))
		partner.holdDown()
		thirdVoter.holdDown()
		s.RunFor(5 * time.Second)
		lastIndex := survivor.GetGroup(0).GetLastID().Index
		s.recoverWithout(partner.Spec.Name, thirdVoter.Spec.Name)
		s.RunFor(time.Minute)
		commitIndex := survivor.GetGroup(0).GetCommitIndex()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Greater(t, commitIndex, lastIndex) })
	})
}

package recovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

// crashScript is the only script with transactions across tags.
const crashScript = "crashes-during-transfers"

// Few random seeds have such a crash.
func TestApplyAfterCrashesDuringTransfers(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			assert.Positive(t, runChild(t, seed, "-script="+crashScript).Counts["reconcile"])
		})
	}
}

func (s *scenario) repeatCrashes() {
	for range 4 {
		s.promotion = nil
		s.waitForReplicas()
		o := s.startOutage()
		o.crashDuringTransfers()
		o.stopTraffic()
		s.promoteAfterOutage(o)
		s.finishRecovery()
	}
}

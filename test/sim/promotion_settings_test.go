package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/failover"
)

// A promotion keeps a hold of writes only if no survivor has received its end.
func TestPromotionUsesNewestSurvivingSettings(t *testing.T) {
	for _, informedIndex := range []int{-1, 0, 2} {
		t.Run(fmt.Sprint("informedIndex=", informedIndex), func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) {
				s.RunAdmin(&twinkvv1.UpdateSettingsRequest{Settings: &twinkvv1.Settings{WritesHeld: new(true)}})
				s.RunFor(time.Second)
				for index, p := range s.GetSiteNodes(west) {
					if index != informedIndex {
						s.Network.Block(s.GetSite(east), []*Process{p})
					}
				}
				s.ResumeWrites()
				s.RunFor(500 * time.Millisecond)
				s.Network.CutLink()
				for _, p := range s.GetSiteNodes(west) {
					p.Kill()
					p.Start()
				}
				s.RunFor(time.Second)
				s.promoteAfterLoss(east, failover.PromoteOptions{})
				require.Equal(t, informedIndex < 0, s.ReadPlan().Report.HoldWrites)
				if informedIndex < 0 {
					s.ResumeWrites()
				}
				s.commitTransaction(s.makePut("key0", 0))
			})
		})
	}
}

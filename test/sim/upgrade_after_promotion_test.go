package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover"
)

func TestRefusedApplyAndFinalizeAdviseRejoinOnEmptyDisks(t *testing.T) {
	runReconcileTest(t, reconcileVersion3Options, func(s *reconciledShard) {
		restoreLink := s.cutLinkUntilAsync()
		s.commitTransaction(s.makeAddition("balance0", 5))
		s.commitTransaction(s.makeAddition("balance0", 2), command.Write{Key: s.makeKey("absent0"), Delete: true})
		s.promoteAfterLoss(east, failover.PromoteOptions{})
		file, _ := s.exportDisks(s.GetSiteNodes(east)...)
		for _, p := range s.GetSite(west) {
			p.Kill()
			p.Versions = version.GetSupported()
			p.Start()
			s.RunFor(5 * time.Second)
		}
		_, applyError := s.tryApply(file, false)
		for _, err := range []error{applyError, s.TryAdmin(&twinkvv1.FinalizeUpgradeRequest{})} {
			require.ErrorContains(t, err, "or on empty ones, and run `twinkv dr rejoin`")
			require.NotContains(t, err.Error(), "remove")
		}

		for _, p := range s.GetSite(east) {
			p.WipeDisk()
			p.Versions = version.GetSupported()
		}
		restoreLink()
		s.Rejoin(east)
		s.WaitUntilSettled()
		s.RunAdmin(&twinkvv1.FinalizeUpgradeRequest{})
		s.RunFor(2 * time.Second)
		require.Empty(t, s.applyExport(file))
		require.Equal(t, "7", s.readValue("balance0"))
	})
}

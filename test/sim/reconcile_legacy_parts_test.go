package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

// commitLegacyPart leaves the entry of a part on the disks, as `dr reconcile apply` of cluster version 4 did.
func (s *reconciledShard) commitLegacyPart(name string, remainingPartCount uint64) {
	part := command.Reapplication{Version: 1 << 30, Legacy: &command.LegacyReapplication{HasVersion4: true, RemainingPartCount: remainingPartCount}}
	part.Generation, part.Writes = 1, []command.ExportedWrite{{Write: s.makePut(name, 0), Version: part.Version}}
	require.Equal(s.t, command.StatusApplied, s.submitEncodedCommand(command.AppendLegacyReapplication(nil, &part)))
}

// If merged, the keys on the disks are from between the parts.
func TestLegacyPartsAreExportedWholeOrUnproven(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		for _, hasLastPart := range []bool{false, true} {
			t.Run(fmt.Sprintf("merged=%t,complete=%t", isMerged, hasLastPart), func(t *testing.T) {
				runLargeTransactionTest(t, func(s *reconciledShard, _ []byte) {
					s.rejoinAndCutLink()
					if s.commitLegacyPart("credit0", 1); isMerged {
						s.discardLogEntries()
					}
					if hasLastPart {
						s.commitLegacyPart("debit0", 0)
					}
					s.promoteAfterLoss(west, failover.PromoteOptions{})
					file, export := s.exportDisks(s.GetSiteNodes(west)...)
					summary, err := s.tryApply(file, false)
					require.NoError(t, err)
					if hasLastPart {
						require.Equal(t, 1, summary.AppliedCount)
						require.Len(t, s.readContents(), 2)
						return
					}
					require.Len(t, export.Unreadable, 1)
					require.Equal(t, []reconcile.Reason{reconcile.ReasonUnproven}, s.applyExport(file))
					require.Empty(t, s.readContents())
				})
			})
		}
	}
}

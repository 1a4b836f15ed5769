package reconcile

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

// commitLegacyPart leaves the entry of a part on the disks, as `dr reconcile apply` of cluster version 4 did.
func commitLegacyPart(s *simtest.ReconciledShard, name string, remainingPartCount uint64) {
	part := command.Reapplication{Version: 1 << 30, Legacy: &command.LegacyReapplication{TracksCommandConflicts: true, RemainingPartCount: remainingPartCount}}
	part.Generation, part.Writes = 1, []command.ExportedWrite{{Write: s.MakePut(name, 0), Version: part.Version}}
	require.Equal(s.T, command.StatusApplied, submitEncodedCommand(s, command.AppendLegacyReapplication(nil, &part)))
}

// If merged, the keys on the disks are from between the parts.
func TestLegacyPartsAreExportedWholeOrUnproven(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		for _, hasLastPart := range []bool{false, true} {
			t.Run(fmt.Sprintf("merged=%t,complete=%t", isMerged, hasLastPart), func(t *testing.T) {
				runLargeTransactionTest(t, func(s *simtest.ReconciledShard, _ []byte) {
					rejoinAndCutLink(s)
					if commitLegacyPart(s, "credit0", 1); isMerged {
						discardLogEntries(s)
					}
					if hasLastPart {
						commitLegacyPart(s, "debit0", 0)
					}
					s.PromoteAfterLoss(simtest.West, promotion.PromoteOptions{})
					file, export := s.ExportDisks(s.GetSiteNodes(simtest.West)...)
					summary, err := s.TryApply(file, false)
					require.NoError(t, err)
					if hasLastPart {
						require.Equal(t, 1, summary.AppliedCount)
						require.Len(t, s.ReadContents(), 2)
						return
					}
					require.Len(t, export.Unreadable, 1)
					require.Equal(t, []reconcile.Reason{reconcile.ReasonUnproven}, s.ApplyExport(file))
					require.Empty(t, s.ReadContents())
				})
			})
		}
	}
}

func TestExportOfEarlierReleaseNeedsHeldWrites(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		t.Run(fmt.Sprint(isHeld), func(t *testing.T) {
			simtest.RunReconcileTest(t, sim.Options{}, func(s *simtest.ReconciledShard) {
				simtest.CutLinkUntilAsync(s.Cluster)
				commitConditionalPut(s, "paid0", "paid0", 0)
				s.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{HoldWrites: isHeld})
				file, _ := s.ExportDisks(s.GetSiteNodes(simtest.East)...)
				earlierFile := bytes.ReplaceAll(file, []byte(`"lists_conditions":true,`), nil)
				if _, err := s.TryApply(earlierFile, false); isHeld {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, reconcile.ErrConditionsMissing)
					require.Empty(t, s.ReadContents())
					require.Empty(t, s.ApplyExport(append(file, earlierFile...)))
				}
				require.NotEmpty(t, readValue(s, "paid0"))
				require.Empty(t, s.ApplyExport(earlierFile), "a rerun needs no check")
			})
		})
	}
}

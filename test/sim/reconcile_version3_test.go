package sim

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
)

func TestExportOfEarlierReleaseNeedsHeldWrites(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		t.Run(fmt.Sprint(isHeld), func(t *testing.T) {
			runReconcileTest(t, Options{}, func(s *reconciledShard) {
				s.cutLinkUntilAsync()
				s.commitConditionalPut("paid0", "paid0", 0)
				s.promoteAfterLoss(east, failover.PromoteOptions{HoldWrites: isHeld})
				file, _ := s.exportDisks(s.GetSiteNodes(east)...)
				earlierFile := bytes.ReplaceAll(file, []byte(`"lists_conditions":true,`), nil)
				if _, err := s.tryApply(earlierFile, false); isHeld {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, reconcile.ErrConditionsMissing)
					require.Empty(t, s.readContents())
					require.Empty(t, s.applyExport(append(file, earlierFile...)))
				}
				require.NotEmpty(t, s.readValue("paid0"))
				require.Empty(t, s.applyExport(earlierFile), "a rerun needs no check")
			})
		})
	}
}

package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/reapplier"
)

func listWithheldReasons(outline *exportOutline, initial Reason, versions ...base.Version) (reasons []Reason) {
	for _, version := range versions {
		transaction := &Transaction{Reapplication: command.Reapplication{Version: version}, withheldReason: initial}
		outline.reviseWithheldReason(transaction)
		reasons = append(reasons, transaction.withheldReason)
	}
	return reasons
}

func TestOnlyRestOfInterruptedTransactionFollowsLaterPromotion(t *testing.T) {
	const withheld = ReasonLaterPromotion
	outline := &exportOutline{progress: reapplier.Progress{Position: 10}}
	require.Equal(t, []Reason{withheld}, listWithheldReasons(outline, withheld, 11))
	outline.progress.IsInterrupted = true
	require.Equal(t, []Reason{withheld, "", withheld}, listWithheldReasons(outline, withheld, 10, 11, 12))
	outline.reverts.ranges = []revertRange{{first: 8, end: 15}}
	require.Equal(t, []Reason{withheld, "", "", withheld}, listWithheldReasons(outline, withheld, 10, 12, 15, 16))
	require.Equal(t, []Reason{ReasonUnproven}, listWithheldReasons(outline, ReasonUnproven, 12))
}

func TestUncommittedEntriesOfVersion3DoNotFollowEarlierExport(t *testing.T) {
	promoted := &promotion{endedGeneration: 2, affectedShards: []*twinkvv1.AffectedShard{nil, {}}, mayRepeatEarlierExport: true}
	for shard, expected := range []Reason{ReasonEarlierExport, ""} {
		outline, transaction := &exportOutline{}, &Transaction{Shard: base.ShardID(shard)}
		transaction.Generation = promoted.endedGeneration
		require.NoError(t, outline.addTransaction(transaction, promoted))
		require.Equal(t, expected != "", outline.needsProgress)
		require.Equal(t, []Reason{""}, listWithheldReasons(outline, "", 1))
		outline.otherProgress.Position = 1
		require.Equal(t, []Reason{expected}, listWithheldReasons(outline, "", 1))
	}
}

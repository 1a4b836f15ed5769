package shardrecovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

func TestSummaryCountsUndecidedPartsSeparately(t *testing.T) {
	report := &twinkvv1.ShardRecoveryReport{Unproven: []*twinkvv1.UnprovenWrite{{Undecided: true}, {Undecided: true}}}
	require.Contains(t, explainRejections(report), "2 parts of multi-tag transactions are imported without their outcome")
	require.NotContains(t, explainRejections(report), "not imported")
	report.Unproven = append(report.Unproven, &twinkvv1.UnprovenWrite{})
	require.Contains(t, explainRejections(report), "1 unproven transactions on the disks of removed nodes are not imported")
}

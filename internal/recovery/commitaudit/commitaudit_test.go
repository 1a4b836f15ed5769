package commitaudit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/transaction"
)

func TestAuditFindsMissingAndRepeatedParts(t *testing.T) {
	checksums, join := Checksums{}, Join{}
	// Each attempt has the home 0, the participants 1 and 2, and its sequence as its commit epoch.
	for sequence, shards := range [][]base.ShardID{1: {0, 1}, 2: {0, 1, 2}, 3: {0, 2}, 4: {1, 2}, 5: {0, 1, 1, 2}, 6: {0, 0, 1, 2}, 7: {2, 1, 0}} {
		for _, shard := range shards {
			intent := &transaction.Intent{Attempt: transaction.AttemptID{Term: 1, Sequence: uint64(sequence)}}
			if shard == 0 {
				intent.Participants, intent.RequestID = []base.ShardID{1, 2}, []byte("request")
			}
			commit := &transaction.Commit{Intent: intent, CommitEpoch: base.Epoch(sequence)}
			checksums.AddCommit(shard, commit)
			join.AddCommit(shard, commit)
		}
	}
	require.Equal(t, []base.Epoch{3, 4, 5, 6}, checksums.ListUnbalancedEpochs(2))

	type finding struct {
		requestID         string
		missing, repeated []base.ShardID
	}
	var findings []finding
	for _, broken := range join.ListBrokenTransactions(2) {
		findings = append(findings, finding{string(broken.RequestID), broken.MissingShards, broken.RepeatedShards})
	}
	require.Equal(t, []finding{
		{"request", []base.ShardID{1}, nil}, {"", []base.ShardID{0}, nil}, {"request", nil, []base.ShardID{1}}, {"request", nil, []base.ShardID{0}},
	}, findings)
}

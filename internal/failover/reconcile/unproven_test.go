package reconcile

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

func TestUnprovenWritesIncludeEveryKindOfWrite(t *testing.T) {
	encodePut := func(key string) []byte {
		return command.AppendCommand(nil, &command.Command{RequestID: []byte("id-" + key), Writes: []command.Write{{Key: []byte(key)}}})
	}
	encodePrepare := func(sequence uint64, key string) []byte {
		attempt := transaction.AttemptID{Home: 1, Term: 1, Sequence: sequence}
		return transaction.AppendStep(nil, &transaction.Step{Kind: transaction.StepPrepare, Attempt: attempt, Prepare: transaction.Prepare{Part: encodePut(key)}})
	}
	encodeResolve := func(sequence uint64, outcome transaction.Outcome) []byte {
		attempt := transaction.AttemptID{Home: 1, Term: 1, Sequence: sequence}
		return transaction.AppendStep(nil, &transaction.Step{Kind: transaction.StepResolve, Attempt: attempt, Outcome: outcome})
	}
	proven := [][]byte{encodePut("proven"), encodePrepare(1, "committed"), encodePrepare(2, "aborted")}
	var entries []raft.Entry
	for index, data := range append(proven,
		encodePut("put"), encodeResolve(1, transaction.OutcomeCommit), encodeResolve(2, transaction.OutcomeAbort),
		encodePrepare(3, "prepared"), encodeResolve(3, transaction.OutcomeCommit), encodeResolve(4, transaction.OutcomeCommit),
		command.AppendExpiration(nil, command.Stamp{Monotonic: 1, WallTime: 1}, []command.DueKey{{Key: []byte("expired"), Deadline: 1}}),
		command.AppendReapplication(nil, &command.Reapplication{
			Version: 1, ReapplicationRules: command.ReapplicationRules{Generation: 1},
			Writes: []command.ExportedWrite{{Write: command.Write{Key: []byte("reapplied")}, Version: 1}},
		}),
		command.AppendJobCommand(nil, (&command.JobWriter{ID: 1}).MakeCommit()),
	) {
		entries = append(entries, raft.Entry{Index: base.LogIndex(index + 1), Term: 1, Kind: raft.EntryNormal, Data: data})
	}
	describeWrites := func(table *transaction.Table) (lines []string) {
		for _, write := range listUnprovenWrites(0, table, entries, base.LogIndex(len(proven))) {
			line := fmt.Sprintf("%d %s", base.Version(write.Version)-base.ComputeVersion(1, 0), write.Transaction.RequestId)
			for _, written := range write.Transaction.Writes {
				line += " " + string(written.Key)
			}
			if write.Undecided {
				line += " undecided"
			}
			lines = append(lines, line)
		}
		return lines
	}
	require.Equal(t, []string{"4 id-put put", "2 id-committed committed undecided", "7 id-prepared prepared", "11  reapplied", "12 "}, describeWrites(&transaction.Table{}))
	require.Contains(t, describeWrites(nil), "9  undecided", "the commit of an unreadable intent")
}

package reapplier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

func TestJobCommitsOnlyAfterEarlierCommandsHaveResults(t *testing.T) {
	writer := command.JobWriter{ID: 1}
	queue := &Queue{Commands: [][]byte{
		command.AppendReapplication(nil, &command.Reapplication{Version: 1}),
		command.AppendJobCommand(nil, &command.JobCommand{Operation: command.JobBegin, ID: writer.ID, Kind: command.JobReapplication}),
		command.AppendJobCommand(nil, writer.MakeStage([]byte("part"), false)),
		command.AppendJobCommand(nil, writer.MakeCommit()),
	}}
	success := &failoverpb.CommandResult{Status: uint32(command.StatusApplied)}
	for _, first := range []*failoverpb.CommandResult{{Code: uint32(command.CodeLeadershipLost)}, success} {
		commands, owners := selectCommands([]*Queue{queue})
		require.Len(t, commands, 3)
		_, err := addResults(owners, []*failoverpb.CommandResult{first, success, success})
		require.Equal(t, first == success, err == nil)
	}
	commands, _ := selectCommands([]*Queue{queue})
	require.Len(t, commands, 1)
	require.Equal(t, command.JobCommit, command.GetJobOperation(commands[0].Data))
}

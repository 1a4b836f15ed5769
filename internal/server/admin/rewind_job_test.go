package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

func TestJobAcceptsOnlyRewindWritesOfItsShard(t *testing.T) {
	validateData := func(data []byte, shardCount int) error {
		_, err := decodeRewindCommand(data, 0, shardCount)
		return err
	}
	var part command.RewindPart
	for index := range 20 {
		part.Writes = append(part.Writes, command.RewindWrite{Write: command.Write{Key: fmt.Append(nil, index)}})
	}
	encodeStage := func() []byte {
		return command.AppendJobCommand(nil, new(command.JobWriter).MakeStage(command.AppendRewindPart(nil, &part), false))
	}
	data := encodeStage()
	require.NoError(t, validateData(data, 1))
	require.ErrorContains(t, validateData(data, 2), "belongs to shard=1")
	require.Error(t, validateData(data[:len(data)-1], 1))
	require.Error(t, validateData(nil, 1))
	require.ErrorContains(t, validateData(command.AppendCommand(nil, &command.Command{}), 1), "expected that of a job")
	for _, c := range []command.JobCommand{{Operation: command.JobStep}, {Operation: command.JobBegin, Kind: command.JobReapplication}} {
		require.ErrorContains(t, validateData(command.AppendJobCommand(nil, &c), 1), "is not that of a restore or a revert")
	}
	part.Writes[19].Value = make([]byte, command.MaxValueSize+1)
	require.ErrorIs(t, validateData(encodeStage(), 1), command.ErrLimitExceeded)
	part.Writes[0].Expiry.TTL = 1
	require.ErrorContains(t, validateData(encodeStage(), 1), "hasExpiry=false")
}

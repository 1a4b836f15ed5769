package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

func TestKeyImportAcceptsOnlyWritesOfItsShard(t *testing.T) {
	validate := func(data []byte, shardCount int) error {
		return validateKeyImport(data, &command.Command{}, 0, shardCount)
	}
	var writes []command.Write
	for index := range 20 {
		writes = append(writes, command.Write{Key: fmt.Append(nil, index)})
	}
	data := command.AppendCommand(nil, &command.Command{Writes: writes})
	require.NoError(t, validate(data, 1))
	require.ErrorContains(t, validate(data, 2), "belongs to shard=1")
	require.Error(t, validate(data[:len(data)-1], 1))
	require.ErrorContains(t, validate(command.AppendUndo(nil, command.Undo{Target: 1}), 1), "expected only puts and deletes")
	foreignCondition := &command.Command{Writes: writes, Conditions: []command.Condition{{Key: []byte("other")}}}
	require.ErrorContains(t, validate(command.AppendCommand(nil, foreignCondition), 1), "expected the key of the write")
	writes[19].Value = make([]byte, command.MaxValueSize+1)
	require.ErrorIs(t, validate(command.AppendCommand(nil, &command.Command{Writes: writes}), 1), command.ErrLimitExceeded)
}

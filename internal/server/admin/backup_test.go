package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
)

func TestKeyImportAcceptsOnlyWritesOfItsShard(t *testing.T) {
	var writes []command.Write
	for index := range 20 {
		writes = append(writes, command.Write{Key: fmt.Append(nil, index)})
	}
	data := command.AppendCommand(nil, &command.Command{Writes: writes})
	require.NoError(t, validateKeyImport(data, 0, 1))
	require.ErrorContains(t, validateKeyImport(data, 0, 2), "belongs to shard=1")
	require.Error(t, validateKeyImport(data[:len(data)-1], 0, 1))
	require.ErrorContains(t, validateKeyImport(command.AppendUndo(nil, 1), 0, 1), "expected only writes")
	writes[19].Value = make([]byte, command.MaxValueSize+1)
	require.ErrorIs(t, validateKeyImport(command.AppendCommand(nil, &command.Command{Writes: writes}), 0, 1), command.ErrLimitExceeded)
}

package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReadSessionSeesEveryCommittedChange(t *testing.T) {
	database, err := OpenPebble(t.TempDir(), PebbleOptions{FileSystem: vfs.NewMem()})
	require.NoError(t, err)
	session, random := database.OpenReadSession(), rand.New(rand.NewPCG(1, 1))
	listItems := func(reader Reader, keys KeyRange, limit int) (items []string) {
		require.NoError(t, reader.Scan(keys.Start, keys.End, func(key, value []byte) bool {
			items = append(items, string(key)+string(value))
			return len(items) < limit
		}))
		return items
	}
	for step := range 3000 {
		first := 1 + random.IntN(100)
		keys := KeyRange{[]byte{byte(first)}, []byte{byte(first + 1 + random.IntN(20))}}
		batch := database.NewWriteBatch()
		switch draw := random.IntN(100); {
		case draw < 40:
			batch.Set(keys.Start, fmt.Append(nil, step), make([]byte, random.IntN(2*minSeparatedSize)))
		case draw < 45:
			batch.Delete(keys.Start)
		case draw < 46:
			batch.DeleteRange(keys.Start, keys.End)
		case draw < 47:
			require.NoError(t, database.ReplaceRange(keys, []Item{{Key: keys.Start, Value: fmt.Append(nil, step)}}))
		case draw < 50:
			require.NoError(t, database.Flush())
		default:
			require.Equal(t, listItems(database, keys, draw%8), listItems(session, keys, draw%8), "step=%d", step)
		}
		require.NoError(t, batch.Commit())
	}
	require.NoError(t, session.Close())
	require.NoError(t, database.Close())
}

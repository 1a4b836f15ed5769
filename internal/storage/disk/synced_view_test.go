package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// applyRandomChange changes the file with name, or the directory. It creates the file if that does not exist.
func applyRandomChange(t *testing.T, random *rand.Rand, memory *Memory, name, otherName string) {
	file, err := memory.OpenFile(name)
	switch choice := random.IntN(9); {
	case choice == 0 || errors.Is(err, fs.ErrNotExist):
		_, err = memory.CreateFile(name)
	case choice == 1:
		err = memory.RenameFile(name, otherName)
	case choice == 2:
		memory.Crash()
	case choice == 3:
		memory.FlipRandomBit()
	case choice == 4:
		err = memory.SyncDirectory()
	case choice == 5:
		err = file.Sync()
	case choice == 6:
		err = file.WriteDurably(make([]byte, BlockSize), 0)
	default:
		_, err = file.WriteAt(fmt.Append(nil, random.Uint64()), random.Int64N(2*BlockSize))
	}
	require.NoError(t, err)
}

// describeFiles reads all of the file "read", but only the size of the file "opened".
func describeFiles(t *testing.T, directory FS) string {
	data, readErr := ReadFile(directory, "read")
	size := int64(-1)
	if file, err := directory.OpenFile("opened"); err == nil {
		size, err = file.GetSize()
		require.NoError(t, err)
	}
	return fmt.Sprintf("%v %d %x", readErr, size, data)
}

func TestSyncedViewEqualsCloneSyncedWhileCurrent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	memory, names := NewMemory(random), []string{"read", "opened", "unused"}
	const stepCount = 5000
	currentCount := 0
	for step := range stepCount {
		view := memory.NewSyncedView()
		observed := describeFiles(t, view)
		require.Equal(t, describeFiles(t, memory.CloneSynced()), observed, "step=%d", step)
		applyRandomChange(t, random, memory, names[random.IntN(len(names))], names[random.IntN(len(names))])
		if view.IsCurrent() {
			currentCount++
			require.Equal(t, describeFiles(t, memory.CloneSynced()), observed, "step=%d", step)
		}
	}
	require.Greater(t, currentCount, stepCount/2)
}

func TestFormatFileName(t *testing.T) {
	for _, number := range []uint64{0, 7, 99_999_999, 100_000_000, math.MaxUint64} {
		require.Equal(t, fmt.Sprintf("%08d.wal", number), FormatFileName(number, ".wal"))
	}
}

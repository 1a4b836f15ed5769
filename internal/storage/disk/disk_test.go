package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFileSystemsAgree(t *testing.T) {
	directory, err := OpenDirectory(filepath.Join(t.TempDir(), "missing", "parents"))
	require.NoError(t, err)
	defer directory.Close()
	for name, system := range map[string]FS{"directory": directory, "memory": NewMemory(rand.New(rand.NewPCG(1, 1)))} {
		t.Run(name, func(t *testing.T) {
			_, err := system.OpenFile("b")
			require.ErrorIs(t, err, fs.ErrNotExist)
			require.NoError(t, ReplaceFile(system, "b", []byte("a long first version")))
			require.NoError(t, ReplaceFile(system, "b", []byte("second")))
			file, err := system.CreateFile("a")
			require.NoError(t, err)
			block := MakeAlignedBuffer(BlockSize)
			copy(block, "block")
			require.NoError(t, file.WriteDurably(block, BlockSize))
			require.NoError(t, file.Close())

			names, err := system.ListFiles()
			require.NoError(t, err)
			require.Equal(t, []string{"a", "b"}, names)
			data, err := ReadFile(system, "a")
			require.NoError(t, err)
			require.Equal(t, append(make([]byte, BlockSize), block...), data)
			require.NoError(t, system.RenameFile("b", "a"))
			data, err = ReadFile(system, "a")
			require.NoError(t, err)
			require.Equal(t, "second", string(data))
			require.NoError(t, system.RemoveFile("a"))
			require.ErrorIs(t, system.RemoveFile("a"), fs.ErrNotExist)
		})
	}
}

func TestDirectoryLockExcludesOtherUsers(t *testing.T) {
	path := t.TempDir()
	writer, err := OpenDirectory(path)
	require.NoError(t, err)
	_, err = OpenDirectory(path)
	require.ErrorIs(t, err, ErrLocked)
	_, err = OpenDirectoryReadOnly(path)
	require.ErrorIs(t, err, ErrLocked)
	require.NoError(t, writer.Close())
	reader, err := OpenDirectoryReadOnly(path)
	require.NoError(t, err)
	require.NoError(t, reader.Close())
}

func TestCrashTearsOnlyUnsyncedSectors(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(200) {
		memory := NewMemory(rand.New(rand.NewPCG(seed, 0)))
		require.NoError(t, ReplaceFile(memory, "file", bytes.Repeat([]byte("o"), 3*SectorSize)))
		file, err := memory.OpenFile("file")
		require.NoError(t, err)
		_, err = file.WriteAt(bytes.Repeat([]byte("n"), 2*SectorSize), SectorSize)
		require.NoError(t, err)
		memory.Crash()
		require.ErrorIs(t, file.Sync(), fs.ErrClosed)
		data, err := ReadFile(memory, "file")
		require.NoError(t, err)
		outcomes[string([]byte{data[0], data[SectorSize], data[2*SectorSize]})] = true
	}
	require.Equal(t, map[string]bool{"ooo": true, "ono": true, "oon": true, "onn": true}, outcomes)
}

func TestReplaceFileIsAtomic(t *testing.T) {
	for seed := range uint64(200) {
		memory := NewMemory(rand.New(rand.NewPCG(seed, 0)))
		require.NoError(t, ReplaceFile(memory, "file", []byte("old")))
		remainingCount := seed % 6
		memory.SetFault(func(Operation) error {
			if remainingCount == 0 {
				return errors.New("injected")
			}
			remainingCount--
			return nil
		})
		expected := []string{"new"}
		if ReplaceFile(memory, "file", []byte("new")) != nil {
			expected = append(expected, "old")
		}
		memory.Crash()
		data, err := ReadFile(memory, "file")
		require.NoError(t, err)
		require.Contains(t, expected, string(data))
	}
}

func TestDurableWriteWithAndWithoutAIO(t *testing.T) {
	for _, hasAIO := range []bool{true, false} {
		directory, err := OpenDirectory(t.TempDir())
		require.NoError(t, err)
		if !hasAIO && directory.writer != nil {
			require.NoError(t, directory.writer.close())
			directory.writer = nil
		}
		file, err := directory.CreateFile("file")
		require.NoError(t, err)
		block := MakeAlignedBuffer(BlockSize)
		for _, text := range []string{"extends the file", "overwrites the block"} {
			copy(block, text)
			require.NoError(t, file.WriteDurably(block, 0))
			data, err := ReadFile(directory, "file")
			require.NoError(t, err)
			require.Equal(t, block, data)
		}
		require.NoError(t, errors.Join(file.Close(), directory.Close()))
	}
}

// Only a power loss would show a missing O_DSYNC, and the simulation has its own file system.
func TestDurableWriteUsesSynchronousDescriptor(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	file, err := directory.CreateFile("log")
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.WriteDurably(MakeAlignedBuffer(BlockSize), 0))
	flags, err := unix.FcntlInt(file.(*directoryFile).direct.Fd(), unix.F_GETFL, 0)
	require.NoError(t, err)
	require.NotZero(t, flags&unix.O_DSYNC)
}

func TestSyncedCloneIsIndependent(t *testing.T) {
	original := NewMemory(rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, ReplaceFile(original, "a", []byte("0")))
	writeByte := func(system *Memory, value byte) {
		file, err := system.OpenFile("a")
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{value}, 0)
		require.NoError(t, err)
	}
	written, flipped, unchanged := original.CloneSynced(), original.CloneSynced(), original.CloneSynced()
	writeByte(written, 'w')
	flipped.FlipBit("a", 0)
	writeByte(original, 'o')
	expected := map[*Memory]string{original: "o", written: "w", flipped: "1", unchanged: "0", original.CloneSynced(): "0"}
	for system, content := range expected {
		data, err := ReadFile(system, "a")
		require.NoError(t, err)
		require.Equal(t, content, string(data))
	}
}

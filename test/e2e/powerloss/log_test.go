package powerloss

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const (
	logRoundCount = 100
	// retainedBatchCount is small, so that segments are recycled many times in each round.
	retainedBatchCount = 40
)

var errLost = errors.New("acknowledged data is lost")

func makePayload(sequence uint64, maxSize uint64) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], sequence)
	random := rand.NewChaCha8(seed)
	payload := make([]byte, 1+random.Uint64()%maxSize)
	_, _ = random.Read(payload) // It never fails.
	return payload
}

func makeBatch(sequence base.LogSequence) []byte { return makePayload(uint64(sequence), 40<<10) }

// recoverLog returns an error unless the log replays every retained batch through acknowledged.
func recoverLog(directory disk.FS, acknowledged base.LogSequence) (*wal.Log, error) {
	var replayedCount base.LogSequence
	log, err := wal.Open(directory, wal.Options{SegmentSize: 256 << 10}, func(sequence base.LogSequence, payload []byte) error {
		if !bytes.Equal(payload, makeBatch(sequence)) {
			return fmt.Errorf("sequence=%d has another payload", sequence)
		}
		if sequence <= acknowledged && sequence+retainedBatchCount > acknowledged {
			replayedCount++
		}
		return nil
	})
	if expectedCount := min(acknowledged, retainedBatchCount); err == nil && replayedCount != expectedCount {
		err = fmt.Errorf("%w: %d batches through sequence=%d", errLost, expectedCount-replayedCount, acknowledged)
		return nil, errors.Join(err, log.Close())
	}
	return log, err
}

func appendBatch(log *wal.Log) error {
	sequence, err := log.Append(makeBatch(log.GetLastSequence() + 1))
	if err == nil && sequence > retainedBatchCount {
		err = log.Release(sequence - retainedBatchCount)
	}
	if err == nil && log.NeedsPrepare() {
		err = log.Prepare()
	}
	return err
}

// runLogRounds cuts the power at random instants of a loop of appends, and returns the first error of a recovery.
func runLogRounds(t *testing.T, wrapDirectory func(directory disk.FS, path string) disk.FS) error {
	d := createDevice(t, t.TempDir())
	path := filepath.Join(d.mountPath, "parent", "log")
	var acknowledged base.LogSequence
	for round := 0; ; round++ {
		directory, err := disk.OpenDirectory(path)
		require.NoError(t, err)
		log, err := recoverLog(wrapDirectory(directory, path), acknowledged)
		if err != nil {
			return errors.Join(fmt.Errorf("round=%d: %w", round, err), directory.Close())
		}
		if round == logRoundCount {
			t.Logf("%d power losses, %d acknowledged batches", round, acknowledged)
			return errors.Join(log.Close(), directory.Close())
		}
		require.NoError(t, appendBatch(log))
		failure := make(chan error, 1)
		go func() {
			for {
				if err := appendBatch(log); err != nil {
					failure <- err
					return
				}
			}
		}()
		time.Sleep(rand.N(200 * time.Millisecond))
		require.Empty(t, failure, "an append failed before the power loss")
		d.cutPower()
		require.Error(t, <-failure)
		acknowledged = log.GetLastSequence()
		_, _ = log.Close(), directory.Close() // The device is gone.
		d.restorePower()
	}
}

func TestLogKeepsAcknowledgedBatches(t *testing.T) {
	skipUnlessEnabled(t)
	require.NoError(t, runLogRounds(t, func(directory disk.FS, _ string) disk.FS { return directory }))
}

// The negative control: direct writes reach the device, but no flush follows them.
func TestLogWithoutSyncLosesBatches(t *testing.T) {
	skipUnlessEnabled(t)
	err := runLogRounds(t, func(directory disk.FS, path string) disk.FS { return unsyncedDirectory{directory, path} })
	require.True(t, errors.Is(err, errLost) || errors.Is(err, wal.ErrCorrupt), "error=%v", err)
	t.Log(err)
}

// unsyncedDirectory omits O_DSYNC from durable writes.
type unsyncedDirectory struct {
	disk.FS
	path string
}

type unsyncedFile struct {
	disk.File
	path string
}

func (d unsyncedDirectory) CreateFile(name string) (disk.File, error) {
	file, err := d.FS.CreateFile(name)
	return unsyncedFile{file, filepath.Join(d.path, name)}, err
}

func (d unsyncedDirectory) OpenFile(name string) (disk.File, error) {
	file, err := d.FS.OpenFile(name)
	return unsyncedFile{file, filepath.Join(d.path, name)}, err
}

func (f unsyncedFile) WriteDurably(data []byte, offset int64) error {
	direct, err := os.OpenFile(f.path, os.O_WRONLY|syscall.O_DIRECT, 0)
	if err != nil {
		return err
	}
	_, err = direct.WriteAt(data, offset)
	return errors.Join(err, direct.Close())
}

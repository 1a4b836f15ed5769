package powerloss

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const (
	minInterruptedCount = 10
	engineKeyCount      = 300
	// Each checkpoint replaces a fifth of the keys, so its log segments still have live values when they are cleaned.
	checkpointWriteCount = engineKeyCount / 5
	maxEngineValueSize   = 4 << 10
)

// volatileEngine is a storage engine and its log on one device. The test runs each step of its background work.
type volatileEngine struct {
	*testing.T
	device  *device
	closers []io.Closer
	engine  engine.Engine
	log     *wal.Log
	now     time.Time
	// sequences has, for each key, the log batch with its flushed value, or zero if it has none.
	sequences [engineKeyCount]base.LogSequence
}

func makeEngineKey(index int) []byte {
	return binary.BigEndian.AppendUint64([]byte{'d'}, uint64(index))
}

func (e *volatileEngine) openEngine() error {
	stateDirectory, err := disk.OpenDirectory(filepath.Join(e.device.mountPath, "state"))
	require.NoError(e, err)
	logDirectory, err := disk.OpenDirectory(filepath.Join(e.device.mountPath, "wal"))
	require.NoError(e, err)
	e.closers = []io.Closer{stateDirectory, logDirectory}
	// At this BufferSize a merge commits several tables, and a cleaning takes many steps.
	options := engine.Options{Kinds: []engine.Kind{{Prefix: 'd', Separation: engine.SeparateLasting, HasFilter: true, MergeWidth: 2}}, BufferSize: 8 << 10}
	if e.engine, err = engine.Open(stateDirectory, logDirectory, options); err != nil {
		return err
	}
	e.closers = append(e.closers, e.engine)
	noteBatch := func(position wal.Position, payload []byte) {
		version := base.Version(binary.BigEndian.Uint64(payload))
		e.engine.NoteEntries(position.Segment, []engine.LoggedEntry{{Version: version, Offset: position.Offset, Data: payload}})
	}
	e.log, err = wal.Open(logDirectory, wal.Options{SegmentSize: 128 << 10, NoteBatch: noteBatch}, func(base.LogSequence, []byte) error { return nil })
	if err == nil {
		e.closers = append(e.closers, e.log)
	}
	return err
}

// makeEngineValue returns the whole payload of a log batch.
func makeEngineValue(sequence base.LogSequence) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(sequence)), makePayload(uint64(sequence), maxEngineValueSize)...)
}

// writeCheckpoint flushes random changes, and advances the time until their merge and their cleaning are due.
func (e *volatileEngine) writeCheckpoint() {
	batch := e.engine.NewWriteBatch()
	for range checkpointWriteCount {
		index := rand.N(engineKeyCount)
		if rand.N(8) == 0 {
			e.sequences[index] = 0
			batch.Delete(makeEngineKey(index))
			continue
		}
		value := makeEngineValue(e.log.GetLastSequence() + 1)
		sequence, err := e.log.Append(value)
		require.NoError(e, err)
		e.sequences[index] = sequence
		batch.SetLogged(makeEngineKey(index), nil, value, engine.Origin{Version: base.Version(sequence)})
	}
	require.NoError(e, errors.Join(batch.Commit(), e.engine.Flush(), e.log.Release(e.log.GetLastSequence()+1)))
	e.engine.AdoptSegments(e.log)
	e.now = e.now.Add(time.Hour)
	e.engine.SetConditions(engine.Conditions{Now: e.now})
}

// runWork runs all due jobs of work. Like a node, it removes or reuses their inputs as soon as the engine allows that.
func (e *volatileEngine) runWork(work engine.Work) (err error) {
	for err == nil {
		switch {
		case e.engine.GetDebt(engine.WorkRemove) > 0:
			_, err = e.engine.RunStep(engine.WorkRemove)
		case e.engine.GetDebt(work) > 0:
			_, err = e.engine.RunStep(work)
		default:
			return nil
		}
	}
	return err
}

// verifyValues compares every key with its last flushed change.
func (e *volatileEngine) verifyValues() error {
	for index, sequence := range e.sequences {
		value, found, err := e.engine.Get(makeEngineKey(index), nil)
		if err != nil || found != (sequence != 0) || found && !bytes.Equal(value, makeEngineValue(sequence)) {
			return errors.Join(fmt.Errorf("%w: key index=%d, sequence=%d, found=%t", errLost, index, sequence, found), err)
		}
	}
	return nil
}

// runEngineRounds cuts the power during work in odd rounds, and right after it in even ones. otherWork precedes it.
func runEngineRounds(t *testing.T, work, otherWork engine.Work) {
	e := &volatileEngine{T: t, device: createDevice(t, t.TempDir()), now: time.Unix(1e9, 0)}
	require.NoError(t, e.openEngine())
	defer e.closeEngine()
	var duration time.Duration
	round := 0
	for interruptedCount := 0; interruptedCount < minInterruptedCount; round++ {
		for isDue := false; !isDue; isDue = e.engine.GetDebt(work) > 0 {
			e.writeCheckpoint()
			require.NoError(t, e.runWork(otherWork))
		}
		startedAt, result := time.Now(), make(chan error, 1)
		if round%2 == 0 {
			require.NoError(t, e.runWork(work))
			duration = time.Since(startedAt)
			close(result)
		} else {
			go func() { result <- e.runWork(work) }()
			time.Sleep(rand.N(duration))
		}
		e.device.cutPower()
		if err := <-result; err != nil {
			require.True(t, errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS), "error=%v", err)
			interruptedCount++
		}
		e.closeEngine()
		e.device.restorePower()
		require.NoError(t, e.openEngine(), "round=%d", round)
		require.NoError(t, e.verifyValues(), "round=%d", round)
		require.Zero(t, e.engine.TakeDamage().FileCount, "round=%d", round)
	}
	t.Logf("%d power losses, of which %d interrupted the work", round, minInterruptedCount)
}

// closeEngine ignores errors, because the device may be gone.
func (e *volatileEngine) closeEngine() {
	for _, closer := range slices.Backward(e.closers) {
		_ = closer.Close()
	}
	e.closers = nil
}

func TestCleanerKeepsFlushedValues(t *testing.T) {
	skipUnlessEnabled(t)
	t.Parallel()
	runEngineRounds(t, engine.WorkClean, engine.WorkLongMerge)
}

func TestMergeKeepsFlushedValues(t *testing.T) {
	skipUnlessEnabled(t)
	t.Parallel()
	runEngineRounds(t, engine.WorkLongMerge, engine.WorkClean)
}

// The negative controls: each repeats one of those tests without the sync of the files that its work writes.
func TestBackgroundWorkWithoutSyncLosesValues(t *testing.T) {
	skipUnlessEnabled(t)
	t.Parallel()
	for work, testName := range map[string]string{"WorkClean": "TestCleanerKeepsFlushedValues", "WorkLongMerge": "TestMergeKeepsFlushedValues"} {
		t.Run(work, func(t *testing.T) {
			t.Parallel()
			const sync = "if err := w.file.handle.Sync()"
			removal := mutation{"engine/file_writer.go", sync, "if w.job.worker == &w.job.database.workers[" + work + "] { return nil }\n" + sync}
			output, err := exec.CommandContext(t.Context(),
				"go", "test", "-vet=off", "-overlay", removal.writeOverlay(t), "-run", testName, "-power-loss").CombinedOutput()
			require.Error(t, err, "%s", output)
			require.Regexp(t, errLost.Error()+"|"+engine.ErrCorrupt.Error(), string(output))
			t.Logf("%s", output)
		})
	}
}

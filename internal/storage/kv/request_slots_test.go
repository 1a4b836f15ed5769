package kv

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// keyWrite is the part of one request that goes to one key.
type keyWrite struct{ key, requestID string }

// rewindModel tracks which writes the keys of one shard have, through restores and reverts.
type rewindModel struct {
	*rapid.T
	store   *Store
	index   base.LogIndex
	present map[keyWrite]bool
	// snapshots has present at the start of each epoch. The last one is that of the current epoch.
	snapshots []map[keyWrite]bool
}

func newRewindModel(t *rapid.T) *rewindModel {
	store := buildStore(t, newTestEngine(), Options{}, 0, nil)
	return &rewindModel{T: t, store: store, present: map[keyWrite]bool{}, snapshots: make([]map[keyWrite]bool, 2)}
}

// applyData advances the clock by enough to change the period, and by too little to expire a record.
func (m *rewindModel) applyData(data []byte) command.Result {
	m.index++
	entry := raft.Entry{Index: m.index, Term: 1, Kind: raft.EntryNormal, Time: uint32(min(m.index, 25) * 20), Epoch: m.getEpoch(), Data: data}
	results, batch := make([]command.Result, 1), m.store.NewBatch()
	require.NoError(m, batch.Apply(0, []raft.Entry{entry}, results))
	require.NoError(m, batch.Commit())
	return results[0]
}

func (m *rewindModel) getEpoch() base.Epoch { return base.Epoch(len(m.snapshots) - 1) }

func (m *rewindModel) takeSnapshot() base.Epoch {
	m.snapshots = append(m.snapshots, maps.Clone(m.present))
	return m.getEpoch()
}

func (m *rewindModel) importRecords(records ...command.RequestRecord) {
	for range 2 { // The second attempt must change nothing.
		require.Equal(m, command.StatusApplied, m.applyData(command.AppendRestoration(nil, records)).Status)
	}
}

// runRewindJob sets rewind.End.
func (m *rewindModel) runRewindJob(rewind command.Rewind, imported []command.RequestRecord) {
	writer := command.JobWriter{ID: command.JobID(m.index)}
	sendCommand := func(c *command.JobCommand) command.Status {
		return m.applyData(command.AppendJobCommand(nil, c)).Status
	}
	sendCommand(&command.JobCommand{Operation: command.JobBegin, ID: writer.ID, Kind: command.JobRewind})
	rewind.End = m.takeSnapshot()
	for _, part := range []command.RewindPart{{Requests: imported}, {Requests: imported, Rewinds: []command.Rewind{rewind}}} {
		part.ComparedEpoch = rewind.End
		sendCommand(writer.MakeStage(command.AppendRewindPart(nil, &part), false))
	}
	status := sendCommand(writer.MakeCommit())
	for status == command.StatusJobRunning {
		status = sendCommand(&command.JobCommand{Operation: command.JobStep, ID: writer.ID})
	}
	require.Equal(m, command.StatusApplied, status)
}

// replaceKeys gives the keys with prefix the writes of source.
func (m *rewindModel) replaceKeys(prefix string, first base.Epoch, source map[keyWrite]bool, imported []command.RequestRecord) {
	rewind, version4RunCount := command.Rewind{Prefix: []byte(prefix), First: first}, rapid.IntRange(0, 2).Draw(m.T, "version4RunCount")
	for range version4RunCount { // All runs but the last are interrupted.
		rewind.End = m.takeSnapshot()
		m.importRecords(command.RequestRecord{Rewind: &rewind})
		m.importRecords(imported...)
		require.NotNil(m, m.readRewinds(base.MaxEpoch).FindUnfinished(nil))
	}
	rewind.IsFinished = true
	if version4RunCount == 0 || rapid.Bool().Draw(m.T, "endsWithJob") {
		m.runRewindJob(rewind, imported)
	} else {
		m.importRecords(command.RequestRecord{Rewind: &rewind})
	}
	require.Nil(m, m.readRewinds(base.MaxEpoch).FindUnfinished(nil))
	maps.DeleteFunc(m.present, func(write keyWrite, _ bool) bool { return strings.HasPrefix(write.key, prefix) })
	for write := range source {
		if strings.HasPrefix(write.key, prefix) {
			m.present[write] = true
		}
	}
}

func (m *rewindModel) readRewinds(epoch base.Epoch) command.Rewinds {
	view, err := m.store.OpenView(0)
	require.NoError(m, err)
	defer view.Close()
	rewinds, err := view.ListRewinds(epoch)
	require.NoError(m, err)
	return rewinds
}

// readBackup returns the records that a restore of the keys with prefix at epoch imports.
func (m *rewindModel) readBackup(epoch base.Epoch, prefix string) (records []command.RequestRecord) {
	view, err := m.store.OpenView(0)
	require.NoError(m, err)
	defer view.Close()
	for record, err := range view.IterateRequestsAndRewinds(0, epoch) {
		require.NoError(m, err)
		records = append(records, record.RequestRecord)
	}
	rewinds := command.CollectRewinds(records)
	records = slices.DeleteFunc(records, func(record command.RequestRecord) bool { return record.Rewind != nil })
	for index := range records {
		records[index].Scope = rewinds.ComputeScope(&records[index], []byte(prefix))
	}
	return records
}

func (m *rewindModel) sendRequest(requestID string, keys []string) {
	request, presentCount := command.Command{RequestID: []byte(requestID)}, 0
	for _, key := range keys {
		request.Writes = append(request.Writes, command.Write{Key: []byte(key)})
		if m.present[keyWrite{key, requestID}] {
			presentCount++
		}
	}
	result := m.applyData(command.AppendCommand(nil, &request))
	if presentCount > 0 && presentCount < len(keys) {
		require.Equal(m, command.StatusPartlyReverted, result.Status)
		return
	}
	require.Equal(m, command.StatusApplied, result.Status)
	require.Equal(m, presentCount > 0, result.Replayed)
	for _, key := range keys {
		m.present[keyWrite{key, requestID}] = true
	}
}

func TestRetryExecutesOnlyIfItsWriteIsAbsent(t *testing.T) {
	requestKeys := [][]string{{"a"}, {"ab"}, {"abc"}, {"b"}, {"ab", "abc"}, {"a", "ab"}, {"abc", "b"}}
	rapid.Check(t, func(t *rapid.T) {
		m := newRewindModel(t)
		for range 40 {
			operation := rapid.SampledFrom([]string{"write", "write", "write", "revert", "restore"}).Draw(t, "operation")
			if operation == "write" {
				index := rapid.IntRange(0, len(requestKeys)-1).Draw(t, "request")
				m.sendRequest(strconv.Itoa(index), requestKeys[index])
				continue
			}
			prefix := rapid.SampledFrom([]string{"", "a", "ab", "abc", "b"}).Draw(t, "prefix")
			epoch := base.Epoch(rapid.IntRange(1, int(m.takeSnapshot())).Draw(t, "epoch"))
			switch {
			case m.readRewinds(epoch).FindUnfinished([]byte(prefix)) != nil: // Both commands refuse such a snapshot.
			case operation == "revert":
				m.replaceKeys(prefix, epoch, m.snapshots[epoch], nil)
			default:
				m.replaceKeys(prefix, 0, m.snapshots[epoch], m.readBackup(epoch, prefix))
			}
		}
	})
}

func TestImportDetectsRetryDuringRestore(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newRewindModel(t)
		requestID := string(rapid.SliceOfN(rapid.Byte(), 1, command.MaxRequestIDSize).Draw(t, "requestID"))
		m.importRecords(command.RequestRecord{Rewind: &command.Rewind{End: m.takeSnapshot()}})
		m.sendRequest(requestID, []string{"key"})
		records := m.readBackup(m.takeSnapshot(), "")
		records[0].Result.Version = 1
		require.Equal(t, command.StatusConditionFailed, m.applyData(command.AppendRestoration(nil, records)).Status)
	})
}

func TestRestoreInPlaceKeepsUnknownPresence(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newRewindModel(t)
		m.sendRequest("id", []string{"key"})
		m.importRecords(command.RequestRecord{Rewind: &command.Rewind{End: m.takeSnapshot(), IsFinished: true, IsInexact: true}})
		m.replaceKeys("", 0, m.snapshots[m.getEpoch()], m.readBackup(m.takeSnapshot(), ""))
		retry := command.Command{RequestID: []byte("id"), Writes: []command.Write{{Key: []byte("key")}}}
		require.Equal(t, command.StatusPartlyReverted, m.applyData(command.AppendCommand(nil, &retry)).Status)
	})
}

// stageKnownRequests gives the shard count request IDs, and stages a job that imports them and needs its validation.
func stageKnownRequests(f *jobFixture, database engine.Engine, count int) *command.JobWriter {
	const partRequestCount = 4000
	var entries []raft.Entry
	var records []command.RequestRecord
	for index := range count {
		id := fmt.Sprintf("%016x", xxhash.Sum64String(fmt.Sprint(index)))
		entries = append(entries, makePut(base.LogIndex(index+1), 0, id, "key", nil))
		records = append(records, command.RequestRecord{RequestID: []byte(id), Result: command.Result{Status: command.StatusApplied, Version: 1}})
	}
	f.store, f.log = buildStore(f.t, database, Options{}, 0, entries), entries
	slices.SortFunc(records, func(a, b command.RequestRecord) int { return bytes.Compare(a.RequestID, b.RequestID) }) // As in a backup.
	writer := f.beginJob(1)
	for part := range slices.Chunk(records, partRequestCount) {
		f.stageParts(writer, command.RewindPart{ComparedEpoch: f.epoch, Requests: part})
	}
	f.writeKey("other", "other", "value")
	require.NoError(f.t, database.Flush())
	return writer
}

// lookupCounter counts the lookups that share no read with another one.
type lookupCounter struct {
	engine.Engine
	count int
}

func (c *lookupCounter) GetRecord(key, buffer []byte) (engine.Record, error) {
	c.count++
	return c.Engine.GetRecord(key, buffer)
}

func TestJobLooksUpImportedRequestIDsTogether(t *testing.T) {
	const requestCount = 10_000
	f, database := newJobFixture(t), &lookupCounter{Engine: newTestEngine()}
	writer := stageKnownRequests(f, database, requestCount)
	database.count = 0
	require.Equal(t, command.StatusApplied, f.runJob(writer))
	require.Less(t, database.count, requestCount/100)
}

// BenchmarkRequestImport needs -benchtime 1x. It measures the lock of a shard that imports the request IDs that it has.
func BenchmarkRequestImport(b *testing.B) {
	f := newJobFixture(b)
	writer := stageKnownRequests(f, openFileEngine(b, b.TempDir(), 64<<20), 500_000)
	b.ResetTimer()
	require.Equal(b, command.StatusApplied, f.runJob(writer))
}

package kv

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

// jobFixture applies commands to shard 0.
type jobFixture struct {
	// recoveryTerm precedes the term of the next entry.
	recoveryTerm base.Term
	t            require.TestingT
	store        *Store
	log          []raft.Entry
	epoch        base.Epoch
	time         uint32
}

func newJobFixture(t require.TestingT) *jobFixture {
	return &jobFixture{t: t, store: buildStore(t, newTestEngine(), Options{}, 0, nil), epoch: 1}
}

func (f *jobFixture) applyData(data []byte) command.Result {
	if command.NeedsStamp(data) {
		data = command.AddStamp(data, command.Stamp{Monotonic: 1, WallTime: 1000})
	}
	f.log = append(f.log, raft.Entry{Index: base.LogIndex(len(f.log) + 1), Term: f.recoveryTerm + 1, Kind: raft.EntryNormal, Time: f.time, Epoch: f.epoch, Data: data})
	results, batch := make([]command.Result, 1), f.store.NewBatch()
	require.NoError(f.t, batch.Apply(0, f.log[len(f.log)-1:], results))
	require.NoError(f.t, batch.Commit())
	return results[0]
}

func (f *jobFixture) sendJobCommand(c *command.JobCommand) command.Result {
	return f.applyData(command.AppendJobCommand(nil, c))
}

func (f *jobFixture) sendOperation(operation command.JobOperation, id command.JobID) command.Status {
	return f.sendJobCommand(&command.JobCommand{Operation: operation, ID: id, Kind: command.JobRewind}).Status
}

// makeJobWrite returns a delete if value is empty.
func makeJobWrite(key, value string) command.Write {
	return command.Write{Key: []byte(key), Value: []byte(value), Delete: value == ""}
}

func (f *jobFixture) writeKey(requestID, key, value string) command.Result {
	return f.applyData(command.AppendCommand(nil, &command.Command{RequestID: []byte(requestID), Writes: []command.Write{makeJobWrite(key, value)}}))
}

// beginJob also starts the epoch of the job's snapshot.
func (f *jobFixture) beginJob(id command.JobID) *command.JobWriter {
	require.Equal(f.t, command.StatusJobStaging, f.sendOperation(command.JobBegin, id))
	f.epoch++
	return &command.JobWriter{ID: id}
}

// makePart returns a part that replaces the current value of key.
func (f *jobFixture) makePart(key, value string) command.RewindPart {
	write := command.RewindWrite{Write: makeJobWrite(key, value)}
	page, err := f.store.Query(0, &command.Query{Kind: command.QueryGet, Key: write.Key})
	require.NoError(f.t, err)
	for _, item := range page.Items {
		write.ReplacedVersion = item.Version
	}
	return command.RewindPart{ComparedEpoch: f.epoch, Writes: []command.RewindWrite{write}}
}

func (f *jobFixture) stageParts(writer *command.JobWriter, parts ...command.RewindPart) {
	for _, part := range parts {
		stage := writer.MakeStage(command.AppendRewindPart(nil, &part), part.HasExpiry())
		for range 2 { // The repetition must change nothing.
			require.Equal(f.t, command.Result{Status: command.StatusJobStaging, FailedCondition: stage.PartCount + 1}, f.sendJobCommand(stage))
		}
	}
}

func (f *jobFixture) runJob(writer *command.JobWriter) command.Status {
	status := f.sendJobCommand(writer.MakeCommit()).Status
	for status == command.StatusJobRunning {
		status = f.sendOperation(command.JobStep, writer.ID)
	}
	return status
}

func (f *jobFixture) openImage() *Image {
	image, err := f.store.OpenImage(0)
	require.NoError(f.t, err)
	return image
}

func (f *jobFixture) readValues(epoch base.Epoch) (map[string]string, error) {
	image, values := f.openImage(), map[string]string{}
	defer image.Close()
	page, err := image.QueryAt(epoch, &command.Query{Kind: command.QueryScan})
	for _, item := range page.Items {
		values[string(item.Key)] = string(item.Value)
	}
	return values, err
}

func (f *jobFixture) requireValues(epoch base.Epoch, expected map[string]string) {
	values, err := f.readValues(epoch)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, values, "epoch=%d", epoch)
}

func (f *jobFixture) restartStore() {
	require.NoError(f.t, f.store.Flush())
	store, err := Open(f.store.engine, Options{})
	require.NoError(f.t, err)
	f.store = store
}

func (f *jobFixture) continueFromImage() {
	image := f.openImage()
	defer image.Close()
	f.store = buildStore(f.t, newTestEngine(), Options{}, 0, nil)
	installer, err := f.store.BeginInstall(0)
	require.NoError(f.t, err)
	for _, chunk := range readChunks(f.t, image, 256) {
		require.NoError(f.t, installer.WriteChunk(chunk))
	}
	require.NoError(f.t, installer.Commit(image.GetMeta()))
}

func (f *jobFixture) requireNoJobRecords() {
	batch := f.store.NewBatch()
	require.NoError(f.t, batch.TrimArchive(0, base.LogIndex(len(f.log))))
	require.NoError(f.t, batch.Commit())
	for _, key := range listKeys(f.t, f.store.engine) {
		require.NotContains(f.t, []schema.Kind{schema.KindInternal, schema.KindInstalledPart}, schema.Kind(key[0]))
	}
}

// jobModel treats each job as one transaction at its commit.
type jobModel struct {
	*jobFixture
	random *rapid.T
	// states has the keys at the end of each epoch, and changedKeys those that a client has written since the last job's snapshot.
	states      map[base.Epoch]map[string]string
	changedKeys map[string]bool
	// lockEpoch is that of the commit of the running job, or zero.
	lockEpoch base.Epoch
}

var (
	jobKeys   = rapid.SampledFrom(strings.Split("abcdefghijkl", ""))
	jobValues = rapid.SampledFrom([]string{"", "short", strings.Repeat("separated", 20)})
)

func (m *jobModel) changeState(write command.Write) {
	if m.states[m.epoch][string(write.Key)] = string(write.Value); write.Delete {
		delete(m.states[m.epoch], string(write.Key))
	}
}

// interleaveEvent performs a random event between two entries of a job, and then reads every snapshot.
func (m *jobModel) interleaveEvent() {
	switch rapid.IntRange(0, 7).Draw(m.random, "event") {
	case 1:
		m.epoch++
		m.states[m.epoch] = maps.Clone(m.states[m.epoch-1])
	case 2:
		m.restartStore()
	case 3:
		m.continueFromImage()
	case 4:
		key, value := jobKeys.Draw(m.random, "key"), jobValues.Draw(m.random, "value")
		if status := m.writeKey("", key, value).Status; m.lockEpoch != 0 {
			require.Equal(m.t, command.StatusShardLocked, status)
			break
		}
		m.changedKeys[key] = true
		m.changeState(makeJobWrite(key, value))
	}
	for epoch, expected := range m.states {
		if _, err := m.readValues(epoch + 1); m.lockEpoch != 0 && epoch >= m.lockEpoch {
			require.ErrorIs(m.t, err, ErrShardLocked)
		} else {
			m.requireValues(epoch+1, expected)
		}
	}
}

func (m *jobModel) runRandomJob(id command.JobID) {
	writer, keys := m.beginJob(id), rapid.SliceOfNDistinct(jobKeys, 1, 4, rapid.ID).Draw(m.random, "keys")
	m.states[m.epoch], m.changedKeys = maps.Clone(m.states[m.epoch-1]), map[string]bool{}
	var parts []command.RewindPart
	for _, key := range keys {
		parts = append(parts, m.makePart(key, jobValues.Draw(m.random, "value")))
	}
	for _, part := range parts {
		m.stageParts(writer, part)
		m.interleaveEvent()
	}
	expected := command.StatusConditionFailed
	if !slices.ContainsFunc(keys, func(key string) bool { return m.changedKeys[key] }) {
		expected = command.StatusApplied
		for _, part := range parts {
			m.changeState(part.Writes[0].Write)
		}
	}
	status := m.sendJobCommand(writer.MakeCommit()).Status
	for m.lockEpoch = m.epoch; status == command.StatusJobRunning; status = m.sendOperation(command.JobStep, id) {
		m.interleaveEvent()
		require.Equal(m.t, command.StatusJobRunning, m.sendOperation(command.JobAbort, id))
	}
	m.lockEpoch = 0
	m.interleaveEvent()
	require.Equal(m.t, expected, status)
	require.Equal(m.t, expected, m.sendJobCommand(writer.MakeCommit()).Status)
}

func TestJobEqualsOneEntryAtItsCommit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &jobModel{jobFixture: newJobFixture(t), random: t, states: map[base.Epoch]map[string]string{1: {}}}
		for id := range command.JobID(3) {
			m.runRandomJob(id)
		}
		m.requireNoJobRecords()
		replayed, err := buildStore(t, newTestEngine(), Options{}, 0, m.log).OpenImage(0)
		require.NoError(t, err)
		require.Equal(t, computeChecksum(t, replayed), computeChecksum(t, m.openImage()))
	})
}

func TestJobConflictsWithKeyThatIsAbsentAgain(t *testing.T) {
	f := newJobFixture(t)
	require.Equal(t, command.StatusJobStaging, f.sendOperation(command.JobBegin, 1))
	f.writeKey("", "earlier", "")
	earlier, later := f.beginJob(1), f.beginJob(2)
	f.stageParts(earlier, f.makePart("earlier", "restored"))
	f.stageParts(later, f.makePart("other", "restored"), f.makePart("later", "restored"))
	f.writeKey("", "later", "client")
	f.writeKey("", "later", "")
	require.Equal(t, command.StatusApplied, f.runJob(earlier))
	require.Equal(t, command.StatusConditionFailed, f.runJob(later))
	f.requireValues(base.MaxEpoch, map[string]string{"earlier": "restored"})
}

func TestJobRefusesCommandsThatDoNotMatchItsParts(t *testing.T) {
	f := newJobFixture(t)
	writer := f.beginJob(1)
	require.Equal(t, command.StatusOutOfOrder, f.runJob(writer))
	other := *writer
	other.MakeStage([]byte("lost"), false)
	require.Equal(t, command.StatusOutOfOrder, f.sendJobCommand(new(other).MakeStage([]byte("second"), false)).Status)
	f.stageParts(writer, f.makePart("key", "value"))
	require.Equal(t, command.StatusOutOfOrder, f.runJob(&other))
	f.sendJobCommand(writer.MakeStage([]byte("malformed"), false))
	require.Equal(t, command.StatusJobMalformed, f.runJob(writer))
	f.requireValues(base.MaxEpoch, map[string]string{})
	f.requireNoJobRecords()
}

func TestCommitWaitsForRunningJob(t *testing.T) {
	f := newJobFixture(t)
	first, second := f.beginJob(1), f.beginJob(2)
	f.stageParts(first, f.makePart("a", "1"), f.makePart("b", "1"))
	f.stageParts(second, f.makePart("c", "2"))
	f.sendJobCommand(first.MakeCommit())
	require.Equal(t, command.StatusShardLocked, f.runJob(second))
	require.NoError(t, f.store.CompleteRunningJob(0))
	require.Equal(t, command.StatusApplied, f.runJob(second))
	f.requireValues(base.MaxEpoch, map[string]string{"a": "1", "b": "1", "c": "2"})
}

func TestQuotaBoundsJobsOfShard(t *testing.T) {
	const jobCount = 50
	f := newJobFixture(t)
	for id := range command.JobID(jobCount) {
		installed := f.beginJob(jobCount + id)
		f.stageParts(installed, f.makePart("key", "installed"))
		require.Equal(t, command.StatusApplied, f.runJob(installed))
		f.stageParts(f.beginJob(id), f.makePart("key", "abandoned"))
		require.Equal(t, command.StatusJobStaging, f.sendOperation(command.JobQuery, 0), "a job with recent commands stays")
	}
	require.Equal(t, command.StatusJobUnknown, f.sendOperation(command.JobQuery, 1))
	image := f.openImage()
	defer image.Close()
	rewinds, forgottenEpoch := image.ListInstalledRewinds()
	require.Less(t, len(rewinds), jobCount)
	require.Equal(t, rewinds[0].CommitEpoch-2, forgottenEpoch)
	for _, job := range image.GetJobs().ListJobs() {
		if job.Phase == staging.PhaseStaging {
			f.sendOperation(command.JobAbort, job.ID)
		}
	}
	f.requireNoJobRecords()
}

func TestStagingRestoreKeepsRequestIDsForItsValidation(t *testing.T) {
	f := newJobFixture(t)
	writer := f.beginJob(1)
	f.writeKey("retried", "key", "value")
	imported := command.RequestRecord{RequestID: []byte("retried"), Fingerprint: command.ComputeFingerprint(f.log[len(f.log)-1].Data)}
	writeForHours := func() {
		for range 300 {
			f.time += 30
			f.writeKey("", "clock", "value")
		}
	}
	writeForHours()
	f.stageParts(writer, command.RewindPart{ComparedEpoch: f.epoch, Requests: []command.RequestRecord{imported}})
	require.Equal(t, command.StatusRequestIDReused, f.runJob(writer))
	writeForHours()
	require.False(t, f.writeKey("retried", "key", "value").Replayed)
}

func TestStepsUseStampOfCommitAndKeepTheirPartsAsEffects(t *testing.T) {
	f := newJobFixture(t)
	writer := f.beginJob(1)
	var expected, installed [][]byte
	for index := range 3 {
		part := f.makePart(fmt.Sprint(index), "value")
		part.Writes[0].Expiry.TTL = 500
		f.stageParts(writer, part)
		expected = append(expected, command.AppendRewindPart(nil, &part))
	}
	commitIndex := base.LogIndex(len(f.log) + 1)
	require.Equal(t, command.StatusApplied, f.runJob(writer))
	page, err := f.store.Query(0, &command.Query{Kind: command.QueryGet, Key: []byte("2")})
	require.NoError(t, err)
	require.EqualValues(t, 1500, page.Items[0].Expiry.ExpiresAt)
	require.Equal(t, base.ComputeVersion(1, commitIndex), page.Items[0].Version)
	for _, entry := range f.log {
		effect, err := f.store.ReadEffect(0, entry.Index)
		require.NoError(t, err)
		require.Equal(t, int(entry.Index) == len(f.log), effect.HasWritten)
		if effect.Installed != nil {
			installed = append(installed, effect.Installed.Data)
		}
	}
	require.Equal(t, expected, installed)
}

func TestJobConflictsWithOtherJob(t *testing.T) {
	f := newJobFixture(t)
	first, second := f.beginJob(1), f.beginJob(2)
	f.stageParts(first, f.makePart("key", "first"))
	f.stageParts(second, f.makePart("key", "second"))
	require.Equal(t, command.StatusApplied, f.runJob(first))
	require.Equal(t, command.StatusConditionFailed, f.runJob(second))
}

func TestRewindOfUnchangedShardNeedsOneStepForEachPart(t *testing.T) {
	f := newJobFixture(t)
	writer := f.beginJob(1)
	f.stageParts(writer, f.makePart("a", "value"), f.makePart("b", "value"))
	commitIndex := len(f.log) + 1
	require.Equal(t, command.StatusApplied, f.runJob(writer))
	require.Len(t, f.log, commitIndex+2)
}

package consensus

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/raftlog"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const (
	segmentSize = 1 << 20
	// A checkpoint follows after this many batches or bytes.
	checkpointBatchCount = 256
	checkpointSize       = 4 << 20
)

// storage is the write-ahead log. Each batch is a controlpb.LogBatch.
type storage struct {
	log raftlog.Appender
	// diskID is chosen at random when the log is created.
	diskID uint64
	// history lists the processes that have written to this disk.
	history base.DiskHistory
	// durableTerm is the Raft term of the last durable batch, or zero if that belongs to an earlier group.
	durableTerm base.Term

	// appends are the encoded entries for the next batch.
	appends [][]byte
	// afterSync are the messages that wait until the next batch is durable.
	afterSync []raft.Message
	// isDirty is set if entries or the hard state have changed since the last batch.
	isDirty bool
	// needsCheckpoint makes the next batch hold the whole replica.
	needsCheckpoint bool

	// batchCount and byteCount cover the batches since the last checkpoint.
	batchCount, byteCount int
}

// replayedLog is the content of the log from its last checkpoint on.
type replayedLog struct {
	checkpoint *controlpb.Checkpoint
	raftState  raft.InitialState
	witnesses  []*controlpb.Witness
	supported  version.Range
	selfID     base.NodeID
}

func (r *replayedLog) addBatch(_ base.LogSequence, payload []byte) error {
	var batch controlpb.LogBatch
	if err := proto.Unmarshal(payload, &batch); err != nil {
		return fmt.Errorf("%w: %w", wal.ErrCorrupt, err)
	}
	if stored := version.DecodeStored(batch.FormatVersion); stored > r.supported.Max {
		return r.supported.CheckVersion("the data directory", stored)
	}
	// An error ends wal.Open before it changes a file.
	if err := getLogOwner(batch.Checkpoint).CheckNodeID(r.selfID); err != nil {
		return err
	}
	if batch.Checkpoint != nil {
		*r = replayedLog{checkpoint: batch.Checkpoint, supported: r.supported, selfID: r.selfID}
	}
	r.witnesses = batch.Witnesses
	var err error
	if len(batch.HardState) > 0 {
		reader := codec.MakeReader(batch.HardState)
		r.raftState.HardState, err = raft.ReadHardState(&reader), reader.Finish()
	}
	for _, data := range batch.Appends {
		reader := codec.MakeReader(data)
		r.raftState.ReplayRecord(&reader)
		err = errors.Join(err, reader.Finish())
	}
	return err
}

// openStorage restores the replica, and makes the start of this process durable.
func (r *Replica) openStorage(directory disk.FS) error {
	replayed := replayedLog{supported: r.options.Versions, selfID: r.options.Self.ID}
	file, err := wal.Open(directory, wal.Options{SegmentSize: segmentSize}, replayed.addBatch)
	if err != nil {
		return classifyOpenError(err)
	}
	s := &r.storage
	s.log = raftlog.MakeAppender(r.environment, file, func(err error) {
		r.environment.Stop(fmt.Errorf("write the controller log: %w", err))
	})
	err = r.restoreReplica(&replayed)
	if err == nil {
		s.history, s.needsCheckpoint = s.history.Begin(r.incarnation, s.log.GetDurableSequence()), true
		err = s.log.AppendBlocking(r.takeBatch())
	}
	if err != nil {
		return classifyOpenError(errors.Join(err, s.log.Close()))
	}
	return nil
}

// classifyOpenError adds ErrRebuildRequired to an error that shows a damaged log.
func classifyOpenError(err error) error {
	if errors.Is(err, wal.ErrCorrupt) || errors.Is(err, codec.ErrMalformed) || errors.Is(err, raft.ErrLogGap) {
		return fmt.Errorf("%w: %w", ErrRebuildRequired, err)
	}
	return err
}

func (r *Replica) restoreReplica(replayed *replayedLog) error {
	s, checkpoint := &r.storage, replayed.checkpoint
	switch {
	case checkpoint == nil && s.log.GetDurableSequence() > 0:
		return fmt.Errorf("%w: no checkpoint", wal.ErrCorrupt)
	case checkpoint == nil:
		s.diskID = r.environment.GetRandom().Uint64() | 1
		return nil
	}
	s.diskID = checkpoint.DiskId
	for _, run := range checkpoint.History {
		s.history = append(s.history,
			base.DiskRun{Incarnation: base.IncarnationID(run.Incarnation),
				StartSequence: base.LogSequence(run.StartSequence)})
	}
	if checkpoint.Image != nil {
		state, meta, err := decodeImage(checkpoint.Image)
		if err != nil {
			return err
		}
		replayed.raftState.Applied = meta
		if err := replayed.raftState.Validate(); err != nil {
			return err
		}
		r.startGroup(base.ReplicaID(checkpoint.ReplicaId), state, replayed.raftState)
		s.durableTerm = r.group.GetTerm()
		r.applyEntries()
		r.isSuperseded = checkpoint.Superseded
	}
	for _, witness := range replayed.witnesses {
		if found := r.findPeer(base.StoreID(witness.Store).GetNode()); found != nil {
			found.witness = witness
		}
	}
	return nil
}

func (s *storage) saveEntries(previous raft.EntryID, entries []raft.Entry) {
	s.appends, s.isDirty = append(s.appends, raft.AppendEntries(raft.AppendEntryID(nil, previous), entries)), true
}

// takeBatch encodes what has changed since the last batch, or everything if a checkpoint is due.
func (r *Replica) takeBatch() []byte {
	s := &r.storage
	batch := &controlpb.LogBatch{FormatVersion: uint32(r.getClusterVersion())}
	if s.needsCheckpoint {
		batch.Checkpoint = &controlpb.Checkpoint{Node: uint32(r.options.Self.ID), DiskId: s.diskID, Superseded: r.isSuperseded}
		for _, run := range s.history {
			batch.Checkpoint.History = append(batch.Checkpoint.History,
				&controlpb.DiskRun{Incarnation: uint64(run.Incarnation), StartSequence: uint64(run.StartSequence)})
		}
		s.appends = nil
		if r.group != nil {
			batch.Checkpoint.ReplicaId, batch.Checkpoint.Image = uint64(r.group.GetID()), r.encodeImage()
			s.saveEntries(r.group.GetAppliedMeta().EntryID, r.listUnappliedEntries())
		}
	}
	if r.group != nil {
		batch.HardState = raft.AppendHardState(nil, r.group.GetHardState())
	}
	for _, other := range r.peers {
		if other.witness != nil {
			batch.Witnesses = append(batch.Witnesses, other.witness)
		}
	}
	batch.Appends = s.appends
	payload := controlpb.Marshal(batch)
	s.batchCount, s.byteCount = s.batchCount+1, s.byteCount+len(payload)
	if s.needsCheckpoint {
		s.batchCount, s.byteCount = 0, 0
	}
	s.appends, s.isDirty, s.needsCheckpoint = nil, false, false
	return payload
}

// startWrite writes the next batch, if there is one and no write is in flight.
func (r *Replica) startWrite() {
	s := &r.storage
	hasBatch := s.isDirty || s.needsCheckpoint || len(s.afterSync) > 0
	if !hasBatch || s.log.IsWriting() {
		return
	}
	if s.batchCount >= checkpointBatchCount || s.byteCount >= checkpointSize {
		s.needsCheckpoint = true
	}
	isCheckpoint, group, term, messages := s.needsCheckpoint, r.group, r.group.GetTerm(), s.afterSync
	s.afterSync = nil
	s.log.SubmitAppend(r.now, r.takeBatch(), func() {
		r.ReadClock()
		if group == r.group {
			s.durableTerm = term
			r.deliverAfterSync(messages)
		}
		if isCheckpoint {
			s.log.ReleaseSegments(s.log.GetDurableSequence(), s.log.PrepareSegment)
		} else {
			s.log.PrepareSegment()
		}
	})
}

func (r *Replica) isDiskStalled() bool {
	return r.storage.log.GetWriteDuration(r.now) > timing.ControllerDiskTimeout
}

// IsGroupDurable reports whether a restart is certain to find the current group.
func (r *Replica) IsGroupDurable() bool {
	return !r.storage.needsCheckpoint && !r.storage.log.IsWriting()
}

// isRolledBack reports whether witness, which may be nil, names this disk and a batch that it lacks.
func (s *storage) isRolledBack(witness *controlpb.Witness) bool {
	return witness.GetDiskId() == s.diskID &&
		s.history.Contradicts(controlpb.DecodeWitness(witness), s.log.GetDurableSequence())
}

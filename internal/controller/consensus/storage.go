package consensus

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const (
	segmentSize = 1 << 20
	// A checkpoint follows after this many batches or bytes.
	checkpointBatchCount = 256
	checkpointSize       = 4 << 20
)

// storage is the write-ahead log, with at most one write in flight.
type storage struct {
	log             *wal.Log
	diskID          uint64
	history         base.DiskHistory
	durableSequence base.LogSequence
	durableTerm     base.Term

	// These fields describe the next batch.
	appends         [][]byte
	afterSync       []raft.Message
	isDirty         bool
	needsCheckpoint bool

	writeStartedAt env.Instant // zero if no write is in flight
	isPreparing    bool
	batchCount     int // since the last checkpoint
	byteCount      int
}

// replayedLog is the content of the log from its last checkpoint on.
type replayedLog struct {
	checkpoint *controlpb.Checkpoint
	raftState  raft.InitialState
	witnesses  []*controlpb.Witness
	supported  version.Range
}

func (r *replayedLog) addBatch(_ base.LogSequence, payload []byte) error {
	var batch controlpb.LogBatch
	if err := proto.Unmarshal(payload, &batch); err != nil {
		return fmt.Errorf("%w: %w", wal.ErrCorrupt, err)
	}
	if stored := version.DecodeStored(batch.FormatVersion); stored > r.supported.Max {
		return r.supported.CheckVersion("the data directory", stored)
	}
	if batch.Checkpoint != nil {
		*r = replayedLog{checkpoint: batch.Checkpoint, supported: r.supported}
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
func (r *Replica) openStorage(directory disk.FS) (err error) {
	replayed := replayedLog{supported: r.options.Versions}
	s := &r.storage
	if s.log, err = wal.Open(directory, wal.Options{SegmentSize: segmentSize}, replayed.addBatch); err == nil {
		err = r.restoreReplica(&replayed)
		if err == nil {
			s.history, s.needsCheckpoint = s.history.Begin(r.incarnation, s.log.GetLastSequence()), true
			s.durableSequence, err = s.log.Append(r.takeBatch())
		}
		if err != nil {
			err = errors.Join(err, s.log.Close())
		}
	}
	if errors.Is(err, wal.ErrCorrupt) || errors.Is(err, codec.ErrMalformed) || errors.Is(err, raft.ErrLogGap) {
		return fmt.Errorf("%w: %w", ErrRebuildRequired, err)
	}
	return err
}

func (r *Replica) restoreReplica(replayed *replayedLog) error {
	s, checkpoint := &r.storage, replayed.checkpoint
	switch {
	case checkpoint == nil && s.log.GetLastSequence() > 0:
		return fmt.Errorf("%w: no checkpoint", wal.ErrCorrupt)
	case checkpoint == nil:
		s.diskID = r.environment.GetRandom().Uint64() | 1
		return nil
	case checkpoint.Node != uint32(r.options.Self.ID):
		return fmt.Errorf("the data directory belongs to controller id=%d, not to id=%d",
			checkpoint.Node, r.options.Self.ID)
	}
	s.diskID = checkpoint.DiskId
	for _, run := range checkpoint.History {
		s.history = append(s.history,
			base.DiskRun{Incarnation: base.IncarnationID(run.Incarnation),
				StartSequence: base.LogSequence(run.StartSequence)})
	}
	if checkpoint.Snapshot != nil {
		state, meta, err := decodeSnapshot(checkpoint.Snapshot)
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
		batch.Checkpoint = &controlpb.Checkpoint{Node: uint32(r.options.Self.ID), DiskId: s.diskID}
		for _, run := range s.history {
			batch.Checkpoint.History = append(batch.Checkpoint.History,
				&controlpb.DiskRun{Incarnation: uint64(run.Incarnation), StartSequence: uint64(run.StartSequence)})
		}
		s.appends = nil
		if r.group != nil {
			batch.Checkpoint.ReplicaId, batch.Checkpoint.Snapshot = uint64(r.group.GetID()), r.encodeSnapshot()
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
	if s.writeStartedAt != 0 || !s.isDirty && !s.needsCheckpoint && len(s.afterSync) == 0 {
		return
	}
	s.needsCheckpoint = s.needsCheckpoint || s.batchCount >= checkpointBatchCount || s.byteCount >= checkpointSize
	log, isCheckpoint, group, term, messages := s.log, s.needsCheckpoint, r.group, r.group.GetTerm(), s.afterSync
	payload := r.takeBatch()
	s.afterSync, s.writeStartedAt = nil, r.now
	var sequence base.LogSequence
	var err error
	env.SubmitFunc(r.environment, env.QueueLog, func() { sequence, err = log.Append(payload) }, func() {
		if err != nil {
			r.environment.Stop(fmt.Errorf("write the controller log: %w", err))
			return
		}
		r.now, s.writeStartedAt, s.durableSequence = r.environment.GetInstant(), 0, sequence
		if group == r.group {
			s.durableTerm = term
			r.deliverAfterSync(messages)
		}
		r.startMaintenance(isCheckpoint)
	})
}

// startMaintenance releases the segments before a checkpoint, and prepares the next segment.
func (r *Replica) startMaintenance(afterCheckpoint bool) {
	s := &r.storage
	if s.isPreparing || !afterCheckpoint && !s.log.NeedsPrepare() {
		return
	}
	s.isPreparing = true
	log, sequence := s.log, s.durableSequence
	var err error
	env.SubmitFunc(r.environment, env.QueueFlush, func() {
		if afterCheckpoint {
			err = log.Release(sequence)
		}
		if err == nil {
			err = log.Prepare()
		}
	}, func() {
		if s.isPreparing = false; err != nil {
			r.environment.Stop(fmt.Errorf("maintain the controller log: %w", err))
		}
	})
}

func (r *Replica) isDiskStalled() bool {
	return r.storage.writeStartedAt != 0 && r.now.Sub(r.storage.writeStartedAt) > timing.ControllerDiskTimeout
}

// IsGroupDurable reports whether a restart is certain to find the current group.
func (r *Replica) IsGroupDurable() bool {
	return !r.storage.needsCheckpoint && r.storage.writeStartedAt == 0
}

// isRolledBack reports whether witness, which may be nil, names this disk and a batch that it lacks.
func (s *storage) isRolledBack(witness *controlpb.Witness) bool {
	return witness.GetDiskId() == s.diskID &&
		s.history.Contradicts(controlpb.DecodeWitness(witness), s.durableSequence)
}

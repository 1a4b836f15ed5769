package controller

import (
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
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
	// diskTimeout is the duration of a write after which the controller falls silent, so that others replace it.
	diskTimeout = time.Second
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
func (c *Controller) openStorage(directory disk.FS) (err error) {
	replayed := replayedLog{supported: c.drift.GetSupportedVersions()}
	s := &c.storage
	if s.log, err = wal.Open(directory, wal.Options{SegmentSize: segmentSize}, replayed.addBatch); err == nil {
		err = c.restoreReplica(&replayed)
		if err == nil {
			s.history, s.needsCheckpoint = s.history.Begin(c.incarnation, s.log.GetLastSequence()), true
			s.durableSequence, err = s.log.Append(c.takeBatch())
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

func (c *Controller) restoreReplica(replayed *replayedLog) error {
	s, checkpoint := &c.storage, replayed.checkpoint
	switch {
	case checkpoint == nil && s.log.GetLastSequence() > 0:
		return fmt.Errorf("%w: no checkpoint", wal.ErrCorrupt)
	case checkpoint == nil:
		s.diskID = c.environment.GetRandom().Uint64() | 1
		return nil
	case checkpoint.Node != uint32(c.options.Self.ID):
		return fmt.Errorf("the data directory belongs to controller id=%d, not to id=%d", checkpoint.Node, c.options.Self.ID)
	}
	s.diskID = checkpoint.DiskId
	for _, run := range checkpoint.History {
		s.history = append(s.history, base.DiskRun{Incarnation: base.IncarnationID(run.Incarnation), StartSequence: base.LogSequence(run.StartSequence)})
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
		c.startGroup(base.ReplicaID(checkpoint.ReplicaId), state, replayed.raftState)
		s.durableTerm = c.group.GetTerm()
		c.applyEntries(false)
	}
	for _, witness := range replayed.witnesses {
		if found := c.findPeer(base.StoreID(witness.Store).GetNode()); found != nil {
			found.witness = witness
		}
	}
	return nil
}

func (c *Controller) encodeSnapshot() *controlpb.Snapshot {
	return &controlpb.Snapshot{Meta: raft.AppendSnapshotMeta(nil, c.group.GetAppliedMeta()), State: c.state.encode()}
}

func decodeSnapshot(snapshot *controlpb.Snapshot) (*clusterState, raft.SnapshotMeta, error) {
	reader := codec.MakeReader(snapshot.Meta)
	meta := raft.ReadSnapshotMeta(&reader)
	if reader.Finish() != nil || meta.Config == nil {
		return nil, meta, fmt.Errorf("%w: snapshot has no valid configuration", codec.ErrMalformed)
	}
	state, err := decodeState(snapshot.State)
	return state, meta, err
}

func (s *storage) saveEntries(previous raft.EntryID, entries []raft.Entry) {
	s.appends, s.isDirty = append(s.appends, raft.AppendEntries(raft.AppendEntryID(nil, previous), entries)), true
}

// takeBatch encodes what has changed since the last batch, or everything if a checkpoint is due.
func (c *Controller) takeBatch() []byte {
	s := &c.storage
	batch := &controlpb.LogBatch{FormatVersion: uint32(c.getClusterVersion())}
	if s.needsCheckpoint {
		batch.Checkpoint = &controlpb.Checkpoint{Node: uint32(c.options.Self.ID), DiskId: s.diskID}
		for _, run := range s.history {
			batch.Checkpoint.History = append(batch.Checkpoint.History,
				&controlpb.DiskRun{Incarnation: uint64(run.Incarnation), StartSequence: uint64(run.StartSequence)})
		}
		s.appends = nil
		if c.group != nil {
			batch.Checkpoint.ReplicaId, batch.Checkpoint.Snapshot = uint64(c.group.GetID()), c.encodeSnapshot()
			applied := c.group.GetAppliedMeta().EntryID
			s.saveEntries(applied, c.group.GetEntries(applied.Index+1, c.group.GetLastID().Index, math.MaxInt32))
		}
	}
	if c.group != nil {
		batch.HardState = raft.AppendHardState(nil, c.group.GetHardState())
	}
	for _, other := range c.peers {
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
func (c *Controller) startWrite() {
	s := &c.storage
	if s.writeStartedAt != 0 || !s.isDirty && !s.needsCheckpoint && len(s.afterSync) == 0 {
		return
	}
	s.needsCheckpoint = s.needsCheckpoint || s.batchCount >= checkpointBatchCount || s.byteCount >= checkpointSize
	log, isCheckpoint, group, term, messages := s.log, s.needsCheckpoint, c.group, c.group.GetTerm(), s.afterSync
	payload := c.takeBatch()
	s.afterSync, s.writeStartedAt = nil, c.now
	var sequence base.LogSequence
	var err error
	env.SubmitFunc(c.environment, env.QueueLog, func() { sequence, err = log.Append(payload) }, func() {
		if err != nil {
			c.environment.Stop(fmt.Errorf("write the controller log: %w", err))
			return
		}
		c.now, s.writeStartedAt, s.durableSequence = c.environment.GetInstant(), 0, sequence
		if group == c.group {
			s.durableTerm = term
			c.deliverAfterSync(messages)
		}
		c.startMaintenance(isCheckpoint)
	})
}

// startMaintenance releases the segments before a checkpoint, and prepares the next segment.
func (c *Controller) startMaintenance(afterCheckpoint bool) {
	s := &c.storage
	if s.isPreparing || !afterCheckpoint && !s.log.NeedsPrepare() {
		return
	}
	s.isPreparing = true
	log, sequence := s.log, s.durableSequence
	var err error
	env.SubmitFunc(c.environment, env.QueueFlush, func() {
		if afterCheckpoint {
			err = log.Release(sequence)
		}
		if err == nil {
			err = log.Prepare()
		}
	}, func() {
		if s.isPreparing = false; err != nil {
			c.environment.Stop(fmt.Errorf("maintain the controller log: %w", err))
		}
	})
}

func (c *Controller) isDiskStalled() bool {
	return c.storage.writeStartedAt != 0 && c.now.Sub(c.storage.writeStartedAt) > diskTimeout
}

package catchup

import (
	"bytes"
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// install is an image that is being staged beside the replica's state.
type install struct {
	node base.NodeID
	meta raft.ImageMeta
	// retain is the source's raft.Group.GetRetainIndex.
	retain base.LogIndex
	// cursor is that of the next chunk.
	cursor       []byte
	receivedSize int64

	// These fields belong to the shard's apply queue.
	writer *kv.Installer
	err    error
}

// stageChunk writes a chunk that continues the staged image or starts another one.
func (p *puller) stageChunk(t *transfer, answer *result) {
	chunk, staged := answer.chunk, t.install
	switch {
	case len(chunk.cursor) == 0:
		p.abortInstall(t)
		staged = &install{node: t.source.node, meta: chunk.meta, retain: answer.retain}
	case staged == nil || staged.meta.EntryID != chunk.meta.EntryID || !bytes.Equal(staged.cursor, chunk.cursor):
		p.selectSource(t)
		return
	}
	t.install, staged.cursor = staged, bytes.Clone(chunk.nextCursor)
	p.noteProgress(t)
	staged.receivedSize += int64(len(chunk.data))
	if chunk.isLast {
		if t.source.isRemote {
			p.imageSizes.recordImage(t.priority, staged.receivedSize)
		}
		t.detach()
		t.state, t.remainingSize = stateSwitching, 0
	}
	t.updateQueue()

	var err error
	p.bufferedSize += int64(len(chunk.data))
	p.host.SubmitOrdered(t.shard, func() error {
		if err = staged.writeChunk(p.store, t.shard, chunk.data); errors.Is(err, codec.ErrMalformed) || errors.Is(err, kv.ErrInstallEnded) {
			return nil
		}
		return err
	}, func() {
		p.bufferedSize -= int64(len(chunk.data))
		switch {
		case t.install != staged:
		case err != nil:
			p.logger.Warn("refused an image chunk", "shard", t.shard, "source", staged.node, "error", err)
			p.abortInstall(t)
			// t.source may have changed, or be nil, since the chunk arrived.
			t.excludedNodes = append(t.excludedNodes, staged.node)
			p.postpone(t)
		case chunk.isLast:
			p.switchState(t, answer.term)
		}
	})
}

// writeChunk runs on the shard's apply queue. After a failure it writes nothing more.
func (i *install) writeChunk(store *kv.Store, shard base.ShardID, data []byte) error {
	if i.err == nil && i.writer == nil {
		i.writer, i.err = store.BeginInstall(shard)
	}
	if i.err == nil && !i.meta.IsLogOnly {
		i.err = i.writer.WriteChunk(data)
	}
	return i.err
}

// switchState makes the staged image the replica's state, unless the replica has overtaken it.
// The entries that the source has committed since are pulled afterwards.
func (p *puller) switchState(t *transfer, term base.Term) {
	staged := t.install
	view, exists := p.host.GetReplica(t.shard)
	// Commits may need a replica that has a RepairIndex, and the flush can take seconds. The checks below do not depend
	// on its log, so an append during the install has the same result as one before it.
	acceptsAppends := view.RepairIndex != 0 && view.Commit > 0 && !staged.meta.IsLogOnly
	isOutdated := view.isImageOutdated(&staged.meta)
	if isOutdated {
		t.excludedNodes = append(t.excludedNodes, staged.node)
	}
	if !exists || isOutdated || staged.meta.Index < view.getNeededIndex() || p.commitHeldEntry(t, term) ||
		!p.host.BeginInstall(t.shard, staged.meta.EntryID, acceptsAppends) {
		p.abortInstall(t)
		p.postpone(t)
		return
	}
	t.install = nil
	finishInstall := func() {
		if t.state == stateRemoved {
			return
		}
		t.trimmedNodes, t.hasInstalled, t.prefersImage = nil, true, false
		t.state, t.wakeAt = stateWaiting, 0
		p.host.FinishInstall(t.shard, term, staged.retain, &staged.meta)
	}
	commitImage := (*kv.Installer).Commit
	if view.RepairIndex != 0 {
		commitImage = (*kv.Installer).CommitRepair
	}
	p.host.SubmitOrdered(t.shard, func() error { return commitImage(staged.writer, staged.meta) }, func() {
		switch {
		case t.state == stateRemoved:
		case view.Commit > 0:
			p.host.SubmitFlush(finishInstall)
		// No commit depends on an empty replica, so it can stay suspended.
		case staged.meta.IsLogOnly:
			p.flusher.addLogOnlyWaiter(finishInstall)
		default:
			p.flusher.addWaiter(p.environment.GetInstant(), staged.receivedSize, finishInstall)
		}
	})
}

// commitHeldEntry reports whether the staged image is log-only and ends at an entry of the replica's log, which it
// then commits. Installing it would discard entries that may have committed with this replica and only one other.
// An entry that the replica lacks committed without it, so two replicas with data hold all entries up to that one.
func (p *puller) commitHeldEntry(t *transfer, term base.Term) bool {
	meta := t.install.meta
	return meta.IsLogOnly && p.host.AppendCommitted(t.shard, term, 0, meta.EntryID, nil) == nil
}

func (p *puller) abortInstall(t *transfer) {
	staged := t.install
	if staged == nil {
		return
	}
	t.install = nil
	p.host.SubmitOrdered(t.shard, func() error {
		if staged.writer == nil {
			return nil
		}
		return staged.writer.Abort()
	}, func() {})
}

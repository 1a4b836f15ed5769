package partition

import (
	"errors"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// An absent key has no version, so a condition cannot tell that it was written and deleted again. The history can, but
// it differs between replicas and must not decide a result. The leader therefore checks before it appends the write: its
// history for the applied entries, and a deletionWatch for all later ones.

// ChangeGuard makes a write depend on the changes of some keys.
type ChangeGuard struct {
	// IsChanged has an entry for each of the keys. SubmitGuarded sets it if an entry from FirstEpoch on has written or
	// deleted the key. IsDeleted is set too if the key is absent again, or if an entry that is not applied may delete it.
	IsChanged, IsDeleted map[string]bool
	FirstEpoch           base.Epoch
	// NeedsOnlyDeletes lets IsChanged be incomplete, so a shard without a recent delete reads no history.
	NeedsOnlyDeletes bool
	// AdmitWrite runs once on the partition's thread. The maps are complete only if code is CodeOK.
	AdmitWrite func(code command.Code) bool
}

// deletionWatch has the guards whose history check is running.
type deletionWatch []*ChangeGuard

// observeCommand takes an encoded command that the leader has appended.
func (w deletionWatch) observeCommand(data []byte) {
	if len(w) == 0 {
		return
	}
	var decoded command.Command
	_ = command.DecodeCommand(data, &decoded) // An invalid command deletes nothing.
	for _, key := range decoded.ListDeletedKeys() {
		for _, guard := range w {
			if _, isGuarded := guard.IsChanged[string(key)]; isGuarded {
				guard.IsChanged[string(key)], guard.IsDeleted[string(key)] = true, true
			}
		}
	}
}

// SubmitGuarded completes guard, and starts the write request if guard admits it. No entry is appended in between.
func (p *Partition) SubmitGuarded(guard *ChangeGuard, request command.Request) {
	r := p.findReplica(request.Shard)
	code := p.checkLeader(r)
	if code != command.CodeOK {
		guard.AdmitWrite(code)
		return
	}
	l, appliedIndex := r.leadership, r.group.GetAppliedMeta().Index
	l.deletionWatch = append(l.deletionWatch, guard)
	for _, entry := range r.group.GetUnappliedEntries(r.group.GetLastID().Index) {
		if entry.Kind == raft.EntryNormal && entry.Epoch >= guard.FirstEpoch {
			deletionWatch{guard}.observeCommand(entry.Data)
		}
	}
	keys := maps.Clone(guard.IsChanged)
	var isPresent map[string]bool
	readHistory := func() (err error) {
		code, err = classifySnapshotError(useView(p.store, request.Shard, guard.FirstEpoch, appliedIndex, func(view *kv.Image) (err error) {
			isPresent, err = view.FindChangedKeys(guard.FirstEpoch, keys)
			return errors.Join(err, view.Close())
		}))
		return err
	}
	finish := func() {
		l.deletionWatch = slices.DeleteFunc(l.deletionWatch, func(other *ChangeGuard) bool { return other == guard })
		for _, key := range slices.Sorted(maps.Keys(isPresent)) {
			guard.IsChanged[key], guard.IsDeleted[key] = true, guard.IsDeleted[key] || !isPresent[key]
		}
		if p.findReplica(request.Shard) != r || r.leadership != l {
			code = command.CodeNotLeader
		}
		if guard.AdmitWrite(code) {
			p.SubmitRequests(request)
		}
	}
	r.getApplyQueue().addBarrier(nil, func() {
		if guard.NeedsOnlyDeletes && !p.store.MayHaveDeletedSince(request.Shard, guard.FirstEpoch) {
			finish()
		} else {
			p.submitStorageTask(env.QueueHistory, readHistory, finish)
		}
	})
}

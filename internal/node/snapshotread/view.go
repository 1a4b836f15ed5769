package snapshotread

import (
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// UseView calls use with a view of shard that has applied requiredIndex, and has the history back to epoch. It returns the
// reason why use failed or was not called, and an error only if that reason is not confined to one replica.
func UseView(store *kv.Store, shard base.ShardID, epoch base.Epoch, requiredIndex base.LogIndex, use func(*kv.Image) error) (command.Code, error) {
	return classifyError(useCheckedView(store, shard, epoch, requiredIndex, use))
}

// useCheckedView repeats the host's checks on the view itself, because the shard may have been replaced since they were made.
func useCheckedView(store *kv.Store, shard base.ShardID, epoch base.Epoch, requiredIndex base.LogIndex, use func(*kv.Image) error) error {
	view, err := store.OpenView(shard)
	if err != nil {
		return err
	}
	switch state := view.GetState(); {
	case state.Applied.Index < requiredIndex || state.Applied.IsLogOnly:
		return errors.Join(kv.ErrShardNotFound, view.Close())
	case epoch <= state.RecoveredEpoch || epoch < state.HistoryStart:
		return errors.Join(kv.ErrHistoryExpired, view.Close())
	case view.IsLockedAt(epoch):
		return errors.Join(kv.ErrShardLocked, view.Close())
	default:
		return use(view)
	}
}

func classifyError(err error) (command.Code, error) {
	switch {
	case errors.Is(err, kv.ErrHistoryExpired):
		return command.CodeSnapshotExpired, nil
	case errors.Is(err, kv.ErrShardNotFound) || errors.Is(err, kv.ErrCorrupt) || errors.Is(err, kv.ErrShardLocked):
		return command.CodeSnapshotUnavailable, nil
	default:
		return command.CodeOK, err
	}
}

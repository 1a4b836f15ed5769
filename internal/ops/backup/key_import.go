package backup

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// restoreGroup imports the keys of group, and deletes its extra keys if r.DeleteExtraKeys is set. Each write requires
// the version that its key had before the restore, so it never replaces a write that no command.Rewind covers.
func (r *restorer) restoreGroup(ctx context.Context, group int) (totals Totals, err error) {
	versions := map[string]base.Version{}
	if r.Overwrite {
		err = r.visitTargetKeys(ctx, group, false, func(_ int, item *adminpb.Item) {
			if bytes.HasPrefix(item.Key, r.Prefix) {
				versions[string(item.Key)] = base.Version(item.Version)
			}
		})
	}
	if err != nil {
		return totals, err
	}
	batch := &writeBatch{nodes: r.nodes, limiter: r.limiter, snapshotEpoch: r.replaced.Epoch, handleConflict: func(key []byte) error {
		return fmt.Errorf("a client wrote key=%.64q during the restore", key)
	}}
	for _, shard := range r.listSourceShards(group) {
		restored, err := r.chain.visitKeys(shard, r.Prefix, func(item *adminpb.Item) error {
			replacedVersion := versions[string(item.Key)]
			delete(versions, string(item.Key))
			return batch.addWrite(ctx, command.Write{Key: item.Key, Value: item.Value, Expiry: item.DecodeExpiry()}, replacedVersion)
		})
		if err != nil {
			return totals, err
		}
		totals.add(restored)
	}
	if r.DeleteExtraKeys {
		for _, key := range slices.Sorted(maps.Keys(versions)) {
			if err := batch.addWrite(ctx, command.Write{Key: []byte(key), Delete: true}, versions[key]); err != nil {
				return totals, err
			}
		}
	}
	return totals, batch.commit(ctx)
}

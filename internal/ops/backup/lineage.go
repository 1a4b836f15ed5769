package backup

import (
	"context"
	"sync"

	"github.com/puvela/twinkv/internal/server/adminpb"
)

// registerBackup lets later incremental backups copy only the changes since the snapshot with token. One node suffices
// for that, and without any they copy every shard whole.
func (f *nodeCaller) registerBackup(ctx context.Context, token string) {
	f.broadcastCall(ctx, func(attempt *nodeAttempt) error {
		_, err := attempt.client.RegisterBackup(attempt.ctx, &adminpb.SnapshotRequest{Snapshot: token})
		return err
	})
}

// fetchEvidence returns the strongest evidence that a reachable node has about the snapshot with token.
func (f *nodeCaller) fetchEvidence(ctx context.Context, token string) (strongest adminpb.SnapshotEvidence) {
	var mutex sync.Mutex // Guards strongest.
	f.broadcastCall(ctx, func(attempt *nodeAttempt) error {
		response, err := attempt.client.DescribeSnapshot(attempt.ctx, &adminpb.SnapshotRequest{Snapshot: token})
		mutex.Lock()
		defer mutex.Unlock()
		strongest = max(strongest, response.GetEvidence())
		return err
	})
	return strongest
}

package admin

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/puvela/twinkv/internal/node"
)

// minChargedWork is the processor time that a read of a whole shard accumulates before it asks the node for its pause.
const minChargedWork = time.Millisecond

// ReadThreadTime returns the processor time of the calling thread. Waits for the disk are not charged, because an
// incremental backup of uncached keys would then be slower than the writes that it copies.
func ReadThreadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // It fails only for invalid arguments.
	return time.Duration(used.Nano())
}

// yieldToWrites waits for as long as the processor time of the export's thread requires (journal/design/backup-throughput.md).
func (e *shardExport) yieldToWrites() error {
	workDuration, ctx := e.service.readThreadTime()-e.chargedTime, e.stream.Context()
	if e.request.Unthrottled || workDuration < minChargedWork {
		return nil
	}
	e.chargedTime += workDuration
	return pauseBulkRead(ctx, e.service.thread, e.service.node, workDuration)
}

// pauseBulkRead charges workDuration to the bulk reads of storageNode, and waits for the pause that follows from it.
func pauseBulkRead(ctx context.Context, thread Thread, storageNode *node.Node, workDuration time.Duration) error {
	pause, err := awaitResult(ctx, thread, func(done func(time.Duration)) { done(storageNode.ChargeBulkRead(workDuration)) })
	if err != nil || pause == 0 {
		return err
	}
	select {
	case <-time.After(pause):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

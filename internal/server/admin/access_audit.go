package admin

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/node"
)

// accessReportInterval is the time between two reports of one shardAccess.
const accessReportInterval = 30 * time.Second

type shardAccess struct{ actor, method string }

// accessAuditor reports the calls that copy or import data to the controller leader, which audits those that are not
// part of a recorded command. It is safe for concurrent use.
type accessAuditor struct {
	thread Thread
	node   *node.Node
	logger *slog.Logger

	mutex      sync.Mutex // Guards reportedAt.
	reportedAt map[shardAccess]time.Time
}

// reportAccess does not wait for the controller leader, because a backup of the secondary site needs none.
func (a *accessAuditor) reportAccess(ctx context.Context, method string) {
	access := shardAccess{getActor(ctx), method}
	a.mutex.Lock()
	maps.DeleteFunc(a.reportedAt, func(_ shardAccess, at time.Time) bool { return time.Since(at) > accessReportInterval })
	_, isReported := a.reportedAt[access]
	if !isReported {
		a.reportedAt[access] = time.Now()
	}
	a.mutex.Unlock()
	if !isReported {
		a.thread.Post(func() { a.submitEvent(access) })
	}
}

// submitEvent runs on the node's thread.
func (a *accessAuditor) submitEvent(access shardAccess) {
	a.logger.Info("received a call that copies or imports a shard", "actor", access.actor, "method", access.method)
	if a.node.GetTopology() == nil {
		return
	}
	request := &twinkvv1.RecordBackupEventRequest{
		Action: twinkvv1.AuditAction_AUDIT_ACTION_SHARD_ACCESS, Method: access.method,
		Detail: controlpb.ShardAccessPrefix + access.method + " outside a recorded command",
	}
	a.node.GetAgent().RecordAuditEvent(access.actor, request)
}

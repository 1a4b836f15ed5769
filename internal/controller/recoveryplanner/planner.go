package recoveryplanner

import (
	"log/slog"
	"strings"

	"github.com/puvela/twinkv/internal/controller/audit"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/metadata"
	"github.com/puvela/twinkv/internal/controller/promotionrecord"
	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/base"
)

// Options are the parts of one term of leadership that a Planner uses.
type Options struct {
	ClusterName string
	State       *metadata.State
	Sessions    *session.Table
	Audit       *audit.Recorder
	Promotion   *promotionrecord.Keeper
	Logger      *slog.Logger
}

// Planner has the leader's volatile knowledge of the late nodes' stores.
type Planner struct {
	Options
	offers map[base.NodeID]*shardOffer
	// hasNewOffer is set if an offer has arrived since the last decision.
	hasNewOffer bool
}

// New returns the Planner of a new term.
func New(options Options) *Planner {
	return &Planner{Options: options, offers: map[base.NodeID]*shardOffer{}}
}

// DescribeRecoveryStep returns what the cluster waits for after a promotion, with the operator's command, or "".
func (p *Planner) DescribeRecoveryStep() string {
	var late []string
	for node, s := range p.Sessions.IterateStorageNodes {
		if p.State.IsLate(node) && !p.Sessions.IsFresh(s) {
			late = append(late, node.Name)
		}
	}
	unstarted := p.Promotion.ListUnstartedNodes()
	switch unexported := p.Promotion.ListUnexportedNodes(); {
	case len(unstarted) > 0:
		return "`twinkv dr promote`, which has not finished on " + strings.Join(unstarted, ", ")
	case p.countUngrantedImports() > 0:
		return "`twinkv dr import` for " + controlpb.FormatCount(uint32(p.countUngrantedImports()), "shard") +
			" whose import has failed or is still running"
	case p.State.HasUnplacedShards() && len(late) > 0:
		return "the return of " + strings.Join(late, ", ") + "; without them, `twinkv dr readmit` or `twinkv dr import`"
	case p.State.HasUnplacedShards():
		return "`twinkv dr import` or `twinkv dr readmit` for the shards without a replica"
	case len(unexported) > 0:
		return "`twinkv dr reconcile` on the disks of " + strings.Join(unexported, ", ")
	case p.State.Stored.Roles.AwaitingRejoin:
		return "`twinkv dr rejoin`"
	default:
		return ""
	}
}

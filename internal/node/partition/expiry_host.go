package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/node/keyexpiry"
)

// PauseKeyExpiry keeps the node from proposing the removal of expired keys for duration.
func (p *Partition) PauseKeyExpiry(duration time.Duration) { p.keyExpiry.PauseExpiry(duration) }

// expiryHost implements keyexpiry.Host.
type expiryHost struct{ nodeView }

func (h expiryHost) CountShards() (shardCount, leaderCount int) {
	return len(h.replicas), h.leaderCount
}
func (h expiryHost) GetMonotonicReading() int64 { return h.getMonotonicReading() }

func (h expiryHost) FindReplica(shard base.ShardID) keyexpiry.Replica {
	if r := h.findReplica(shard); r != nil {
		return expiryReplica{replicaView{r}}
	}
	return nil
}

func (h expiryHost) ReadProposalStamp() command.Stamp {
	h.readProposalClocks()
	return h.proposalStamp
}

// expiryReplica implements keyexpiry.Replica.
type expiryReplica struct{ replicaView }

func (r expiryReplica) GetLeadership() *keyexpiry.Leadership {
	if r.leadership == nil {
		return nil
	}
	return &r.leadership.expiry
}

// CanProposeExpiration ignores overload and full disks, which expiry relieves. It is false while the two-site rule blocks
// every commit under the manual policy, because an uncommitted command would keep the next leader from serving reads.
// Under the automatic policy, that command starts async.
func (r expiryReplica) CanProposeExpiration() bool {
	return r.partition.checkLeader(r.replica) == command.CodeOK && r.checkAppend() == command.CodeOK && !r.partition.isBackpressured() &&
		!r.leadership.removal.IsLocked() &&
		(r.partition.settings.AsyncPolicy != topology.AsyncManual || !r.group.IsTwoSiteRuleActive() || r.reachesRemoteMember())
}

func (r expiryReplica) ProposeCommand(data []byte) (base.LogIndex, error) {
	r.markDirty()
	return r.proposeCommand(data)
}

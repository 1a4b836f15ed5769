package reconcile

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// Resumer continues the shards that a promotion left unavailable, from the store that a node moved aside because
// it missed that promotion. It offers their logs to the controller, and imports the shards that it is granted.
type Resumer struct {
	// Source is the node's latest quarantined store.
	Source offline.Source
	// CallNode executes a recovery step on the node, and SubmitOffer an admin request through it.
	CallNode    func(*failoverpb.Request) failover.Reply
	SubmitOffer func(*controlpb.ShardOffer) (*controlpb.ImportGrant, error)

	// stopped is nil until Source has been read, which is needless while every shard has a layout.
	stopped *failover.StoppedStore
	// corruptShards are not read again, even for an outdated grant: an operator may be importing them.
	corruptShards []uint32
}

// RunRound makes an offer, imports the granted shards, and releases the grants of the corrupt ones.
// cluster is the topology of the serving node. It reports whether nothing remains to do.
func (r *Resumer) RunRound(cluster *topology.Topology) (isFinished bool, err error) {
	call := func(request *failoverpb.Request) failover.Reply {
		request.ClusterId, request.Generation = uint64(cluster.ClusterID), uint32(cluster.Generation)
		return r.CallNode(request)
	}
	reply := call(&failoverpb.Request{Step: &failoverpb.Request_Read{Read: &failoverpb.Read{Logs: true}}})
	if reply.Err != nil {
		return false, reply.Err
	}
	offer, err := r.makeOffer(cluster, reply.Response)
	if err != nil {
		return false, err
	}
	grant, err := r.SubmitOffer(offer)
	if err != nil {
		return false, err
	}
	granted := slices.DeleteFunc(grant.Shards, func(shard uint32) bool {
		return slices.Contains(offer.ImportedShards, shard) || slices.Contains(r.corruptShards, shard)
	})
	sendChunk := func(_ base.ShardID, chunk *failoverpb.ImportChunk) error {
		chunk.MinEpoch = 1 // No epoch is skipped: the missing shard has prevented every snapshot of this generation.
		return call(&failoverpb.Request{Step: &failoverpb.Request_Import{Import: chunk}}).Err
	}
	corruptShards, err := sendShards(r.Source, controlpb.ConvertIDs[base.ShardID](granted), sendChunk)
	if len(corruptShards) > 0 {
		r.corruptShards = append(r.corruptShards, corruptShards...)
		release := proto.CloneOf(offer)
		release.CorruptShards = r.corruptShards
		_, releaseError := r.SubmitOffer(release)
		return false, errors.Join(fmt.Errorf("%w; run `twinkv dr import` on the directories of all replicas", err), releaseError)
	}
	return len(grant.Shards) == 0 && !slices.Contains(cluster.Layouts, topology.Layout{}), err
}

func (r *Resumer) makeOffer(cluster *topology.Topology, current *failoverpb.Response) (*controlpb.ShardOffer, error) {
	store := base.StoreID(current.State.Store)
	currentLogs, err := failover.DecodeOfferedLogs(current.Logs, store.GetNode(), len(cluster.Layouts))
	if err != nil {
		return nil, err
	}
	// An imported shard may have moved to other nodes since the last offer.
	offer := &controlpb.ShardOffer{Store: uint32(store), CorruptShards: r.corruptShards, ImportedShards: current.RemovedShards}
	for _, log := range currentLogs {
		offer.ImportedShards = append(offer.ImportedShards, uint32(log.Shard))
	}
	if !slices.Contains(cluster.Layouts, topology.Layout{}) {
		return offer, nil
	}
	if r.stopped == nil {
		stopped, err := ReadStoppedStore(r.Source)
		if err != nil {
			return nil, err
		}
		r.stopped = &stopped
	}
	isUsable := !r.stopped.IsDamaged && r.stopped.ClusterID == cluster.ClusterID && r.stopped.Generation+1 == cluster.Generation
	offer.Incomplete = !isUsable || r.stopped.IsRolledBack
	if isUsable {
		isPlaced := func(log failover.ReplicaLog) bool { return cluster.Layouts[log.Shard] != topology.Layout{} }
		offer.Logs = failover.EncodeLogs(slices.DeleteFunc(slices.Clone(r.stopped.Logs), isPlaced)...)
	}
	return offer, nil
}

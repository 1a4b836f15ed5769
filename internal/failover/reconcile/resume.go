package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/offline"
)

// Resumer continues the shards that a promotion left unavailable, from the store that a node moved aside because
// it missed that promotion. It offers their logs to the controller, and imports the shards that it is granted.
type Resumer struct {
	// Sources are the node's quarantined stores, the oldest first.
	Sources []offline.Source
	// ListAdmissions returns the node's records, which include the stores that it has lost.
	ListAdmissions func() ([]datadir.Admission, error)
	// CallNode executes a recovery step on the node, and SubmitOffer an admin request through it.
	CallNode    func(*failoverpb.Request) failoverpb.Reply
	SubmitOffer func(*controlpb.ShardOffer) (*controlpb.ImportGrant, error)

	// fenced is nil until Sources have been read, which only a shard without a layout or a grant requires.
	fenced *fencedStore
	// corruptShards are not read again, even for an outdated grant: an operator may be importing them.
	corruptShards []uint32
	// failedReadCount is the number of rounds with an I/O error since the last successful round.
	failedReadCount int
}

// RunRound makes an offer, imports the granted shards, and releases the grants of the corrupt ones.
// cluster is the topology of the serving node. It reports whether nothing remains to do.
func (r *Resumer) RunRound(cluster *topology.Topology) (isFinished bool, err error) {
	isFinished, err = r.offerAndImport(cluster)
	if r.fenced != nil && r.fenced.readError != nil {
		err, r.fenced = errors.Join(err, r.fenced.readError), nil
	}
	if isReadFailure(err) {
		r.failedReadCount++
	} else if err == nil {
		r.failedReadCount = 0
	}
	return isFinished, err
}

func (r *Resumer) offerAndImport(cluster *topology.Topology) (isFinished bool, err error) {
	call := func(request *failoverpb.Request) failoverpb.Reply {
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
	grantedLogs, err := lineage.DecodeLogs(grant.Logs, len(cluster.Layouts))
	if err != nil {
		return false, err
	}
	sendChunk := func(_ base.ShardID, chunk *failoverpb.ImportChunk) error {
		if err := checkGrantedLog(chunk, grantedLogs, len(cluster.Layouts)); err != nil {
			return err
		}
		chunk.MinEpoch = 1 // No epoch is skipped: the missing shard has prevented every snapshot of this generation.
		return call(&failoverpb.Request{Step: &failoverpb.Request_Import{Import: chunk}}).Err
	}
	corruptShards, err := r.importShards(cluster, granted, sendChunk)
	if len(corruptShards) > 0 {
		r.corruptShards = append(r.corruptShards, corruptShards...)
		release := proto.CloneOf(offer)
		release.CorruptShards = r.corruptShards
		_, releaseError := r.SubmitOffer(release)
		return false, errors.Join(fmt.Errorf("%w; run `twinkv dr import` on the directories of all replicas", err), releaseError)
	}
	return len(grant.Shards) == 0 && !slices.Contains(cluster.Layouts, topology.Layout{}), err
}

// checkGrantedLog fails if the log of chunk has another replica or last entry than that of its shard in grantedLogs.
func checkGrantedLog(chunk *failoverpb.ImportChunk, grantedLogs []lineage.ReplicaLog, shardCount int) error {
	logs, err := lineage.DecodeLogs(chunk.Log, shardCount)
	for _, log := range logs {
		for _, granted := range grantedLogs {
			if granted.Shard == log.Shard {
				err = cmp.Or(err, checkChosenLog(&log, &granted))
			}
		}
	}
	return err
}

func (r *Resumer) makeOffer(cluster *topology.Topology, current *failoverpb.Response) (*controlpb.ShardOffer, error) {
	store := base.StoreID(current.State.Store)
	currentLogs, err := lineage.DecodeOfferedLogs(current.Logs, store.GetNode(), len(cluster.Layouts))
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
	if err := r.loadFencedStore(cluster); err != nil {
		return nil, err
	}
	offer.EarlierStore, offer.Incomplete = uint32(r.fenced.ID), r.fenced.status != sourceCurrent || r.fenced.IsRolledBack
	// Only a controller of cluster version 5 reads MayHaveUnrecordedSuccessor.
	offer.MayBeReplaced, offer.MayHaveUnrecordedSuccessor = r.fenced.mayBeReplaced(), r.fenced.ClusterVersion < version.V5
	offer.Logs = lineage.EncodeLogs(listUnplacedLogs(cluster, r.fenced.Logs)...)
	return offer, nil
}

func listUnplacedLogs(cluster *topology.Topology, logs []lineage.ReplicaLog) []lineage.ReplicaLog {
	return slices.DeleteFunc(slices.Clone(logs), func(log lineage.ReplicaLog) bool { return cluster.Layouts[log.Shard] != topology.Layout{} })
}

// importShards returns the shards whose grants must be released, like shardrecovery.StoppedStore.SendShards.
func (r *Resumer) importShards(cluster *topology.Topology, granted []uint32, send shardrecovery.ChunkSender) (corruptShards []uint32, err error) {
	if len(granted) == 0 {
		return nil, nil
	}
	if err := r.loadFencedStore(cluster); err != nil {
		return nil, err
	}
	if r.fenced.status != sourceCurrent { // An earlier process may have offered a store that has been damaged since.
		unoffered := slices.DeleteFunc(slices.Clone(granted), func(shard uint32) bool {
			return slices.ContainsFunc(r.fenced.Logs, func(log lineage.ReplicaLog) bool { return uint32(log.Shard) == shard })
		})
		if len(unoffered) > 0 {
			return unoffered, fmt.Errorf("shards=%v may have been granted for a quarantined store that is damaged", unoffered)
		}
	}
	corruptShards, err = r.fenced.SendShards(controlpb.ConvertIDs[base.ShardID](granted), send)
	if errors.Is(err, fs.ErrNotExist) || len(corruptShards) == 0 && r.isPersistentReadFailure(err) { // The offered store is deleted or unreadable.
		return granted, err
	}
	return corruptShards, err
}

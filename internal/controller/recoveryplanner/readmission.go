package recoveryplanner

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/stores"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/placement"
	"github.com/puvela/twinkv/internal/recovery/lineage"
	"github.com/puvela/twinkv/internal/recovery/verdict"
)

// A promotion gives no layout to a shard whose replicas all missed it. When such a late node returns, it moves its
// store aside, joins with an empty one, and offers the logs of the earlier store. The leader places the shard on
// the node with the best log and grants it the import in one change, so two nodes never both continue a shard.
// A grant names a store and ends with the import, so an outdated copy is never imported a second time. It also ends if
// the earlier store's copy is corrupt or deleted, so that `dr import` can continue the shard from another store.

// shardOffer is the last ShardOffer of a node.
type shardOffer struct {
	store          base.StoreID
	logs           []lineage.ReplicaLog
	importedShards []uint32
	corruptShards  []uint32
	isIncomplete   bool
	// isReplaced is set if the node or the table of stores cannot rule out a later store than that of logs. It implies isIncomplete.
	isReplaced bool
}

// findGrant returns the unfinished imports of store, or nil.
func findGrant(state *controlpb.PromotionState, store base.StoreID) *controlpb.ImportGrant {
	for _, grant := range state.GetGrants() {
		if base.StoreID(grant.Store) == store {
			return grant
		}
	}
	return nil
}

// ReceiveOffer notes an offer for the next decision, and returns the committed grant.
func (p *Planner) ReceiveOffer(from base.NodeID, message *controlpb.ShardOffer) (*controlpb.ImportGrant, error) {
	logs, err := lineage.DecodeOfferedLogs(message.Logs, from, len(p.State.Topology.Layouts))
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	store := base.StoreID(message.Store)
	if current := p.State.Topology.FindNode(from).GetStore(); store != current {
		return nil, status.Errorf(codes.FailedPrecondition, "store=%s has been replaced by %s", store, current)
	}
	earlierStore := base.StoreID(message.EarlierStore)
	if len(logs) > 0 {
		earlierStore = logs[0].ID.GetStore()
	}
	isReplaced := message.MayBeReplaced ||
		earlierStore != 0 && p.State.GetStores().ClassifyStore(earlierStore, p.State.Topology.Generation-1) != stores.StatusCurrent
	p.offers[from] = &shardOffer{
		store: store, logs: logs, importedShards: message.ImportedShards, corruptShards: message.CorruptShards,
		isIncomplete: message.Incomplete || isReplaced, isReplaced: isReplaced,
	}
	p.hasNewOffer = true
	shards := findGrant(p.State.Stored.Promotion, store).GetShards()
	return &controlpb.ImportGrant{Store: message.Store, Shards: shards, Logs: verdict.SelectResumedLogs(p.State.GetPromotionRecord(), shards)}, nil
}

// findOffer returns the offer of a late node that is up with the store that made it, or nil.
func (p *Planner) findOffer(node *topology.Node) *shardOffer {
	offer := p.offers[node.ID]
	if offer != nil && offer.store == node.GetStore() && p.Sessions.IsUp(p.Sessions.Get(node.ID)) && p.State.IsLate(node) {
		return offer
	}
	return nil
}

// DecideImports ends the grants of finished imports, or grants shards once every late node has offered its store,
// except for at most one that runs without a complete earlier store.
func (p *Planner) DecideImports() *controlpb.Change {
	if change := p.endGrantWithoutSource(); change != nil {
		return change
	}
	if change := p.endServedImports(); change != nil || !p.hasNewOffer {
		return change
	}
	p.hasNewOffer = false
	if change := p.endFinishedGrants(); change != nil {
		return change
	}
	// An offered log may be that of a replica which was replaced long ago. Only the other late stores can show that.
	missingStoreCount := 0
	for node, s := range p.Sessions.IterateStorageNodes {
		if offer := p.findOffer(node); offer != nil && offer.isIncomplete {
			missingStoreCount++
		} else if offer == nil && p.State.IsLate(node) {
			if !p.Sessions.IsUp(s) || s.Report.Disk == nil || s.Report.Disk.HasQuarantinedStore {
				return nil
			}
			missingStoreCount++
		}
	}
	if missingStoreCount > 1 { // Those stores may have both current replicas of a shard.
		return nil
	}
	change, shardCount, _ := p.grantImports(func(ranked []lineage.ReplicaLog) bool {
		// An absent member may hold acknowledged writes that the others lack.
		return !slices.ContainsFunc(ranked[0].ListMemberNodes(p.State.Topology.PrimarySite), func(id base.NodeID) bool {
			node := p.State.Topology.FindNode(id)
			hasReturned := slices.ContainsFunc(ranked, func(log lineage.ReplicaLog) bool {
				return log.ID.GetNode() == id && !p.offers[id].isIncomplete && !ranked[0].NamesLaterStore(log.ID.GetStore())
			})
			return !hasReturned && (node == nil || p.State.IsLate(node) || missingStoreCount > 0)
		})
	})
	if change == nil {
		return nil
	}
	return p.Audit.AddEvent(change, controlpb.EventNode,
		"%d unavailable shards continue from replicas that missed the promotion", shardCount)
}

// endGrantWithoutSource ends the grant of one node that reports no quarantined store. Such a node makes no offer.
func (p *Planner) endGrantWithoutSource() *controlpb.Change {
	for index, grant := range p.State.Stored.Promotion.GetGrants() {
		if len(grant.Shards) == 0 {
			continue
		}
		if s := p.Sessions.Get(base.StoreID(grant.Store).GetNode()); p.Sessions.IsUp(s) && s.Report.Disk != nil && !s.Report.Disk.HasQuarantinedStore {
			next := p.State.ClonePromotionState()
			next.Grants[index].Shards = nil
			return &controlpb.Change{Promotion: next}
		}
	}
	return nil
}

func (p *Planner) endFinishedGrants() *controlpb.Change {
	next, isChanged := p.State.ClonePromotionState(), false
	for _, grant := range next.Grants {
		offer := p.offers[base.StoreID(grant.Store).GetNode()]
		if offer != nil && offer.store == base.StoreID(grant.Store) {
			grantedCount := len(grant.Shards)
			grant.Shards = slices.DeleteFunc(grant.Shards, func(shard uint32) bool {
				return slices.Contains(offer.importedShards, shard) || slices.Contains(offer.corruptShards, shard)
			})
			if len(grant.Shards) < grantedCount {
				isChanged = true
				next.UnimportedShards = slices.DeleteFunc(next.UnimportedShards, func(shard uint32) bool {
					return next.ImportStores[shard] == grant.Store && slices.Contains(offer.importedShards, shard)
				})
			}
		}
	}
	if !isChanged {
		return nil
	}
	return &controlpb.Change{Promotion: next}
}

// grantImports places each unplaced shard whose ranked offered logs satisfy isReady. The change is nil if there is none.
// replacedCount counts the shards that it omits because their best log is in a replaced store.
func (p *Planner) grantImports(
	isReady func(ranked []lineage.ReplicaLog) bool,
) (change *controlpb.Change, shardCount, replacedCount int) {
	logsByShard := map[base.ShardID][]lineage.ReplicaLog{}
	for node := range p.Sessions.IterateStorageNodes {
		if offer := p.findOffer(node); offer != nil {
			for _, log := range offer.logs {
				logsByShard[log.Shard] = append(logsByShard[log.Shard], log)
			}
		}
	}
	var moves []placement.Move
	var logs []lineage.ReplicaLog
	next := p.State.ClonePromotionState()
	for _, shard := range slices.Sorted(maps.Keys(logsByShard)) {
		ranked := logsByShard[shard]
		lineage.RankLogs(ranked)
		if p.State.Topology.Layouts[shard] != (topology.Layout{}) || !isReady(ranked) {
			continue
		}
		node := p.State.Topology.FindNode(ranked[0].ID.GetNode())
		if p.findOffer(node).isReplaced {
			replacedCount++
			continue
		}
		if err := p.recordImport(next, &ranked[0], node.GetStore()); err != nil {
			p.Logger.Warn("ignored an offered replica", "node", node.Name, "error", err)
			continue
		}
		grant := findGrant(next, node.GetStore())
		if grant == nil {
			grant = &controlpb.ImportGrant{Store: uint32(node.GetStore())}
			next.Grants = append(next.Grants, grant)
		}
		grant.Shards, logs = append(grant.Shards, uint32(shard)), append(logs, ranked[0])
		moves = append(moves, placement.Move{Shard: shard, Layout: topology.Layout{topology.SlotLeader: node.ID}})
	}
	if len(moves) == 0 {
		return nil, 0, replacedCount
	}
	verdict.RecordResumedLogs(next.Record, logs)
	return &controlpb.Change{Layouts: controlpb.EncodeMoves(moves), Promotion: next}, len(moves), replacedCount
}

// readmitNodes grants the shards that the named late nodes hold, without waiting for the nodes that neither
// report nor are among running_nodes.
func (p *Planner) readmitNodes(request *twinkvv1.PlaceShardsRequest) (*controlpb.Change, string, error) {
	isConfirmed, err := controlpb.ParseLossConfirmation(p.ClusterName, request.ConfirmDataLoss)
	if err != nil {
		return nil, "", err
	}
	names, runningNodes := request.LateNodes, request.RunningNodes
	var ids []base.NodeID
	for _, name := range names {
		node, _, err := p.State.FindNamedNode(name)
		switch {
		case err != nil:
			return nil, "", err
		case p.State.Topology.Generation == 1, p.State.GetPromotionRecord() != nil && !p.State.IsLate(node):
			return nil, "", status.Errorf(codes.FailedPrecondition,
				"%s is not a node of the promoted site that missed the promotion; `twinkv dr import` reads any other store", name)
		case p.findOffer(node) == nil && p.State.HasUnplacedShards():
			return nil, "", controlpb.NewTemporaryRefusal("%s has not offered the store that it had before the promotion", name)
		}
		ids = append(ids, node.ID)
	}
	// A command of an earlier release probes no node. Neither does one that has read the status of the fenced site.
	if p.State.HasUnplacedShards() && !slices.ContainsFunc(p.State.Topology.Nodes, func(node topology.Node) bool {
		return node.Site == p.State.Topology.PrimarySite && slices.Contains(runningNodes, uint32(node.ID))
	}) {
		return nil, "", status.Error(codes.FailedPrecondition, "running_nodes names no node of the promoted site, so the writes of a running node "+
			"could be dropped; run the command again, with the binary of the nodes and the endpoints of that site")
	}
	for node, s := range p.Sessions.IterateStorageNodes {
		if !p.State.IsLate(node) || p.findOffer(node) != nil || !p.State.HasUnplacedShards() {
			continue
		}
		// A node moves its earlier store aside only after its first report, and is admitted only after that.
		hasEarlierStore := s.Report.Disk.GetHasQuarantinedStore() || s.Header.Generation != 0 && s.Header.Generation < p.State.Topology.Generation
		switch {
		case !p.Sessions.IsFresh(s) && slices.Contains(runningNodes, uint32(node.ID)):
			return nil, "", controlpb.NewTemporaryRefusal("%s is running and may have later writes, but the controller leader "+
				"receives no report from it; restore its connection to the controllers, or stop that node", node.Name)
		case p.Sessions.IsFresh(s) && hasEarlierStore:
			return nil, "", controlpb.NewTemporaryRefusal(
				"%s is running, and has yet to offer an earlier store that may have later writes; repeat the command, or stop that node", node.Name)
		}
	}
	change, shardCount, replacedCount := p.grantImports(func(ranked []lineage.ReplicaLog) bool {
		return slices.ContainsFunc(ranked, func(log lineage.ReplicaLog) bool {
			return slices.Contains(ids, log.ID.GetNode())
		})
	})
	if shardCount > 0 && !isConfirmed {
		return nil, "", p.refuseUnconfirmedReadmission(shardCount)
	}
	if shardCount == 0 && replacedCount > 0 {
		return nil, "", status.Errorf(codes.FailedPrecondition, "the best offered log of %d shards is in a store that may have been replaced "+
			"before the promotion; run `twinkv dr import` on the directories of all replicas, including those of the fenced site", replacedCount)
	}
	unplaced := slices.DeleteFunc(slices.Clone(p.State.Topology.Layouts), func(layout topology.Layout) bool {
		return layout != topology.Layout{}
	})
	detail := fmt.Sprintf("%d unavailable shards continue from %s, and %d remain unavailable",
		shardCount, strings.Join(names, ", "), len(unplaced)-shardCount)
	if shardCount > 0 {
		detail += "; the shards lack any write that only an absent node or a deleted later store held, even a sync write: " +
			"keep the old site's disks for `twinkv dr reconcile`"
	}
	return change, detail, nil
}

// refuseUnconfirmedReadmission names the stores that may have later writes. DecideImports grants every shard for which there is
// none. A silent node may only be starting, and no disk of this site need record that an offered store had a successor.
func (p *Planner) refuseUnconfirmedReadmission(shardCount int) error {
	sources := "a later store of a returned node"
	var absentNames []string
	for node := range p.Sessions.IterateStorageNodes {
		if offer := p.findOffer(node); p.State.IsLate(node) && (offer == nil || offer.isIncomplete) {
			absentNames = append(absentNames, node.Name)
		}
	}
	if len(absentNames) > 0 {
		sources = "the earlier store of " + strings.Join(absentNames, ", ") + " or " + sources
	}
	return status.Errorf(codes.FailedPrecondition, "%s would lose every write, even a sync write, that only %s holds; start each node on the "+
		"last data directory that it had, run `twinkv dr import` on the directories of all replicas, including those of the fenced site, "+
		"or pass --confirm-data-loss CLUSTER_NAME", controlpb.FormatCount(uint32(shardCount), "shard"), sources)
}

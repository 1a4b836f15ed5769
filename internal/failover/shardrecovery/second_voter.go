package shardrecovery

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// A forced shard with one voter in the primary site would commit on one disk, or need the link for its majority, until another
// node of that site has copied it. So the coordinator first has such a node create a log-only replica at the end of the chosen
// log, and the forced configuration names it as a second voter. It needs no leader to exist, and so can vote in the first election.
// A shard whose voters are all in the secondary site gets such a voter too. It represents the primary site, so the cluster stays in sync (I19).

// maxHostRoundCount bounds the nodes that are asked for one shard. Without a host, the shard is forced without a second voter.
const maxHostRoundCount = 4

// secondVoterNeed is a shard whose forced configuration has only the voter on firstNode in the primary site, or none if that is zero.
type secondVoterNeed struct {
	log        *lineage.ReplicaLog
	forcedTerm base.Term
	firstNode  base.NodeID
	// excludedNodes have refused the shard, or have a log-only replica with entries that log lacks.
	excludedNodes []base.NodeID
	// isImport is equal in all needs of one call.
	isImport bool
}

// chooseHost returns one of hosts, in another rack than the first voter if possible, or zero.
func (n *secondVoterNeed) chooseHost(hosts []failover.NodeResponse, cluster *topology.Topology) base.NodeID {
	var sameRack, otherRacks []base.NodeID
	first := cluster.FindNode(n.firstNode)
	for i := range hosts {
		switch host := &hosts[i]; {
		case host.ID == n.firstNode || slices.Contains(n.excludedNodes, host.ID):
		case first != nil && host.Rack == first.Rack:
			sameRack = append(sameRack, host.ID)
		default:
			otherRacks = append(otherRacks, host.ID)
		}
	}
	for _, candidates := range [][]base.NodeID{otherRacks, sameRack} {
		if len(candidates) > 0 {
			return candidates[int(n.log.Shard)%len(candidates)]
		}
	}
	return 0
}

// listHosts returns the running nodes of the primary site that accept new replicas.
func listHosts(view *failover.ClusterView) []failover.NodeResponse {
	return slices.DeleteFunc(view.ListIntact(view.PrimarySite), func(node failover.NodeResponse) bool { return node.Node.State != topology.NodeActive })
}

// listOccupiedHosts returns the hosts other than firstNode that are among dataNodes, which have a replica with data.
func listOccupiedHosts(view *failover.ClusterView, dataNodes []base.NodeID, firstNode base.NodeID) []failover.NodeResponse {
	return slices.DeleteFunc(listHosts(view), func(host failover.NodeResponse) bool {
		return host.ID == firstNode || !slices.Contains(dataNodes, host.ID)
	})
}

// createSecondVoters returns the durable replica of each of needs for which a node is available. A node that fails, or exceeds
// timing.PromotionStepTimeout, is not asked again.
func createSecondVoters(c *failover.Coordinator, view *failover.ClusterView, needs []*secondVoterNeed) map[base.ShardID]base.ReplicaID {
	voters := map[base.ShardID]base.ReplicaID{}
	hosts := listHosts(view)
	for range maxHostRoundCount {
		needsByHost := map[base.NodeID][]*secondVoterNeed{}
		for _, need := range needs {
			if voters[need.log.Shard] == 0 {
				id := need.chooseHost(hosts, view.Topology)
				needsByHost[id], need.excludedNodes = append(needsByHost[id], need), append(need.excludedNodes, id)
			}
		}
		var workingHosts []failover.NodeResponse
		for _, host := range hosts {
			if requestSecondVoters(c, view, host, needsByHost[host.ID], voters) == nil {
				workingHosts = append(workingHosts, host)
			}
		}
		hosts = workingHosts
	}
	return voters
}

// requestSecondVoters adds the replicas that host provides to voters.
func requestSecondVoters(
	c *failover.Coordinator, view *failover.ClusterView, host failover.NodeResponse, needs []*secondVoterNeed, voters map[base.ShardID]base.ReplicaID,
) error {
	starts := make([]lineage.ReplicaLog, len(needs))
	for index, need := range needs {
		latest := need.log.ComputeLatest()
		starts[index] = lineage.ReplicaLog{Shard: need.log.Shard, ID: base.MakeReplicaID(host.GetStore(), latest.Config.NextSerial+lineage.SerialGap), Committed: latest}
	}
	for _, logs := range lineage.SplitLogs(starts) {
		step := &failoverpb.SecondVoters{Logs: lineage.EncodeLogs(logs...), HasRunningSources: !needs[0].isImport}
		for _, need := range needs[:len(logs)] {
			step.RecoveryNumbers = append(step.RecoveryNumbers, need.forcedTerm.GetRecoveryNumber())
		}
		needs = needs[len(logs):]
		answered, err := c.RunStep(view, []failover.NodeResponse{host}, &failoverpb.Request{Step: &failoverpb.Request_SecondVoters{SecondVoters: step}})
		if err != nil {
			return err
		}
		provided, err := lineage.DecodeLogs(answered[0].Logs, view.ShardCount)
		if err != nil {
			return err
		}
		for _, log := range provided {
			voters[log.Shard] = log.ID
		}
	}
	return nil
}

// addSecondVoters sets the SecondVoter of the choices that need one. They must have their MinRecoveryNumber.
func addSecondVoters(c *failover.Coordinator, view *failover.ClusterView, choices []lineage.Choice) {
	var needs []*secondVoterNeed
	for index := range choices {
		choice := &choices[index]
		if node := choice.FindOnlyPrimaryVoter(view.Topology); node != 0 || choice.NeedsRepresentative {
			needs = append(needs, &secondVoterNeed{&choice.Log, choice.ComputeTerm(view.Generation), node, choice.ExcludedHosts, false})
		}
	}
	voters := createSecondVoters(c, view, needs)
	for index := range choices {
		choice := &choices[index]
		choice.SecondVoter = voters[choice.Log.Shard]
		if choice.SecondVoter == 0 && choice.FindOnlyPrimaryVoter(view.Topology) != 0 {
			choice.SecondVoter = choice.SpareMember // Its node hosts no log-only replica beside it.
		}
	}
}

package failover

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// A forced shard with one voter in the primary site would commit on one disk, or need the link for its majority, until another
// node of that site has copied it. So the coordinator first has such a node create a log-only replica at the end of the chosen
// log, and the forced configuration names it as a second voter. It needs no leader to exist, and so can vote in the first election.

// maxHostRoundCount bounds the nodes that are asked for one shard. Without a host, the shard is forced without a second voter.
const maxHostRoundCount = 4

// SecondVoter describes the log-only replica that a node is asked for.
type SecondVoter struct {
	Shard base.ShardID
	// MinSerial is the lowest serial number of a new replica.
	MinSerial uint32
	// Start is the state after the last entry of the chosen log.
	Start raft.ImageMeta
	// Term precedes that of the forced configuration, in the same recovery number.
	Term base.Term
}

// secondVoterNeed is a shard whose forced configuration has only the voter on firstNode in the primary site.
type secondVoterNeed struct {
	log        *ReplicaLog
	forcedTerm base.Term
	firstNode  base.NodeID
	// excludedNodes have refused the shard, or have a log-only replica with entries that log lacks.
	excludedNodes []base.NodeID
}

// listExcludedHosts returns the initial excludedNodes for the ranked logs of a shard.
func listExcludedHosts(ranked []ReplicaLog) (nodes []base.NodeID) {
	for _, longer := range listLongerLogs(ranked) {
		nodes = append(nodes, longer.ID.GetNode())
	}
	return nodes
}

// chooseHost returns one of hosts, in another rack than the first voter if possible, or zero.
func (n *secondVoterNeed) chooseHost(hosts []nodeResponse, cluster *topology.Topology) base.NodeID {
	var sameRack, otherRacks []base.NodeID
	rack := cluster.FindNode(n.firstNode).Rack
	for i := range hosts {
		switch host := &hosts[i]; {
		case host.ID == n.firstNode || slices.Contains(n.excludedNodes, host.ID):
		case host.Rack == rack:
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

// createSecondVoters returns the durable replica of each of needs for which a node is available. A node that fails, or exceeds
// timing.PromotionStepTimeout, is not asked again.
func (c *Coordinator) createSecondVoters(view *clusterView, needs []*secondVoterNeed) map[base.ShardID]base.ReplicaID {
	voters := map[base.ShardID]base.ReplicaID{}
	hosts := slices.DeleteFunc(view.listIntact(view.PrimarySite), func(node nodeResponse) bool { return node.Node.State != topology.NodeActive })
	for range maxHostRoundCount {
		needsByHost := map[base.NodeID][]*secondVoterNeed{}
		for _, need := range needs {
			if voters[need.log.Shard] == 0 {
				id := need.chooseHost(hosts, view.Topology)
				needsByHost[id], need.excludedNodes = append(needsByHost[id], need), append(need.excludedNodes, id)
			}
		}
		var workingHosts []nodeResponse
		for _, host := range hosts {
			if c.requestSecondVoters(view, host, needsByHost[host.ID], voters) == nil {
				workingHosts = append(workingHosts, host)
			}
		}
		hosts = workingHosts
	}
	return voters
}

// requestSecondVoters adds the replicas that host provides to voters.
func (c *Coordinator) requestSecondVoters(
	view *clusterView, host nodeResponse, needs []*secondVoterNeed, voters map[base.ShardID]base.ReplicaID,
) error {
	starts := make([]ReplicaLog, len(needs))
	for index, need := range needs {
		latest := need.log.computeLatest()
		starts[index] = ReplicaLog{Shard: need.log.Shard, ID: base.MakeReplicaID(host.getStore(), latest.Config.NextSerial+serialGap), Committed: latest}
	}
	for _, logs := range splitLogs(starts) {
		step := &failoverpb.SecondVoters{Logs: EncodeLogs(logs...)}
		for _, need := range needs[:len(logs)] {
			step.RecoveryNumbers = append(step.RecoveryNumbers, need.forcedTerm.GetRecoveryNumber())
		}
		needs = needs[len(logs):]
		answered, err := c.runStep(view, []nodeResponse{host}, &failoverpb.Request{Step: &failoverpb.Request_SecondVoters{SecondVoters: step}})
		if err != nil {
			return err
		}
		provided, err := decodeLogs(answered[0].Logs, view.shardCount)
		if err != nil {
			return err
		}
		for _, log := range provided {
			voters[log.Shard] = log.ID
		}
	}
	return nil
}

// findOnlyPrimaryVoter returns the node of the choice's voter in the primary site, or zero unless there is exactly one and a
// log-only voter can join it.
func (c *Choice) findOnlyPrimaryVoter(cluster *topology.Topology) base.NodeID {
	nodes := slices.DeleteFunc([]base.NodeID{c.Log.ID.GetNode(), c.Partner.GetNode()}, func(id base.NodeID) bool {
		return id == 0 || cluster.FindNode(id).Site != cluster.PrimarySite
	})
	if len(nodes) != 1 || c.Log.Committed.IsLogOnly {
		return 0
	}
	return nodes[0]
}

// addSecondVoters sets the SecondVoter of the choices that need one. They must have their MinRecoveryNumber.
func (c *Coordinator) addSecondVoters(view *clusterView, choices []Choice) {
	var needs []*secondVoterNeed
	for index := range choices {
		choice := &choices[index]
		if node := choice.findOnlyPrimaryVoter(view.Topology); node != 0 {
			needs = append(needs, &secondVoterNeed{&choice.Log, choice.computeTerm(view.Generation), node, choice.excludedHosts})
		}
	}
	voters := c.createSecondVoters(view, needs)
	for index := range choices {
		choices[index].SecondVoter = voters[choices[index].Log.Shard]
	}
}

// createImportVoters returns the second voters of the shards of plan.
func (c *Coordinator) createImportVoters(
	view *clusterView, plan *importPlan, recoveryNumbers map[base.ShardID]uint32,
) map[base.ShardID]base.ReplicaID {
	var needs []*secondVoterNeed
	for index := range plan.logs {
		log := &plan.logs[index]
		if term, err := ComputeImportTerm(log, view.Generation, recoveryNumbers[log.Shard]); err == nil { // The target reports the error.
			needs = append(needs, &secondVoterNeed{log, term, plan.targets[log.Shard].ID, plan.copies[log.Shard].excludedHosts})
		}
	}
	return c.createSecondVoters(view, needs)
}

// appendSecondVoter makes id, unless it is zero, a log-only voter of the forced config.
func appendSecondVoter(config *raft.Config, id base.ReplicaID, cluster *topology.Topology) {
	if node := cluster.FindNode(id.GetNode()); node != nil {
		config.Members = append(config.Members, raft.Member{ID: id, Site: node.Site, Voter: true, LogOnly: true})
		config.NextSerial = max(config.NextSerial, id.GetSerial()+1)
	}
}

// IsUnusedSecondVoter reports whether the log has no entry and no membership, as after a command that was interrupted before
// it forced the shard.
func (l *ReplicaLog) IsUnusedSecondVoter() bool {
	return l.Committed.IsLogOnly && l.FirstIndex > l.GetLastID().Index && l.Committed.Config.NextSerial+serialGap <= l.ID.GetSerial()
}

// provideSecondVoters answers with the logs of the replicas that the host provides.
func (p *Participant) provideSecondVoters(
	state *failoverpb.NodeState, step *failoverpb.SecondVoters, response *failoverpb.Response, done func(error),
) {
	if err := checkServing(state); err != nil {
		done(err)
		return
	}
	voters, err := decodeSecondVoters(step, int(state.Membership.GetTopology().GetShardCount()))
	if err != nil {
		done(err)
		return
	}
	p.host.ProvideSecondVoters(voters, func(logs []ReplicaLog) {
		response.Logs = EncodeLogs(logs...)
		done(nil)
	})
}

func decodeSecondVoters(step *failoverpb.SecondVoters, shardCount int) ([]SecondVoter, error) {
	logs, err := decodeLogs(step.GetLogs(), shardCount)
	if err != nil {
		return nil, err
	}
	if len(logs) != len(step.GetRecoveryNumbers()) {
		return nil, fmt.Errorf("log count=%d differs from recovery number count=%d", len(logs), len(step.GetRecoveryNumbers()))
	}
	voters := make([]SecondVoter, len(logs))
	for index, log := range logs {
		log.Committed.IsLogOnly = true
		voters[index] = SecondVoter{log.Shard, log.ID.GetSerial(), log.Committed, base.MakeRecoveryTerm(step.RecoveryNumbers[index])}
	}
	return voters, nil
}

// DemoteUnreachablePartner runs on the chosen node. If that is the only voter which the primary site can provide, a partner behind
// a cut link becomes a learner: the shard could otherwise elect no leader.
func (c *Choice) DemoteUnreachablePartner(cluster *topology.Topology, isReachable func(base.ReplicaID) bool) {
	if c.SecondVoter == 0 && c.Partner != 0 && c.findOnlyPrimaryVoter(cluster) == c.Log.ID.GetNode() && !isReachable(c.Partner) {
		c.Partner, c.Learner = 0, c.Partner
	}
}

package failover

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

const (
	recoveriesPerGeneration = base.RecoveriesPerGeneration
	// serialGap skips the serial numbers of members that the chosen log never heard about.
	serialGap = 1 << 12
)

// Choice says how one shard is forced: the replica of Log appends a configuration whose voters are itself
// and Partner, in a term that is higher than any before. No other log can then win an election.
type Choice struct {
	Log ReplicaLog
	// Partner is the best other survivor with data, or zero.
	Partner base.ReplicaID
	// Learner is the result of chooseSecondaryReplica unless that is a voter. It is zero in a promotion.
	Learner base.ReplicaID
	// SecondVoter is a further, log-only voter, or zero; see second_voter.go. It is on none of excludedHosts.
	SecondVoter   base.ReplicaID
	excludedHosts []base.NodeID
	// Undo, unless zero, removes the writes that a consistent promotion does not keep.
	Undo command.Undo
	// firstRemoved is raft.Recovery.FirstRemoved.
	firstRemoved base.Version
	// MinRecoveryNumber and MinEpoch are lower bounds for the forced entry. Both are zero in a promotion, whose generation
	// has its own recovery numbers and snapshots.
	MinRecoveryNumber uint32
	MinEpoch          base.Epoch
}

func makeChoice(ranked []ReplicaLog) Choice {
	choice := Choice{Log: ranked[0]}
	if len(ranked) > 1 && canPartnerLog(&ranked[1], &choice.Log) {
		choice.Partner = ranked[1].ID
	}
	return choice
}

// chooseSecondaryReplica returns the best of the ranked logs in secondarySite that can follow chosen, or zero. As a
// member of the forced configuration it needs only the later entries, whereas a new one would copy the shard across the link.
func chooseSecondaryReplica(chosen *ReplicaLog, ranked []ReplicaLog, secondarySite base.SiteID) base.ReplicaID {
	config := chosen.computeLatest().Config
	for _, log := range ranked {
		if member := config.FindMember(log.ID); member != nil && member.Site == secondarySite && !log.Committed.IsLogOnly &&
			canFollowLog(&log, chosen) {
			return log.ID
		}
	}
	return 0
}

// canFollowLog reports whether chosen holds the committed entries of member, which its configuration names. A member
// that an earlier recovery kept has a lower recovery number until it has caught up.
func canFollowLog(member, chosen *ReplicaLog) bool {
	if member.GetRecoveryNumber() < chosen.GetRecoveryNumber() {
		return member.Committed.Index < chosen.GetLastID().Index && !chosen.HasDroppedEntry(member.Committed.EntryID)
	}
	return member.GetRecoveryNumber() == chosen.GetRecoveryNumber()
}

func computeFirstRecoveryNumber(generation base.Generation) uint32 {
	return uint32(generation-1) * recoveriesPerGeneration
}

// ComputeFirstTerm returns a lower bound of the terms of generation, which exceeds those of earlier generations.
func ComputeFirstTerm(generation base.Generation) base.Term {
	return base.MakeRecoveryTerm(computeFirstRecoveryNumber(generation))
}

// computeTerm keeps the lower 32 bits of the last term, which a restore raises to skip versions.
func (c *Choice) computeTerm(generation base.Generation) base.Term {
	last := c.Log.GetLastID().Term
	return base.MakeRecoveryTerm(max(computeFirstRecoveryNumber(generation), last.GetRecoveryNumber()+1, c.MinRecoveryNumber)) + base.Term(uint32(last))
}

// IsVoter reports whether id is a voter of the forced configuration.
func (c *Choice) IsVoter(id base.ReplicaID) bool { return id == c.Log.ID || id == c.Partner }

// ForceGroup forces the chosen replica, unless that is already done. It fails if the log is not the
// one that the choice was based on.
func (c *Choice) ForceGroup(group *raft.Group, cluster *topology.Topology) error {
	term := c.computeTerm(cluster.Generation)
	if group.GetLastID().Term >= term {
		return nil
	}
	kind := raft.RecoveryMajorityLoss
	if term.GetRecoveryNumber() == computeFirstRecoveryNumber(cluster.Generation) {
		kind = raft.RecoveryPromotion
	}
	// No fence stops a leader that has lost its majority. The entries that it has appended since the choice are not committed.
	chosenTerm, _ := group.GetEntryTerm(c.Log.GetLastID().Index)
	isExtension := kind == raft.RecoveryMajorityLoss && c.Undo.Target == 0 && chosenTerm == c.Log.GetLastID().Term
	if group.GetID() != c.Log.ID || group.GetLastID() != c.Log.GetLastID() && !isExtension {
		return fmt.Errorf("shard=%d: replica=%s ends at %+v, expected replica=%s ending at %+v",
			c.Log.Shard, group.GetID(), group.GetLastID(), c.Log.ID, c.Log.GetLastID())
	}
	config := &raft.Config{NextSerial: max(group.GetConfig().NextSerial, c.Partner.GetSerial()) + serialGap}
	for _, id := range []base.ReplicaID{c.Log.ID, c.Partner, c.Learner} {
		if node := cluster.FindNode(id.GetNode()); node != nil {
			config.Members = append(config.Members, raft.Member{ID: id, Site: node.Site, Voter: c.IsVoter(id), LogOnly: id == c.Log.ID && group.IsLogOnly()})
		}
	}
	appendSecondVoter(config, c.SecondVoter, cluster)
	if err := config.Validate(); err != nil {
		return fmt.Errorf("shard=%d: %w", c.Log.Shard, err)
	}
	log, _ := DescribeLog(c.Log.Shard, group)
	config.Recoveries = log.AppendRecovery(kind, term, cluster.ClusterVersion)
	if count := len(config.Recoveries); count > 0 {
		recovery := &config.Recoveries[count-1]
		recovery.FirstRemoved = c.firstRemoved
		recovery.Voters = slices.DeleteFunc(recovery.Voters, func(voter base.StoreID) bool {
			return voter == c.Log.ID.GetStore() || voter == c.Partner.GetStore()
		})
	}
	var commands [][]byte
	var annotation []byte
	if c.Undo.Target != 0 {
		annotation = command.AppendUndo(nil, c.Undo)
		if cluster.ClusterVersion < version.V5 { // An earlier release has chosen the plan, and may run on the partner.
			commands = append(commands, annotation)
		}
	}
	group.RaiseEpoch(c.MinEpoch)
	group.ForceConfig(term, config, annotation, append(commands, ListPromotionCommands(group.GetLastID().Term, cluster)...)...)
	return nil
}

// listFormerLayouts returns layouts whose secondary slots name the members of fencedSite with data, voters first.
func listFormerLayouts(choices []*Choice, fencedSite base.SiteID) []topology.Layout {
	layouts := make([]topology.Layout, len(choices))
	for shard, choice := range choices {
		if choice == nil {
			continue
		}
		var voters, learners []base.NodeID
		for _, member := range choice.Log.computeLatest().Config.Members {
			switch {
			case member.Site != fencedSite || member.LogOnly:
			case member.Voter:
				voters = append(voters, member.ID.GetNode())
			default:
				learners = append(learners, member.ID.GetNode())
			}
		}
		copy(layouts[shard][topology.SlotSecondaryVoter:], append(voters, learners...))
	}
	return layouts
}

// addChoices appends choices to message, and returns it.
func addChoices(message *failoverpb.Choices, choices []Choice) *failoverpb.Choices {
	for _, choice := range choices {
		message.Logs = appendLogs(message.Logs, []ReplicaLog{choice.Log})
		message.Partners = append(message.Partners, uint64(choice.Partner))
		if choice.Undo.Target != 0 {
			message.Undos = append(message.Undos, &failoverpb.Undo{
				Shard: uint32(choice.Log.Shard), Epoch: uint64(choice.Undo.Target), Held: choice.Undo.IsHeld,
				FirstVersion: uint64(choice.firstRemoved),
			})
		}
	}
	return message
}

// DecodeChoices returns the choices by shard, with nil for a shard that has none.
func DecodeChoices(message *failoverpb.Choices, shardCount int) ([]*Choice, error) {
	logs, err := decodeLogs(message.GetLogs(), shardCount)
	if err != nil {
		return nil, err
	}
	if len(logs) != len(message.GetPartners()) {
		return nil, fmt.Errorf("log count=%d differs from partner count=%d", len(logs), len(message.GetPartners()))
	}
	if base.Epoch(message.GetMinEpoch()) >= base.MaxEpoch {
		return nil, fmt.Errorf("invalid minimum epoch=%d", message.MinEpoch)
	}
	choices := make([]*Choice, shardCount)
	for i, log := range logs {
		choices[log.Shard] = &Choice{Log: log, Partner: base.ReplicaID(message.Partners[i]), MinEpoch: base.Epoch(message.MinEpoch)}
		if i < len(message.Learners) {
			choices[log.Shard].Learner = base.ReplicaID(message.Learners[i])
		}
		if i < len(message.SecondVoters) {
			choices[log.Shard].SecondVoter = base.ReplicaID(message.SecondVoters[i])
		}
		if i < len(message.MinRecoveryNumbers) {
			choices[log.Shard].MinRecoveryNumber = message.MinRecoveryNumbers[i]
		}
	}
	for _, undo := range message.GetUndos() {
		if int(undo.Shard) >= shardCount || choices[undo.Shard] == nil || base.Epoch(undo.Epoch) >= base.MaxEpoch {
			return nil, fmt.Errorf("invalid undo of shard=%d to epoch=%d", undo.Shard, undo.Epoch)
		}
		choices[undo.Shard].Undo = command.Undo{Target: base.Epoch(undo.Epoch), IsHeld: undo.Held}
		choices[undo.Shard].firstRemoved = base.Version(undo.FirstVersion)
	}
	return choices, nil
}

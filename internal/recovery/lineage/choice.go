package lineage

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/feedlog"
)

const (
	recoveriesPerGeneration = base.RecoveriesPerGeneration
	// SerialGap skips the serial numbers of members that the chosen log never heard about.
	SerialGap = 1 << 12
)

// Choice says how one shard is forced: the replica of Log appends a configuration whose voters are itself
// and Partner, in a term that is higher than any before. No other log can then win an election.
type Choice struct {
	Log ReplicaLog
	// Partner is the best other survivor with data, or zero.
	Partner base.ReplicaID
	// Learner is the result of ChooseFollower unless that is a voter. It is zero in a promotion.
	Learner base.ReplicaID
	// SecondVoter is a further voter in the primary site, or zero. It is a log-only replica on none of ExcludedHosts, or else
	// SpareMember.
	SecondVoter   base.ReplicaID
	ExcludedHosts []base.NodeID
	// SpareMember is a member with data in the primary site that is neither Log nor Partner, or zero. It is not sent to a node.
	SpareMember base.ReplicaID
	// NeedsRepresentative is the result of CanAddRepresentative. Like ExcludedHosts, it is not sent to a node.
	NeedsRepresentative bool
	// IsComplete is raft.Recovery.IsComplete.
	IsComplete bool
	// Undo, unless zero, removes the writes that a consistent promotion does not keep.
	Undo command.Undo
	// FirstRemoved is raft.Recovery.FirstRemoved.
	FirstRemoved base.Version
	// MinRecoveryNumber and MinEpoch are lower bounds for the forced entry. Both are zero in a promotion, whose generation
	// has its own recovery numbers and snapshots.
	MinRecoveryNumber uint32
	MinEpoch          base.Epoch
	// TermOffset is added to the forced term, to skip the versions of a promotion of the other site.
	TermOffset uint32
}

func MakeChoice(ranked []ReplicaLog) Choice {
	choice := Choice{Log: ranked[0]}
	if len(ranked) > 1 && canPartnerLog(&ranked[1], &choice.Log) {
		choice.Partner = ranked[1].ID
	}
	return choice
}

// ChooseFollower returns the best of the ranked logs in site that can follow chosen, or zero. As a
// member of the forced configuration it needs only the later entries, whereas a new one would copy the shard across the link.
func ChooseFollower(chosen *ReplicaLog, ranked []ReplicaLog, site base.SiteID) base.ReplicaID {
	config := chosen.ComputeLatest().Config
	for _, log := range ranked {
		if member := config.FindMember(log.ID); member != nil && member.Site == site && !log.Committed.IsLogOnly &&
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

func ComputeFirstRecoveryNumber(generation base.Generation) uint32 {
	return uint32(generation-1) * recoveriesPerGeneration
}

// ComputeFirstTerm returns a lower bound of the terms of generation, which exceeds those of earlier generations.
func ComputeFirstTerm(generation base.Generation) base.Term {
	return base.MakeRecoveryTerm(ComputeFirstRecoveryNumber(generation))
}

// ComputeTerm keeps the lower 32 bits of the last term, which a restore raises to skip versions.
func (c *Choice) ComputeTerm(generation base.Generation) base.Term {
	last := c.Log.GetLastID().Term
	recoveryNumber := max(ComputeFirstRecoveryNumber(generation), last.GetRecoveryNumber()+1, c.MinRecoveryNumber)
	return base.MakeRecoveryTerm(recoveryNumber) + base.Term(uint32(last)) + base.Term(c.TermOffset)
}

// IsVoter reports whether id is a voter of the forced configuration.
func (c *Choice) IsVoter(id base.ReplicaID) bool { return id == c.Log.ID || id == c.Partner }

// ForceGroup forces the chosen replica, unless that is already done. It fails if the log is not the
// one that the choice was based on.
func (c *Choice) ForceGroup(group *raft.Group, cluster *topology.Topology) error {
	term := c.ComputeTerm(cluster.Generation)
	if group.GetLastID().Term >= term {
		return nil
	}
	kind := raft.RecoveryMajorityLoss
	if term.GetRecoveryNumber() == ComputeFirstRecoveryNumber(cluster.Generation) {
		kind = raft.RecoveryPromotion
	}
	// No fence stops a leader that has lost its majority. The entries that it has appended since the choice are not committed.
	chosenTerm, _ := group.GetEntryTerm(c.Log.GetLastID().Index)
	isExtension := kind == raft.RecoveryMajorityLoss && c.Undo.Target == 0 && chosenTerm == c.Log.GetLastID().Term
	if group.GetID() != c.Log.ID || group.GetLastID() != c.Log.GetLastID() && !isExtension {
		return fmt.Errorf("shard=%d: replica=%s ends at %+v, expected replica=%s ending at %+v",
			c.Log.Shard, group.GetID(), group.GetLastID(), c.Log.ID, c.Log.GetLastID())
	}
	config := &raft.Config{NextSerial: max(group.GetConfig().NextSerial, c.Partner.GetSerial()) + SerialGap}
	for _, id := range []base.ReplicaID{c.Log.ID, c.Partner, c.Learner} {
		if node := cluster.FindNode(id.GetNode()); node != nil {
			config.Members = append(config.Members, raft.Member{ID: id, Site: node.Site, Voter: c.IsVoter(id), LogOnly: id == c.Log.ID && group.IsLogOnly()})
		}
	}
	appendSecondVoter(config, c.SecondVoter, group.GetConfig(), cluster)
	if err := config.Validate(); err != nil {
		return fmt.Errorf("shard=%d: %w", c.Log.Shard, err)
	}
	log, _ := DescribeLog(c.Log.Shard, group)
	recovery := log.RecordRecovery(config, kind, term, cluster)
	recovery.FirstRemoved, recovery.IsComplete = c.FirstRemoved, c.IsComplete
	recovery.Voters = slices.DeleteFunc(recovery.Voters, func(voter base.StoreID) bool {
		return voter == c.Log.ID.GetStore() || voter == c.Partner.GetStore()
	})
	var commands [][]byte
	var annotation []byte
	if c.Undo.Target != 0 {
		annotation = command.AppendUndo(nil, c.Undo)
		if cluster.ClusterVersion < version.V5 { // An earlier release has chosen the plan, and may run on the partner.
			commands = append(commands, annotation)
		}
	} else {
		annotation = MakeRecoveryAnnotation(term, cluster)
	}
	group.RaiseEpoch(c.MinEpoch)
	group.ForceConfig(term, config, annotation, append(commands, ListPromotionCommands(group.GetLastID().Term, cluster)...)...)
	return nil
}

// MakeRecoveryAnnotation returns the annotation of a configuration that is forced with term and starts no removal, or nil.
// cluster is nil while the node has no topology.
func MakeRecoveryAnnotation(term base.Term, cluster *topology.Topology) []byte {
	if cluster == nil || cluster.ClusterVersion < version.V6 || term.GetRecoveryNumber() == ComputeFirstRecoveryNumber(cluster.Generation) {
		return nil
	}
	return []byte(feedlog.RecoveryAnnotation)
}

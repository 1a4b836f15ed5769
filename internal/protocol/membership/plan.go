package membership

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Health is the leader's view of a store.
type Health uint8

const (
	// Reachable stores exchange heartbeats with the leader and have a working disk.
	Reachable Health = 1 << iota
	// Steady stores have been Reachable for a moment and were heard from very recently. When a link
	// fails or returns, the stores behind it change to and from Reachable at slightly different times;
	// none of them is Steady in that interval.
	Steady
	// Stable stores have been Reachable and not Degraded for long enough to get their role back.
	Stable
	// Degraded stores are shutting down, or are much slower than another store of their site.
	Degraded
	// Replaced stores belong to a node that has since been admitted with another disk.
	Replaced
	// Absent stores have not been Reachable for longer than a brief interruption lasts.
	Absent
	// Slow stores are Degraded only by their latency. They can receive a replica, and lead if they have no successor.
	Slow
	// Stopping stores are Degraded by a planned stop, which waits until other stores have their votes.
	Stopping
)

// Has reports whether all of flags are set.
func (h Health) Has(flags Health) bool { return h&flags == flags }

func (h Health) isUsable() bool { return h.Has(Reachable) && !h.Has(Degraded) }

// Member is a member of the latest configuration, as its leader sees it.
type Member struct {
	raft.Member
	Health Health
	// IsCurrent is set when the member replicates from the leader's memory with a small lag.
	IsCurrent bool
	// ReachesOtherSite is set when the member is in contact with a member in the opposite site.
	ReachesOtherSite bool
	// LacksData is set unless the member is known to have the shard's data. LogOnly follows it with a delay.
	LacksData bool
	// LacksConfig is set unless the member is known to hold the log through the latest configuration.
	LacksConfig bool
	// IsUncommitted is set if the member cannot take a vote before its addition or the end of its suspension commits.
	IsUncommitted bool
	// HasOlderTopology is set if the member may plan with layouts that precede those of the leader.
	HasOlderTopology bool
	// IsDraining is set when the member's node is to give up all its replicas.
	IsDraining bool
	// MayBeRetired is set if the controllers have removed the member's node or retired its store, or are about to. The
	// member answers until it learns of that, but cannot take a vote: the decision relied on the other voters.
	MayBeRetired bool
	// IsRetired is set if the member's store can never return: it is replaced or quarantined, or its node is removed.
	IsRetired bool
}

// Target is a slot of the layout. Store is zero for an empty slot.
type Target struct {
	Store  base.StoreID
	Site   base.SiteID
	Health Health
}

// View is the input of PlanStep.
type View struct {
	Leader     base.ReplicaID
	Members    []Member
	NextSerial uint32
	Targets    [topology.SlotCount]Target
	// IsTwoSite is set while commits need a voter in each site.
	IsTwoSite bool
	// IsAsync is set in async mode.
	IsAsync bool
	// HasBareMajority is set once the shard has been unable to lose another voter for longer than a brief fault lasts.
	HasBareMajority bool
	// IsImportedAlone is set while the leader is the only voter of an imported shard.
	IsImportedAlone bool
	// HasBacklog is set while the leader's node is Slow, and writes wait there.
	HasBacklog bool
	// Host is a store of the primary site that can take a log-only member, or zero; see NeedsHost.
	Host base.StoreID
}

// Step is a configuration change, a leadership transfer, or neither.
type Step struct {
	Config     *raft.Config
	TransferTo base.ReplicaID
	// IsUrgent is set when writes stall until the step is taken.
	IsUrgent bool
}

// IsEmpty reports whether there is nothing to do until the View changes.
func (s Step) IsEmpty() bool { return s.Config == nil && s.TransferTo == 0 }

// PlanStep returns the next step.
func PlanStep(view *View) Step {
	if !slices.ContainsFunc(view.Members, func(m Member) bool { return m.ID == view.Leader && m.Voter }) {
		return Step{} // Package raft hands over the leadership of a demoted leader.
	}
	if transfer := view.planTransfer(); transfer.IsUrgent {
		return transfer
	}
	if slices.ContainsFunc(view.Members, func(m Member) bool { return m.OutgoingVoter }) {
		return view.planSwapDuringJoint()
	}
	if step := view.planVoteMove(); !step.IsEmpty() {
		return step
	}
	leaderSite := view.findMember(view.Leader).Site
	for _, site := range []base.SiteID{leaderSite.GetOther(), leaderSite} {
		if step := view.planVoters(site); !step.IsEmpty() && (site == view.getPrimarySite() || !view.awaitsSecondPrimaryVoter()) {
			return step
		}
	}
	if step := view.planResumption(); !step.IsEmpty() {
		return step
	}
	for _, plan := range []func() Step{
		view.planDataRecognition, view.planTransfer, view.planRemoval, view.planAddition, view.planThirdVoter, view.planSuspension,
	} {
		if step := plan(); !step.IsEmpty() {
			return step
		}
	}
	return Step{}
}

// IsSettled reports whether the members, their roles and the leader all match the layout.
func IsSettled(view *View) bool {
	for i := range view.Members {
		member := &view.Members[i]
		slot := view.findSlot(member.ID)
		if slot == topology.SlotCount || member.OutgoingVoter || member.LogOnly || member.Voter != (slot < topology.SlotLearner) {
			return false
		}
	}
	return len(view.Members) == view.countTargets(topology.SlotCount) && view.findSlot(view.Leader) == topology.SlotLeader
}

// HasMissingMember reports whether a usable store of the layout is not a member yet.
func HasMissingMember(view *View) bool { return view.findMissingTarget(Health.isUsable) != nil }

// findSlot returns the slot of a member, or SlotCount if the layout omits it.
func (v *View) findSlot(id base.ReplicaID) int {
	for slot, target := range v.Targets {
		if target.Store == id.GetStore() {
			return slot
		}
	}
	return topology.SlotCount
}

func (v *View) findMember(id base.ReplicaID) *Member {
	return &v.Members[slices.IndexFunc(v.Members, func(m Member) bool { return m.ID == id })]
}

// countTargets counts the occupied slots below slotLimit.
func (v *View) countTargets(slotLimit int) (count int) {
	for _, target := range v.Targets[:slotLimit] {
		if target.Store != 0 {
			count++
		}
	}
	return count
}

func (v *View) findMissingTarget(isAccepted func(Health) bool) *Target {
	for slot := range v.Targets {
		target := &v.Targets[slot]
		if isAccepted(target.Health) && !slices.ContainsFunc(v.Members, func(m Member) bool { return m.ID.GetNode() == target.Store.GetNode() }) {
			return target
		}
	}
	return nil
}

// copyConfig returns the latest configuration without the member omitted.
func (v *View) copyConfig(omitted base.ReplicaID) *raft.Config {
	config := &raft.Config{NextSerial: v.NextSerial}
	for i := range v.Members {
		if v.Members[i].ID != omitted {
			config.Members = append(config.Members, v.Members[i].Member)
		}
	}
	return config
}

// reassignVoters returns the configuration whose voters satisfy isVoter.
func (v *View) reassignVoters(isVoter func(raft.Member) bool) *raft.Config {
	config := v.copyConfig(0)
	for i, member := range config.Members {
		config.Members[i].Voter = isVoter(member)
	}
	return config
}

func (v *View) planAddition() Step {
	target := v.findMissingTarget(Health.isUsable)
	if target == nil {
		// A store can stay slow indefinitely, and no commit waits for a learner.
		target = v.findMissingTarget(func(health Health) bool { return health.Has(Reachable | Slow) })
	}
	if target == nil {
		return Step{}
	}
	return Step{Config: v.addLearner(target.Store, target.Site)}
}

// addLearner returns the latest configuration with a new last member.
func (v *View) addLearner(store base.StoreID, site base.SiteID) *raft.Config {
	config := v.copyConfig(0)
	config.Members = append(config.Members, raft.Member{ID: base.MakeReplicaID(store, config.NextSerial), Site: site})
	config.NextSerial++
	return config
}

func (v *View) planRemoval() Step {
	leaderSite := v.findMember(v.Leader).Site
	for i := range v.Members {
		member := &v.Members[i]
		switch {
		case v.findSlot(member.ID) < topology.SlotCount:
		case !member.Voter && v.isAvailableThirdVoter(member) && v.needsThirdVoter() && v.countMembers(v.isAvailableThirdVoter) == 1:
		// A log-only successor lacks the earlier entries, so this member may hold their second copy.
		case !member.Voter && member.LacksData && !member.Health.Has(Replaced) && v.countMembers(holdsDataAndConfig) < 2:
		case !member.Voter && (member.LacksData || v.isCopyRedundant(member) || v.exceedsMemberLimit(i)):
			return Step{Config: v.copyConfig(member.ID)}
		// A replaced voter never answers again. Demoting the other site's voter under the two-site rule
		// could not commit, and would prevent the learner swap.
		case member.Voter && member.Health.Has(Replaced) && (member.Site == leaderSite || !v.IsTwoSite):
			return Step{Config: v.reassignVoters(func(m raft.Member) bool { return m.Voter && m.ID != member.ID })}
		}
	}
	return Step{}
}

func holdsDataAndConfig(member *Member) bool { return !member.LacksData && !member.LacksConfig }

// isCurrentCopy reports whether member holds every entry that committed with the vote of a present learner. IsCurrent
// alone allows a lag, and a new leader presumes it.
func isCurrentCopy(member *Member) bool { return member.IsCurrent && holdsDataAndConfig(member) }

// isCopyRedundant reports whether the shard can do without the data of a learner outside the layout. An unreachable one
// deletes its replica when it returns, and may be the last in its site with a sync write, or the second copy of any write.
func (v *View) isCopyRedundant(learner *Member) bool {
	if learner.Health.Has(Replaced) || v.isSitePopulated(learner.Site) {
		return true
	}
	isSuccessor := func(m *Member) bool { return m.Site == learner.Site && isCurrentCopy(m) }
	return !learner.Health.Has(Reachable) && (learner.IsRetired || v.countMembers(isSuccessor) > 0 && v.countMembers(isCurrentCopy) >= 2)
}

// exceedsMemberLimit reports whether the configuration is full, and the member at index is its newest learner outside the
// layout in a site with several. Those accumulate only while no copy finishes, so the older ones have the data.
func (v *View) exceedsMemberLimit(index int) bool {
	isSurplus := func(m Member) bool {
		return m.Site == v.Members[index].Site && !m.Voter && !m.LacksData && v.findSlot(m.ID) == topology.SlotCount
	}
	return len(v.Members) == raft.MaxMemberCount && !slices.ContainsFunc(v.Members[index+1:], isSurplus) &&
		v.countMembers(func(m *Member) bool { return isSurplus(*m) }) >= topology.SlotCount
}

// isSitePopulated reports whether every store that the layout has in site is a member with a current copy.
func (v *View) isSitePopulated(site base.SiteID) bool {
	for _, target := range v.Targets {
		isCurrent := func(m Member) bool { return m.ID.GetStore() == target.Store && isCurrentCopy(&m) }
		if target.Store != 0 && target.Site == site && !slices.ContainsFunc(v.Members, isCurrent) {
			return false
		}
	}
	return true
}

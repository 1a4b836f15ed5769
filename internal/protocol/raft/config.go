package raft

import (
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
)

// MaxMemberCount bounds the size of a configuration.
const MaxMemberCount = 16

// Member is one replica of a group. A member that is neither kind of voter is a learner.
type Member struct {
	ID    base.ReplicaID
	Site  base.SiteID
	Voter bool
	// OutgoingVoter is set only in a joint configuration, on every voter of the preceding one.
	OutgoingVoter bool
	// Suspended marks a learner that cannot become a voter before a configuration without the flag has
	// committed. Under the two-site rule the voter of its site then holds that configuration, so a forced
	// promotion can tell that a suspended learner never held the only copy of a write. It replicates as usual.
	Suspended bool
	// LogOnly marks a member that may have no data; see log_only.go. It can be set only on a new member.
	LogOnly bool
	// NeedsPartner is set by Config.RequirePartner. The next change of voters clears it.
	NeedsPartner bool
}

// IsLearner reports whether the member belongs to neither voter set.
func (m *Member) IsLearner() bool { return !m.Voter && !m.OutgoingVoter }

// Config is the membership of a group. It is immutable and shared by pointer.
type Config struct {
	Members []Member
	// NextSerial exceeds the serial number of every past and present member.
	NextSerial uint32
	// Recoveries are the last forced recoveries of the group, the oldest first. A leader copies them into each configuration
	// that it appends. They need version.V4.
	Recoveries []Recovery
	// HasUnconfirmedRemoval is set while a removed member may hold uncommitted entries that still matter to the host, which
	// sets and clears it. It needs version.V6.
	HasUnconfirmedRemoval bool
}

// emptyConfig is the configuration of a replica that has not received its first image.
var emptyConfig = &Config{}

// Clone returns a copy that the caller may modify until it is proposed.
func (c *Config) Clone() *Config {
	clone := *c
	clone.Members = slices.Clone(c.Members)
	return &clone
}

// IsJoint reports whether decisions need a majority of two voter sets.
func (c *Config) IsJoint() bool {
	return slices.ContainsFunc(c.Members, func(member Member) bool { return member.OutgoingVoter })
}

// FindMember returns the member with id, or nil.
func (c *Config) FindMember(id base.ReplicaID) *Member {
	if index := c.findIndex(id); index >= 0 {
		return &c.Members[index]
	}
	return nil
}

// FindNode returns the newest member on node, or nil.
func (c *Config) FindNode(node base.NodeID) *Member {
	var newest *Member
	for i := range c.Members {
		if member := &c.Members[i]; member.ID.GetNode() == node && (newest == nil || member.ID > newest.ID) {
			newest = member
		}
	}
	return newest
}

func (c *Config) findIndex(id base.ReplicaID) int {
	for i := range c.Members {
		if c.Members[i].ID == id {
			return i
		}
	}
	return -1
}

func (c *Config) hasVoter(id base.ReplicaID) bool {
	member := c.FindMember(id)
	return member != nil && !member.IsLearner()
}

// IsPromotable reports whether id is a member that the next configuration may make a voter.
func (c *Config) IsPromotable(id base.ReplicaID) bool {
	member := c.FindMember(id)
	return member != nil && !member.Suspended
}

// Validate returns ErrInvalidConfig unless c has a voter and its members are distinct and well formed.
func (c *Config) Validate() error {
	if len(c.Members) > MaxMemberCount {
		return fmt.Errorf("%w: memberCount=%d exceeds %d", ErrInvalidConfig, len(c.Members), MaxMemberCount)
	}
	hasVoter := false
	for i, member := range c.Members {
		if member.ID == 0 || c.findIndex(member.ID) != i {
			return fmt.Errorf("%w: member=%s is zero or duplicated", ErrInvalidConfig, member.ID)
		}
		if member.Site >= base.SiteCount {
			return fmt.Errorf("%w: member=%s has site=%d", ErrInvalidConfig, member.ID, member.Site)
		}
		if member.Suspended && !member.IsLearner() {
			return fmt.Errorf("%w: voter=%s is suspended", ErrInvalidConfig, member.ID)
		}
		if member.Voter {
			hasVoter = true
		}
	}
	if !hasVoter {
		return fmt.Errorf("%w: no voter", ErrInvalidConfig)
	}
	if c.hasLogOnlyMajority() {
		return fmt.Errorf("%w: the log-only voters are a majority", ErrInvalidConfig)
	}
	return nil
}

// leaveJoint returns the configuration that follows c, in which outgoing voters are learners.
func (c *Config) leaveJoint() *Config {
	next := c.Clone()
	for i := range next.Members {
		next.Members[i].OutgoingVoter = false
	}
	return next
}

// planChange returns the configuration to append in order to get from c, which is not joint, to target.
// If the voter set changes, it is joint.
func (c *Config) planChange(target *Config) (*Config, error) {
	if err := target.Validate(); err != nil {
		return nil, err
	}
	if target.NextSerial < c.NextSerial {
		return nil, fmt.Errorf("%w: NextSerial=%d is below %d", ErrInvalidConfig, target.NextSerial, c.NextSerial)
	}
	changesVoters := false
	for _, member := range c.Members {
		next := target.FindMember(member.ID)
		if next == nil && member.Voter {
			return nil, fmt.Errorf("%w: voter=%s must become a learner before its removal", ErrInvalidConfig, member.ID)
		}
		if next != nil && next.Site != member.Site {
			return nil, fmt.Errorf("%w: member=%s changes its site", ErrInvalidConfig, member.ID)
		}
		if next != nil && next.Voter && member.Suspended {
			return nil, fmt.Errorf("%w: suspended learner=%s cannot become a voter", ErrInvalidConfig, member.ID)
		}
		if next != nil && next.LogOnly && !member.LogOnly {
			return nil, fmt.Errorf("%w: member=%s cannot become log-only", ErrInvalidConfig, member.ID)
		}
		if next != nil && next.Voter != member.Voter {
			changesVoters = true
		}
	}
	planned := target.Clone()
	planned.Recoveries = c.Recoveries
	for i := range planned.Members {
		member := &planned.Members[i]
		member.NeedsPartner = !changesVoters && member.Voter && c.NeedsPartner()
		serial := member.ID.GetSerial()
		if c.FindMember(member.ID) == nil && (member.Voter || serial < c.NextSerial || serial >= target.NextSerial) {
			return nil, fmt.Errorf("%w: new member=%s must be a learner with a serial in [%d, %d)",
				ErrInvalidConfig, member.ID, c.NextSerial, target.NextSerial)
		}
		member.OutgoingVoter = changesVoters && c.hasVoter(member.ID)
	}
	return planned, nil
}

// findSwapTarget returns the promoted learner if the only change from c to joint is that a voter and a
// learner of one site exchange roles. Otherwise it returns nil.
func (c *Config) findSwapTarget(joint *Config) *Member {
	var promoted, demoted *Member
	changeCount := 0
	for i := range joint.Members {
		member := &joint.Members[i]
		if c.FindMember(member.ID) == nil {
			return nil
		}
		if member.Voter && !member.OutgoingVoter {
			promoted = member
			changeCount++
		} else if member.OutgoingVoter && !member.Voter {
			demoted = member
			changeCount++
		}
	}
	if len(joint.Members) != len(c.Members) || changeCount != 2 || promoted == nil || demoted == nil ||
		promoted.Site != demoted.Site {
		return nil
	}
	return promoted
}

package detachment

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// Verdict is a leader's answer to a replica that asks about its removal. The values are sent to peers.
type Verdict uint8

const (
	// VerdictNone means that no removal has committed.
	VerdictNone Verdict = iota
	// VerdictDetached means that the replica is removed, and must keep its data.
	VerdictDetached
	// VerdictReleased means that the replica is removed, and may be deleted.
	VerdictReleased
)

// Copy is a reachable member with intact data, on a store that is not being retired.
type Copy struct {
	Site base.SiteID
	// DurableIndex is the last entry of the leader's log that the member has on its disk.
	DurableIndex base.LogIndex
}

// Shard is the knowledge of a leader that has committed an entry of its term.
type Shard struct {
	// Config is the committed configuration. Its entry is at or before ConfigIndex.
	Config      *raft.Config
	ConfigIndex base.LogIndex
	Copies      []Copy
}

// DecideRemoval returns the verdict for the replica id, which is in site.
func DecideRemoval(shard Shard, id base.ReplicaID, site base.SiteID) Verdict {
	switch {
	case !provesRemoval(shard.Config, id):
		return VerdictNone
	case !HasCopyInSite(shard.Copies, site, shard.ConfigIndex):
		return VerdictDetached
	default:
		return VerdictReleased
	}
}

// HasCopyInSite reports whether one of copies is in site and holds the log through index.
func HasCopyInSite(copies []Copy, site base.SiteID, index base.LogIndex) bool {
	return slices.ContainsFunc(copies, func(c Copy) bool { return c.Site == site && c.DurableIndex >= index })
}

// IsReplacement reports whether image has data, and includes the entry that removed the replica id.
func IsReplacement(image *raft.ImageMeta, id base.ReplicaID) bool {
	return !image.IsLogOnly && image.Config != nil && provesRemoval(image.Config, id)
}

// provesRemoval tells a configuration after the removal of id from one before its addition.
func provesRemoval(config *raft.Config, id base.ReplicaID) bool {
	return config.NextSerial > id.GetSerial() && config.FindMember(id) == nil
}

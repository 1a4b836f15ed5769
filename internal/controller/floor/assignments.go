package floor

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/epoch"
)

// maxHistoryVersionCount bounds the topology versions of an assignmentHistory. It covers 16 s of moves.
const maxHistoryVersionCount = 64

// assignmentHistory has the replicas that the latest topology versions have assigned to secondary nodes. Moves change the
// topology several times a second, so a report rarely has the current version. It is still true of all other shards of its node.
type assignmentHistory struct {
	// last is a copy of the newest topology. Since firstVersion, every version was observed and has changed only layouts.
	last         topology.Topology
	firstVersion uint64
	// assignments are ordered by version.
	assignments []assignment
}

type assignment struct {
	version uint64
	node    base.NodeID
	shard   int
}

func (h *assignmentHistory) observeTopology(current *topology.Topology) {
	if h.last.Layouts != nil && current.Version == h.last.Version {
		return
	}
	if current.Version == h.last.Version+1 && current.PrimarySite == h.last.PrimarySite && slices.Equal(current.Nodes, h.last.Nodes) {
		h.addAssignments(current)
		h.firstVersion = max(h.firstVersion+maxHistoryVersionCount, current.Version) - maxHistoryVersionCount
	} else {
		h.firstVersion = current.Version
	}
	h.assignments = slices.DeleteFunc(h.assignments, func(added assignment) bool { return added.version <= h.firstVersion })
	h.last = topology.Topology{
		Version: current.Version, PrimarySite: current.PrimarySite, Nodes: slices.Clone(current.Nodes),
		Layouts: append(h.last.Layouts[:0], current.Layouts...),
	}
}

func (h *assignmentHistory) addAssignments(current *topology.Topology) {
	for shard, layout := range current.Layouts {
		for _, node := range layout[topology.SlotSecondaryVoter:] {
			if node != 0 && !slices.Contains(h.last.Layouts[shard][topology.SlotSecondaryVoter:], node) {
				h.assignments = append(h.assignments, assignment{current.Version, node, shard})
			}
		}
	}
}

// hasChangesSince reports whether h has every assignment after version.
func (h *assignmentHistory) hasChangesSince(version uint64) bool {
	return h.firstVersion <= version && version <= h.last.Version
}

// addLaterShards returns the union of missing and the shards that were assigned to node after version. It leaves missing unchanged.
func (h *assignmentHistory) addLaterShards(missing epoch.Bitmap, node base.NodeID, version uint64) epoch.Bitmap {
	missing = slices.Clone(missing)
	for _, added := range slices.Backward(h.assignments) {
		if added.version <= version {
			break
		}
		if added.node == node {
			missing.Add(added.shard)
		}
	}
	return missing
}

package admission

import (
	"fmt"
	"slices"
	"strings"

	"github.com/puvela/twinkv/internal/controller/session"
	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/topology"
)

// The admission of a new disk ends the part of the node's earlier one in Raft. But an empty directory may only be a volume
// that is not mounted. So a new disk waits until each shard has a leader that can commit without it: every
// committed entry is then elsewhere. The wait keeps no shard unavailable, because one that cannot commit could not add
// the new disk either.

const (
	alarmDiskMissing alarm.Kind = "disk-missing"

	replacementRefusal = "the data directory is empty, and not every shard is known to have a majority " +
		"without its earlier disk; if this persists, mount that disk or see `twinkv status`"
)

// isReplacement reports whether the admission of the process of s would retire an earlier disk.
func (g *Gate) isReplacement(node *topology.Node, s *session.Session) bool {
	if s.IsAdmitted || !g.sessions.IsFresh(s) || s.Header.From.GetStoreSerial() != 0 {
		return false
	}
	record := g.state.FindRecord(node.ID)
	return record.DiskId != s.Report.DiskId && !record.StoreSerialUnused && g.findRefusal(node) == ""
}

// GetSurvey returns the nodes that wait with a new disk or for their removal, and an ID that changes with their processes.
func (g *Gate) GetSurvey() (id uint64, nodes []uint32) {
	id, nodes = g.host.GetRemovalSurvey()
	nodes = slices.Clone(nodes)
	for node, s := range g.sessions.IterateStorageNodes {
		if g.isReplacement(node, s) {
			id, nodes = id+uint64(s.Header.Incarnation), append(nodes, uint32(node.ID)) // Incarnations are random.
		}
	}
	return id, nodes
}

// IsEarlierDiskNeeded reports whether some shard may need the disk that a new one of node would replace.
func (g *Gate) IsEarlierDiskNeeded(node *topology.Node) bool {
	surveyID, _ := g.GetSurvey()
	layouts := g.state.Topology.Layouts
	isIndependent := make([]bool, len(layouts))
	for _, s := range g.sessions.IterateStorageNodes {
		answer := s.Report.Disk
		if !g.sessions.IsUp(s) || answer.GetSurveyId() != surveyID {
			continue
		}
		if slices.Contains(answer.GetNeededNodes(), uint32(node.ID)) {
			return true
		}
		for _, shard := range answer.GetIndependentShards() {
			if int(shard) < len(layouts) {
				isIndependent[shard] = true
			}
		}
	}
	// A repair removes a node from the layouts before any shard has replaced it, and the replicas that know its vote
	// may be silent. So layouts narrow the question only for a disk that this generation never admitted, or that its
	// own node has quarantined.
	mayVoteAnywhere := g.state.FindRecord(node.ID).DiskId != 0 &&
		!g.sessions.Get(node.ID).Report.Disk.GetHasQuarantinedStore()
	for shard := range layouts {
		if !isIndependent[shard] && (mayVoteAnywhere || slices.Contains(layouts[shard][:], node.ID)) {
			return true
		}
	}
	return false
}

// updateMissingDiskAlarm takes the names of the nodes that have replacementRefusal.
func (g *Gate) updateMissingDiskAlarm(names []string) {
	if len(names) == 0 {
		g.alarms.Clear(alarmDiskMissing)
		return
	}
	g.alarms.Raise(alarmDiskMissing,
		fmt.Sprintf("%[1]s started on an empty data directory, and some shards may be "+
			"blocked without the earlier disks; mount those, or start the shards' other nodes; if the disks are lost, "+
			"first resolve any disk-unverified alarm or blocked switch to async, and only if this one persists run "+
			"`twinkv dr recover --dead-nodes %[1]s`, after `twinkv dr import` of any disk that is still readable", strings.Join(names, ",")))
}

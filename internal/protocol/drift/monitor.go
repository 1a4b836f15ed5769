package drift

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/alarm"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/core/wire"
)

const (
	// AlarmFile is raised while the file with which a process started differs from the cluster.
	AlarmFile alarm.Kind = "config-drift"
	// AlarmPeer is raised while a process receives frames of another cluster or of an unsupported version.
	AlarmPeer alarm.Kind = "incompatible-peer"

	// logInterval is the least time between two log lines about one incompatible peer.
	logInterval = 30 * time.Second
	// peerAlarmTimeout is how long AlarmPeer outlasts the last incompatible frame.
	peerAlarmTimeout = 3 * time.Second
)

// Monitor checks one process against the topologies and frames that it receives.
type Monitor struct {
	file      File
	supported version.Range
	alarms    *alarm.Set
	logger    *slog.Logger

	// differences are those of the first compared topology that every later one has too.
	differences []string
	hasCompared bool

	// loggedAt has the last log line about each incompatible peer, and incompatibleAt the last frame of any.
	loggedAt       map[base.NodeID]env.Instant
	incompatibleAt env.Instant
}

// NewMonitor returns a Monitor that raises its alarms in alarms. A zero supported means the Range of this binary.
func NewMonitor(file File, supported version.Range, alarms *alarm.Set, logger *slog.Logger) *Monitor {
	return &Monitor{
		file: file, supported: cmp.Or(supported, version.GetSupported()), alarms: alarms, logger: logger,
		loggedAt: map[base.NodeID]env.Instant{},
	}
}

// GetSupportedVersions returns the cluster versions at which the process can run.
func (m *Monitor) GetSupportedVersions() version.Range { return m.supported }

// FindRelocation returns the process's entry in its file if current, which may be nil, has it at other addresses.
func (m *Monitor) FindRelocation(current *topology.Topology) *topology.Node {
	if current == nil || !IsRelocated(&m.file.Self, current) {
		return nil
	}
	return &m.file.Self
}

// CheckMembership returns why the process must stop instead of acting on current, which needs no layouts.
func (m *Monitor) CheckMembership(current *topology.Topology) error {
	return cmp.Or(m.supported.CheckVersion("the cluster", current.ClusterVersion), m.file.checkIdentity(current))
}

// CheckServedVersion returns why a node must stop instead of serving under current, which the controller leader sent.
// A leader of this release finalizes such a cluster first.
func (m *Monitor) CheckServedVersion(current *topology.Topology) error {
	if m.supported.NeedsFullStop(current.ClusterVersion) {
		return m.supported.MakeFullStopError("the controller leader", current.ClusterVersion)
	}
	return nil
}

// CompareFile updates AlarmFile. A difference that arises after the first call does not count: the process reads
// its file only once, so the copy on disk may have followed that change of the cluster.
func (m *Monitor) CompareFile(current *topology.Topology) {
	if m.hasCompared && len(m.differences) == 0 {
		return
	}
	differences := m.file.listDifferences(current)
	if m.hasCompared {
		differences = slices.DeleteFunc(differences, func(text string) bool { return !slices.Contains(m.differences, text) })
	} else if len(differences) > 0 {
		m.logger.Warn("the cluster file differs from the cluster", "differences", differences)
	}
	m.differences, m.hasCompared = differences, true
	if len(differences) == 0 {
		m.alarms.Clear(AlarmFile)
		return
	}
	m.alarms.Raise(AlarmFile, fmt.Sprintf("the cluster file differs from the cluster: %s (difference count=%d)", differences[0], len(differences)))
}

// CheckFrame reports whether the payload of a frame may be decoded. It returns an error if the frame shows that
// this binary is too old for its cluster. clusterID and generation are the process's own, or zero.
func (m *Monitor) CheckFrame(now env.Instant, header *wire.Header, clusterID base.ClusterID, generation base.Generation) (isDecodable bool, err error) {
	sender := header.From.GetNode()
	if clusterID != 0 && header.ClusterID != 0 && header.ClusterID != clusterID {
		m.reportPeer(now, sender, fmt.Sprintf(
			"cluster ID mismatch: %s has cluster ID=%016x, and this process has %016x; one of them has the data directory of another cluster",
			m.getName(sender), header.ClusterID, clusterID))
	}
	if m.supported.CanDecode(header.Version) {
		return true, nil
	}
	isFromOwnCluster := header.ClusterID != 0 && (clusterID == 0 || header.ClusterID == clusterID)
	if header.Version > m.supported.Max && isFromOwnCluster && header.Generation >= generation {
		return false, m.supported.CheckVersion("the cluster", header.Version)
	}
	m.reportPeer(now, sender, m.supported.CheckVersion(m.getName(sender), header.Version).Error())
	return false, nil
}

// ExpireAlarms clears AlarmPeer once the incompatible frames have stopped.
func (m *Monitor) ExpireAlarms(now env.Instant) {
	if now.Sub(m.incompatibleAt) >= peerAlarmTimeout {
		m.alarms.Clear(AlarmPeer)
	}
}

func (m *Monitor) reportPeer(now env.Instant, peer base.NodeID, reason string) {
	m.incompatibleAt = now
	m.alarms.Raise(AlarmPeer, reason)
	if loggedAt, found := m.loggedAt[peer]; !found || now.Sub(loggedAt) >= logInterval {
		m.loggedAt[peer] = now
		m.logger.Error("ignoring an incompatible peer", "reason", reason)
	}
}

func (m *Monitor) getName(id base.NodeID) string {
	for _, node := range m.file.Nodes {
		if node.ID == id {
			return node.Name
		}
	}
	return fmt.Sprint("process id=", id)
}

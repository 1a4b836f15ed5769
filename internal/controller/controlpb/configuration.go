package controlpb

import (
	"cmp"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/drift"
)

// EncodeConfiguration describes the process of monitor, whose latest topology is current, or nil if it has none.
func EncodeConfiguration(monitor *drift.Monitor, current *topology.Topology) *ProcessConfiguration {
	supported := monitor.GetSupportedVersions()
	encoded := &ProcessConfiguration{MinClusterVersion: uint32(supported.Min), MaxClusterVersion: uint32(supported.Max)}
	if relocated := monitor.FindRelocation(current); relocated != nil {
		encoded.Relocation = EncodeSpec(relocated)
	}
	return encoded
}

// FindConfiguration returns that of the sender of a report or of a controller's message, and otherwise nil.
func (e *Envelope) FindConfiguration() *ProcessConfiguration {
	return cmp.Or(e.Peer.GetConfiguration(), e.Report.GetConfiguration())
}

package agent

import (
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

// revocationState has every revoked name that this process has learned of. A revocation is permanent, so neither the age of a
// message nor the node's admission is relevant.
type revocationState struct {
	names        topology.NameList
	nextReportAt env.Instant
}

// GetRevokedNames returns all names that Options.RevokeNames has had.
func (a *Agent) GetRevokedNames() topology.NameList { return a.revocation.names }

func (a *Agent) addRevokedNames(names []string) {
	a.revocation.names = a.revocation.names.AddNames(names)
	if a.options.RevokeNames != nil {
		a.options.RevokeNames(names)
	}
}

// adoptSettings keeps the revoked names that settings lack. The stored settings can start a new group of controllers, so they
// omit such a name while a member has it.
func (a *Agent) adoptSettings(settings topology.Settings) {
	a.addRevokedNames(settings.RevokedNames.List())
	if a.topology != nil {
		settings.RevokedNames = settings.RevokedNames.AddNames(a.topology.ListUnusedNames(a.revocation.names.List(), &settings))
	}
	a.settings = settings
	a.host.SetSettings(settings)
}

// reportRevokedNames lets the controllers restore a revocation that a rollback or a promotion has omitted.
func (a *Agent) reportRevokedNames(now env.Instant, report *controlpb.Report) {
	if now >= a.revocation.nextReportAt {
		report.RevokedNames, a.revocation.nextReportAt = a.revocation.names.List(), now.Add(timing.RevocationReportInterval)
	}
}

package sim

import (
	"github.com/puvela/twinkv/internal/controller"
	"github.com/puvela/twinkv/internal/core/topology"
)

// GetRevokedNames returns the certificate names that the running process would refuse.
func (p *Process) GetRevokedNames() topology.NameList {
	if machine := p.GetNode(); machine != nil {
		return machine.GetAgent().GetRevokedNames()
	}
	return p.Run.machine.(*controller.Controller).GetRevokedNames()
}

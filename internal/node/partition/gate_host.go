package partition

import (
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/node/responsegate"
)

// gateHost implements responsegate.Host.
type gateHost struct{ nodeView }

func (h gateHost) GetPrimarySite() base.SiteID { return h.topology.PrimarySite }
func (h gateHost) ReleaseMessages()            { h.transactions.exchange.ReleaseMessages() }

func (h gateHost) RecordWrite(response *command.Response, latency time.Duration) {
	h.traffic.RecordWrite(response, latency)
}

// GetResponseGate returns the gate of all responses, which needs the controller's barrier phase and floor.
func (p *Partition) GetResponseGate() *responsegate.Gate { return &p.gate }

func (r *replica) makeExposedLog() responsegate.ExposedLog {
	return responsegate.ExposedLog{
		Epoch: r.group.GetAppliedEpoch(), Index: r.group.GetCommitIndex(), Leader: r, Term: r.group.GetTerm(), PrimarySite: r.partition.topology.PrimarySite,
	}
}

// HasPrimaryCopy implements responsegate.Leader.
func (r *replica) HasPrimaryCopy(term base.Term, index base.LogIndex) bool {
	return r.leadership != nil && r.leadership.term == term && r.group.GetSiteIndex(r.partition.topology.PrimarySite) >= index
}

// checkBothSitesRequest returns the reason to refuse a request that requires both sites, or CodeOK. A refusal here,
// before the append, lets a write fail as not applied instead of with an unknown outcome.
func (r *replica) checkBothSitesRequest(request *command.Request) command.Code {
	switch p := r.partition; {
	case p.isInSync():
		return command.CodeOK
	case !r.group.IsTwoSiteRuleActive() && !r.hasCurrentRemoteVoter():
		return p.gate.ChooseBothSitesRefusal()
	case request.Command == nil && p.gate.IsBelowFloor(r.group.GetAppliedEpoch()):
		return command.CodeOK
	case p.gate.IsFloorStale():
		return p.gate.ChooseBothSitesRefusal()
	case p.gate.IsFloorQueueFull():
		return command.CodeOverloaded
	default:
		return command.CodeOK
	}
}

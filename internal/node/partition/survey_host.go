package partition

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/node/disksurvey"
	"github.com/puvela/twinkv/internal/protocol/detachment"
)

// surveyHost implements disksurvey.Host.
type surveyHost struct{ nodeView }

func (h surveyHost) MayBeRetired(store base.StoreID) bool { return h.mayBeRetired(store) }

func (h surveyHost) IterateReplicas(yield func(disksurvey.Replica) bool) {
	h.iterateReplicas(func(r *replica) bool { return yield(surveyReplica{replicaView{r}}) })
}

func (h surveyHost) HasEchoedSince(store base.StoreID, since env.Instant) bool {
	return h.isReachable(store) && h.findPeer(store.GetNode()).EchoedAt >= since
}

func (h surveyHost) AnnouncesRetirement(peer base.NodeID, store base.StoreID) bool {
	return h.findPeer(peer).announcesRetirement(store)
}

// surveyReplica implements disksurvey.Replica.
type surveyReplica struct{ replicaView }

func (r surveyReplica) IsAssigned() bool                       { return r.isAssigned() }
func (r surveyReplica) IsMemberDamaged(id base.ReplicaID) bool { return r.isDamaged(id) }

func (r surveyReplica) ListCopies(isPresent func(base.ReplicaID) bool) []detachment.Copy {
	return r.listCopies(isPresent)
}

// GetSurveyResponder returns what answers the controllers' surveys of disks.
func (p *Partition) GetSurveyResponder() *disksurvey.Responder { return p.surveys }

package controlpb

import (
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

// MarkStale sets the stale field of a response of the Admin service, if it has one. A fenced generation's
// controllers keep their quorum, but a promotion may have superseded what they know.
func MarkStale(response proto.Message) {
	switch response := response.(type) {
	case *twinkvv1.Status:
		response.Fenced = true
		RedactStatus(response)
	case *twinkvv1.ListShardsResponse:
		response.Stale = true
	case *twinkvv1.GetHistoryResponse:
		response.Stale = true
	}
}

// RedactStatus marks status stale, and removes what may have changed since. That includes every state ID: the
// cluster may be in a later state, and an operator who passed an old ID to the fence would get a false verdict.
// Fields are kept by name, so a new one is unknown by default.
func RedactStatus(status *twinkvv1.Status) {
	kept := &twinkvv1.Status{
		ClusterName: status.ClusterName, Mode: status.Mode, Generation: status.Generation, ShardCount: status.ShardCount,
		PrimarySite: status.PrimarySite, SecondarySite: status.SecondarySite, Settings: status.Settings, ClusterVersion: status.ClusterVersion,
		Stale: true, Fenced: status.Fenced, Source: status.Source, ObservedAt: status.ObservedAt,
		Promotion: status.Promotion, SwitchoverRunning: status.SwitchoverRunning,
		AwaitingRejoin: status.AwaitingRejoin, Nodes: status.Nodes, Link: &twinkvv1.LinkStatus{State: LinkUnknown},
		DegradedReasons: []string{"no controller leader is reachable from " + status.Source},
	}
	if kept.Fenced {
		kept.DegradedReasons = []string{"this generation is fenced"}
	}
	for _, node := range kept.Nodes {
		node.StateId = 0
	}
	CollectAlarms(kept)
	SetHeadline(kept)
	proto.Reset(status)
	proto.Merge(status, kept)
}

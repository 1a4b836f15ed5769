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
		response.Stale = true
	case *twinkvv1.ListShardsResponse:
		response.Stale = true
	case *twinkvv1.GetHistoryResponse:
		response.Stale = true
	}
}

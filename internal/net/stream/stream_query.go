package stream

import "github.com/puvela/twinkv/internal/core/command"

// answerStreamQuery answers request if it concerns no shard, and reports whether it did.
func (s *session) answerStreamQuery(request *command.Request) bool {
	if scanTag, isCancellation := request.Query.GetCanceledTag(); isCancellation {
		s.server.scans.cancelScan(scanID{s, scanTag &^ optionTagBits})
		s.Respond(request.Tag, &command.Response{})
		return true
	}
	if request.Query.Kind == command.QueryShardMap && s.server.GetShardMap != nil {
		s.detachReader() // Encoding a new map takes long.
		s.Respond(request.Tag, &command.Response{
			Generation: s.server.backend.GetTopology().Generation, // A client accepts no success without one.
			Page:       command.Page{Items: []command.Item{{Value: s.server.GetShardMap()}}},
		})
		return true
	}
	return false
}

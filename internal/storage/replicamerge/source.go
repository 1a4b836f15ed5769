package replicamerge

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
)

// ErrSurveyOutdated reports a replica that has applied entries since its Survey.
var ErrSurveyOutdated = errors.New("a replica has changed since its survey")

// ReplicaReader calls the methods of a kv.Image of one replica's current state.
type ReplicaReader interface {
	ReadExcerpt(ranges recordloss.Loss) (*Excerpt, error)
	ListChangedKeys(lagging LaggingState) (recordloss.Loss, error)
}

// Source is a replica from which a salvage reads.
type Source struct {
	*Survey
	ReplicaReader
	// IsAdvancing is set if the replica will apply the whole log. Only Estimate accepts such a source.
	IsAdvancing bool
	// DescendantTerm is what FindDescendantTerm of an earlier survey of the target has returned for the applied entry.
	DescendantTerm base.Term
	// unusable has the records that the replica cannot supply.
	unusable recordloss.Loss
}

// isAboutToLoseHistory reports whether the source will drop its history before a merge can read it. A removal does that,
// and so does a write that replaces an unreadable record.
func (s *Source) isAboutToLoseHistory(shard Shard) bool {
	var decoded command.Command
	return s.IsAdvancing && slices.ContainsFunc(s.Entries, func(entry raft.Entry) bool {
		if shard.NeedsHistory(entry) {
			return true
		}
		if entry.Kind != raft.EntryNormal || command.DecodeCommand(entry.Data, &decoded) != nil {
			return false
		}
		keys := listFootprintKeys(decoded.ComputeFootprint())
		return len(recordloss.Merge(keys.listPossibleWrites()).Intersect(s.unusable)) > 0
	})
}

// VisitRecords passes the records in ranges to visit, one Excerpt at a time.
func (s *Source) VisitRecords(ranges recordloss.Loss, visit func([]recordloss.Record) error) error {
	for len(ranges) > 0 {
		count := 0
		for size := 0; count < len(ranges) && size < command.MaxRequestSize/2; count++ {
			size += len(ranges[count : count+1].Encode())
		}
		excerpt, err := s.ReadExcerpt(ranges[:count])
		if err != nil {
			return err
		}
		if excerpt.Applied != s.GetApplied() && !s.IsAdvancing {
			return fmt.Errorf("%w: applied entry=%v, expected %v", ErrSurveyOutdated, excerpt.Applied, s.GetApplied())
		}
		if err := visit(excerpt.Records); err != nil {
			return err
		}
		read := engine.KeyRange{End: ranges[count-1].End}
		if excerpt.HasMore && len(excerpt.Records) > 0 {
			read.End = engine.MakeSuccessor(excerpt.Records[len(excerpt.Records)-1].Key)
		}
		ranges = ranges.Subtract(recordloss.Loss{read})
	}
	return nil
}

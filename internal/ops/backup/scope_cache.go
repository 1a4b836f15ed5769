package backup

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// scopeInput is all that command.Rewinds.ComputeScope uses of a record.
type scopeInput struct {
	status command.Status
	// intervalIndex counts the scopeCache.epochBounds up to the record's epoch. The same rewinds cover all epochs of an interval.
	intervalIndex int
	// versionIndex counts the scopeCache.versionBounds up to the record's version.
	versionIndex int
	encodedScope string
}

// scopeCache stores the results of rewinds.ComputeScope for prefix, whose time is cubic in the number of rewinds.
type scopeCache struct {
	rewinds command.Rewinds
	prefix  []byte
	// epochBounds has the First and the End of each of rewinds, sorted.
	epochBounds []base.Epoch
	// versionBounds has the FirstVersion and the EndVersion of each of rewinds, sorted.
	versionBounds []base.Version
	scopes        map[scopeInput]command.Scope
}

func newScopeCache(rewinds command.Rewinds, prefix []byte) *scopeCache {
	c := &scopeCache{rewinds: rewinds, prefix: prefix, scopes: map[scopeInput]command.Scope{}}
	for _, rewind := range rewinds {
		c.epochBounds = append(c.epochBounds, rewind.First, rewind.End)
		c.versionBounds = append(c.versionBounds, rewind.FirstVersion, rewind.EndVersion)
	}
	slices.Sort(c.versionBounds)
	slices.Sort(c.epochBounds)
	return c
}

// computeScope returns a result that the caller must not modify.
func (c *scopeCache) computeScope(record *command.RequestRecord) command.Scope {
	input := scopeInput{status: record.Result.Status, encodedScope: string((&command.RequestRecord{Scope: record.Scope}).EncodeAnnotation())}
	input.intervalIndex, _ = slices.BinarySearch(c.epochBounds, record.Epoch+1)
	input.versionIndex, _ = slices.BinarySearch(c.versionBounds, record.Result.Version+1)
	scope, isCached := c.scopes[input]
	if !isCached {
		scope = c.rewinds.ComputeScope(record, c.prefix)
		c.scopes[input] = scope
	}
	return scope
}

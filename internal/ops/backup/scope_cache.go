package backup

import (
	"github.com/puvela/twinkv/internal/core/command"
)

// scopeInput is all that command.Rewinds.ComputeScope uses of a record.
type scopeInput struct {
	status command.Status
	// coverage is the result of command.Rewinds.AppendCoverage.
	coverage     string
	encodedScope string
}

// scopeCache stores the results of rewinds.ComputeScope for prefix, whose time is cubic in the number of rewinds.
type scopeCache struct {
	rewinds command.Rewinds
	prefix  []byte
	scopes  map[scopeInput]command.Scope
}

func newScopeCache(rewinds command.Rewinds, prefix []byte) *scopeCache {
	return &scopeCache{rewinds: rewinds, prefix: prefix, scopes: map[scopeInput]command.Scope{}}
}

// computeScope returns a result that the caller must not modify.
func (c *scopeCache) computeScope(record *command.RequestRecord) command.Scope {
	input := scopeInput{status: record.Result.Status, encodedScope: string((&command.RequestRecord{Scope: record.Scope}).EncodeAnnotation())}
	input.coverage = string(c.rewinds.AppendCoverage(nil, record))
	scope, isCached := c.scopes[input]
	if !isCached {
		scope = c.rewinds.ComputeScope(record, c.prefix)
		c.scopes[input] = scope
	}
	return scope
}

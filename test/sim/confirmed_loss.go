package sim

import (
	"bytes"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
)

// confirmedLoss is what the operator has allowed one salvage to drop.
type confirmedLoss struct {
	shard base.ShardID
	recordloss.Loss
	// hasExecutedUndo is set if the keys show that an undo succeeded, although the loss allowed skipping it.
	hasExecutedUndo bool
}

// containsRequestID reports whether the loss has the record of id in any period.
func (l confirmedLoss) containsRequestID(id []byte) bool {
	const headerSize = 5 // The kind and the period.
	return slices.ContainsFunc(l.Loss, func(lost engine.KeyRange) bool {
		if lost.Start[0] != 'r' {
			return false
		}
		if len(lost.Start) < headerSize || !bytes.HasPrefix(lost.End, lost.Start[:headerSize]) {
			return true // The operator has confirmed "any request ID".
		}
		return bytes.Compare(lost.Start[headerSize:], id) <= 0 && bytes.Compare(id, lost.End[headerSize:]) < 0
	})
}

// isInConfirmedLoss reports whether a salvage may have changed the result of repeating an acknowledged write: the loss
// has its request ID, one of its keys, or its removal by a consistent promotion. affected may be nil.
func (c *Cluster) isInConfirmedLoss(operation *Operation, affected *twinkvv1.AffectedShard) bool {
	return slices.ContainsFunc(c.confirmedLosses, func(loss confirmedLoss) bool {
		if loss.shard != operation.Shard {
			return false
		}
		isKeyLost := func(write command.Write) bool { return loss.ContainsKey(write.Key) }
		return loss.containsRequestID(operation.Command.RequestID) || slices.ContainsFunc(operation.Command.Writes, isKeyLost) ||
			loss.SkipsUndo() && ContainsVersion(operation.Response, affected.GetRemovedVersions())
	})
}

// isRequestIDLost reports whether some salvage of shard has lost a range with id.
func (c *Cluster) isRequestIDLost(shard base.ShardID, id []byte) bool {
	return slices.ContainsFunc(slices.Concat(c.earlierLosses, c.confirmedLosses), func(loss confirmedLoss) bool {
		return loss.shard == shard && loss.containsRequestID(id)
	})
}

// makeRequestID returns the ID of the next operation. A shard refuses even a new ID in a range that a salvage has lost,
// so such an ID gets a prefix that sorts after every number.
func (c *Cluster) makeRequestID(shard base.ShardID) []byte {
	id := fmt.Append(nil, len(c.Operations))
	if c.isRequestIDLost(shard, id) {
		return append([]byte("salvaged-"), id...)
	}
	return id
}

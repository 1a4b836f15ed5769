package engine

import (
	"github.com/puvela/twinkv/internal/core/base"
)

// referenceSize is the memory of a reference.
const referenceSize = 16

// shardReferences are the live bodies of one shard in one group, in key order.
type shardReferences struct {
	shard  base.ShardID
	bodies []reference
}

// copyLogSegments copies one group after the other, because log segments are read in the order of the keys and so must fit in
// the page cache. The groups still share a scan, whose cost would otherwise grow with the index for each byte of the log.
func (c *cleaning) copyLogSegments() error {
	groups, err := c.collectReferences()
	if err == nil {
		err = c.createWriters()
	}
	for ; err == nil && len(groups) > 0; groups[0], groups = nil, groups[1:] {
		err = c.copyGroup(groups[0])
	}
	return err
}

// collectReferences returns a list for each output. It drops outputs from the end, except the first, while the lists need more
// memory than a segment of the write buffer. A later job takes those.
func (c *cleaning) collectReferences() ([][]shardReferences, error) {
	groups, totalCount := make([][]shardReferences, len(c.outputs)), 0
	collectBody := func(key []byte, body reference) {
		group, shard := &groups[c.outputs.findExtent(body.address)], getShard(key)
		if len(*group) == 0 || (*group)[len(*group)-1].shard != shard {
			*group = append(*group, shardReferences{shard: shard})
		}
		last := &(*group)[len(*group)-1]
		last.bodies, totalCount = append(last.bodies, body), totalCount+1
	}
	err := c.scanLiveBodies(collectBody, func(base.ShardID) error {
		for index := len(groups) - 1; index > 0 && totalCount*referenceSize > c.database.options.BufferSize; index-- {
			for _, dropped := range groups[index] {
				totalCount -= len(dropped.bodies)
			}
			groups[index] = nil
			groups, c.outputs = groups[:index], c.outputs[:index]
		}
		return nil
	})
	return groups, err
}

func (c *cleaning) copyGroup(group []shardReferences) error {
	for _, references := range group {
		for _, body := range references.bodies {
			c.addBody(body)
		}
		if err := c.copyBodies(references.shard); err != nil {
			return err
		}
	}
	return nil
}

package controlpb

import (
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/protocol/placement"
)

// EncodeMoves returns the change that gives each shard of moves its new layout.
func EncodeMoves(moves []placement.Move) *LayoutChanges {
	changes, layouts := &LayoutChanges{}, make([]topology.Layout, len(moves))
	for index, move := range moves {
		changes.Shards, layouts[index] = append(changes.Shards, uint32(move.Shard)), move.Layout
	}
	changes.Layouts = PackLayouts(layouts)
	return changes
}

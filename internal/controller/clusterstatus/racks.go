package clusterstatus

import (
	"fmt"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// rackIsolation reports the shards whose two replicas in a site share a rack. A repair places them so if no other rack has a node.
type rackIsolation struct {
	// reasons describe the topology with generation and version.
	generation base.Generation
	version    uint64
	reasons    []string
}

func (r *rackIsolation) listFaults(current *topology.Topology) []string {
	if r.generation == current.Generation && r.version == current.Version {
		return r.reasons
	}
	*r = rackIsolation{generation: current.Generation, version: current.Version}
	var shardCounts [base.SiteCount]uint32
	for _, layout := range current.Layouts {
		for slot := 0; slot < topology.SlotCount; slot += 2 {
			if first, second := current.FindNode(layout[slot]), current.FindNode(layout[slot+1]); first != nil && second != nil && first.Rack == second.Rack {
				shardCounts[first.Site]++
			}
		}
	}
	for site, shardCount := range shardCounts {
		if shardCount > 0 {
			r.reasons = append(r.reasons, fmt.Sprintf("%s with both replicas of %s in one rack: that site needs a node in another rack",
				controlpb.FormatCount(shardCount, "shard"), current.SiteNames[site]))
		}
	}
	return r.reasons
}

package consensus

import (
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/datadir"
)

// DecodeLogOwner returns what one batch of a controller's write-ahead log shows of its owner.
func DecodeLogOwner(payload []byte) datadir.LogOwner {
	var batch controlpb.LogBatch
	if proto.Unmarshal(payload, &batch) != nil {
		return datadir.LogOwner{}
	}
	return getLogOwner(batch.Checkpoint)
}

// getLogOwner accepts a nil checkpoint.
func getLogOwner(checkpoint *controlpb.Checkpoint) datadir.LogOwner {
	return datadir.LogOwner{
		NodeID:    base.NodeID(checkpoint.GetNode()),
		ClusterID: base.ClusterID(checkpoint.GetImage().GetState().GetClusterId()),
	}
}

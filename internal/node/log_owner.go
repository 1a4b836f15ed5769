package node

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/raftlog"
)

// DecodeLogOwner returns what one batch of a storage node's write-ahead log shows of its owner.
func DecodeLogOwner(payload []byte) datadir.LogOwner {
	contents := raftlog.NewContents()
	if contents.ReplayBatch(0, payload) != nil {
		return datadir.LogOwner{}
	}
	return findLogOwner(contents)
}

func findLogOwner(contents *raftlog.Contents) datadir.LogOwner {
	if contents.Records[raftlog.IdentityKey] == nil {
		return datadir.LogOwner{}
	}
	identity, _ := raftlog.DecodeIdentity(contents.Records) // recoverIdentity reports a malformed record.
	return datadir.LogOwner{NodeID: identity.Store.GetNode(), ClusterID: identity.ClusterID}
}

// makeOwnedReplay returns a replay function that fails at the first identity record of another node than selfID.
// That ends wal.Open before it changes a file.
func makeOwnedReplay(contents *raftlog.Contents, selfID base.NodeID) func(base.LogSequence, []byte) error {
	var owner datadir.LogOwner
	return func(sequence base.LogSequence, payload []byte) error {
		if err := contents.ReplayBatch(sequence, payload); err != nil || owner.NodeID != 0 {
			return err
		}
		owner = findLogOwner(contents)
		return owner.CheckNodeID(selfID)
	}
}

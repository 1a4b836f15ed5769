package shardforcing

import (
	"slices"
	"unicode/utf8"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/transaction"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/intents"
	"github.com/puvela/twinkv/internal/storage/kv"
)

// maxOpenRequestSize bounds the request IDs in the survey of one node, and so in the plan. The shards that exceed it list none.
const maxOpenRequestSize = 64 << 10

// unsettledReplica is an intact replica whose log may end within a multi-tag transaction.
type unsettledReplica struct {
	epochs    *failoverpb.ReplicaEpochs
	unapplied []raft.Entry
}

// addOpenRequests reads the disk, and sets the OpenRequestIds of replicas.
func addOpenRequests(store *kv.Store, replicas []unsettledReplica) {
	remainingSize := maxOpenRequestSize
	for _, replica := range replicas {
		requestIDs, err := listOpenRequests(store, base.ShardID(replica.epochs.Shard), replica.unapplied)
		size, isText := 0, true
		for _, requestID := range requestIDs {
			size, isText = size+len(requestID), isText && utf8.ValidString(requestID)
		}
		if err == nil && isText && size <= remainingSize {
			replica.epochs.OpenRequestIds, replica.epochs.OpenRequestsListed, remainingSize = requestIDs, true, remainingSize-size
		}
	}
}

// listOpenRequests returns the request ID of each attempt with the home shard that is prepared, or that unapplied may prepare.
func listOpenRequests(store *kv.Store, shard base.ShardID, unapplied []raft.Entry) (requestIDs []string, _ error) {
	image, err := store.OpenView(shard)
	if err != nil {
		return nil, err
	}
	defer image.Close()
	table, err := image.LoadTransactions()
	if err != nil {
		return nil, err
	}
	prepared, err := listPreparedIntents(unapplied)
	for _, intent := range append(prepared, table.ListIntents()...) {
		if intent.Attempt.Home == shard && len(intent.RequestID) > 0 {
			requestIDs = append(requestIDs, string(intent.RequestID))
		}
	}
	slices.Sort(requestIDs)
	return slices.Compact(requestIDs), err
}

// listPreparedIntents returns an intent for each prepare in entries, whatever its outcome.
func listPreparedIntents(entries []raft.Entry) (prepared []*transaction.Intent, _ error) {
	for _, entry := range entries {
		if !intents.HasSteps(entry) {
			continue
		}
		var decoded command.Command
		if err := command.DecodeCommand(entry.Data, &decoded); err != nil {
			return nil, err
		}
		steps, err := transaction.DecodeSteps(decoded.Steps, nil)
		for index := 0; index < len(steps) && err == nil; index++ {
			if step := &steps[index]; step.Kind == transaction.StepPrepare {
				var intent *transaction.Intent
				intent, err = transaction.NewIntent(step.Attempt, &step.Prepare)
				prepared = append(prepared, intent)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return prepared, nil
}

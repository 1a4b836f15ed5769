package shardrecovery

import (
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/recovery/lineage"
)

// readServedNumbers returns, for each shard, a lower bound of the recovery number in which it last served. The voters of a
// log with a lower number were replaced, so no majority of them has the later writes.
func readServedNumbers(c *failover.Coordinator, view *failover.ClusterView, options RecoverOptions) ([]uint32, error) {
	numbers := slices.Repeat([]uint32{lineage.ComputeFirstRecoveryNumber(view.Generation)}, view.ShardCount)
	if len(view.ListPromoted()) > 0 {
		proposal, err := c.ReadProposal(view)
		if err != nil {
			return nil, err
		}
		plan, planError := proposal.UnpackPlan()
		choices, err := failoverpb.DecodeChoices(plan.GetChoices(), view.ShardCount)
		if err := errors.Join(planError, err); err != nil {
			return nil, err
		}
		for shard, choice := range choices {
			if choice == nil { // The promotion has left it unavailable.
				numbers[shard] = lineage.ComputeFirstRecoveryNumber(view.Generation - 1)
			}
		}
	}
	response, err := options.PlaceShards(&twinkvv1.PlaceShardsRequest{ListServedEpochs: true})
	if err != nil {
		return nil, fmt.Errorf("read the earlier recoveries from the controllers: %w", err)
	}
	for shard := range min(len(numbers), len(response.RecoveryEpochs)) {
		numbers[shard] = max(numbers[shard], response.RecoveryEpochs[shard])
	}
	return numbers, nil
}

// findRolledBackStores reports for each of stores whether it is known to lack a batch that its node had made durable.
// Witnesses of an earlier generation do not apply, because a promotion adopts each disk as it is.
func findRolledBackStores(view *failover.ClusterView, stores []StoppedStore) []bool {
	rolledBack := make([]bool, len(stores))
	for index, store := range stores {
		rolledBack[index] = store.IsRolledBack
		checkWitness := func(witness base.Witness, generation base.Generation) {
			if witness.Store == store.ID && generation >= store.Generation && store.History.Contradicts(witness, store.LastSequence) {
				rolledBack[index] = true
			}
		}
		for _, state := range failover.ListStates(view.ListIntact(0, 1)) {
			for _, witness := range state.Witnesses {
				checkWitness(controlpb.DecodeWitness(witness), view.Generation)
			}
		}
		for _, peer := range stores {
			if peer.ClusterID == store.ClusterID {
				checkWitness(peer.Witnesses[store.ID.GetNode()], peer.Generation)
			}
		}
	}
	return rolledBack
}

// isExtendableAfterStart reports whether a log-only voter has later entries than the first of the ranked logs, whose
// store the controllers would still admit.
func isExtendableAfterStart(view *failover.ClusterView, ranked []lineage.ReplicaLog) bool {
	return len(lineage.ListLongerLogs(ranked)) > 0 && !lineage.PrecedesGeneration(ranked[0].GetLastID().Term, view.Generation) &&
		slices.ContainsFunc(view.ListNodes(), func(node topology.Node) bool { return node.GetStore() == ranked[0].ID.GetStore() })
}

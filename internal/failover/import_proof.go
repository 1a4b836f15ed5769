package failover

import (
	"errors"
	"fmt"
	"slices"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
)

// readServedNumbers returns, for each shard, a lower bound of the recovery number in which it last served. The voters of a
// log with a lower number were replaced, so no majority of them has the later writes.
func (c *Coordinator) readServedNumbers(view *clusterView, options RecoverOptions) ([]uint32, error) {
	numbers := slices.Repeat([]uint32{computeFirstRecoveryNumber(view.Generation)}, view.shardCount)
	if len(view.listPromoted()) > 0 {
		proposal, err := c.readProposal(view)
		if err != nil {
			return nil, err
		}
		plan, planError := proposal.UnpackPlan()
		choices, err := DecodeChoices(plan.GetChoices(), view.shardCount)
		if err := errors.Join(planError, err); err != nil {
			return nil, err
		}
		for shard, choice := range choices {
			if choice == nil { // The promotion has left it unavailable.
				numbers[shard] = computeFirstRecoveryNumber(view.Generation - 1)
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
func (v *clusterView) findRolledBackStores(stores []StoppedStore) []bool {
	rolledBack := make([]bool, len(stores))
	for index, store := range stores {
		rolledBack[index] = store.IsRolledBack
		checkWitness := func(witness base.Witness, generation base.Generation) {
			if witness.Store == store.ID && generation >= store.Generation && store.History.Contradicts(witness, store.LastSequence) {
				rolledBack[index] = true
			}
		}
		for _, state := range listStates(v.listIntact(0, 1)) {
			for _, witness := range state.Witnesses {
				checkWitness(controlpb.DecodeWitness(witness), v.Generation)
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
func (v *clusterView) isExtendableAfterStart(ranked []ReplicaLog) bool {
	return len(listLongerLogs(ranked)) > 0 && !PrecedesGeneration(ranked[0].GetLastID().Term, v.Generation) &&
		slices.ContainsFunc(v.listNodes(), func(node topology.Node) bool { return node.GetStore() == ranked[0].ID.GetStore() })
}

// hasEveryCommittedEntry reports whether the first of the ranked logs is proven to have every entry that has committed. It
// must be at least as good as the undamaged logs of a majority of its voters.
func hasEveryCommittedEntry(ranked []ReplicaLog, servedNumber uint32, isDamaged func(ReplicaLog) bool) bool {
	best, witnesses := &ranked[0], slices.DeleteFunc(slices.Clone(ranked), isDamaged)
	for _, longer := range listLongerLogs(ranked) {
		if longer.Committed.Index > best.Committed.Index && !best.HoldsEntry(longer.Committed.EntryID) {
			return false
		}
		witnesses = slices.DeleteFunc(witnesses, func(log ReplicaLog) bool { return log.ID == longer.ID })
	}
	_, hasMajority := findAbsentVoters(best.computeLatest().Config, witnesses)
	return hasMajority && best.GetRecoveryNumber() >= servedNumber
}

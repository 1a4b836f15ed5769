package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// runBothSitesPayments stores a debit and a credit for each random payment until ctx ends, and adds the acknowledged keys to
// returnedKeys. It repeats each step with its request ID, so a replay must wait for both sites too.
func (f *fixture) runBothSitesPayments(ctx context.Context, random *rand.Rand, isAtomic bool, returnedKeys *sync.Map) {
	for store := f.store.WithBothSites(); ctx.Err() == nil; {
		order, id := random.Perm(len(f.accounts)), fmt.Sprint(random.Uint64())
		debit, credit := client.Write{Key: makeKey(f.accounts[order[0]], "debit/"+id)}, client.Write{Key: makeKey(f.accounts[order[1]], "credit/"+id)}
		steps := [][]client.Write{{debit}, {credit}}
		if isAtomic {
			steps = [][]client.Write{{debit, credit}}
		}
		for len(steps) > 0 && ctx.Err() == nil {
			attemptContext, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
			_, err := store.Commit(attemptContext, &client.Transaction{RequestID: steps[0][0].Key, Writes: steps[0]})
			if cancel(); client.GetCode(err) == client.CodePartlyApplied { // The promotion has split it before any answer.
				break
			} else if err != nil {
				continue
			}
			for _, write := range steps[0] {
				returnedKeys.Store(string(write.Key), true)
			}
			steps = steps[1:]
		}
	}
}

// The promotions keep every surviving entry, so each shard continues from another time.
func TestPlainPromotionsKeepBothSitesPayments(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f, returnedKeys := startFixture(t), &sync.Map{}
			f.runRandomFaults(seed, func(ctx context.Context, random *rand.Rand, senderIndex uint64) {
				f.runBothSitesPayments(ctx, random, senderIndex%2 == 0, returnedKeys)
			}, "--consistent=false", "--confirm-data-loss", devcluster.ClusterName)
			absentKeys, returnedCount := f.listAbsentKeys(returnedKeys)
			require.Empty(t, absentKeys)
			require.Positive(t, returnedCount)
		})
	}
}

package backup

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPruningBreaksNoChainAtAnyStep(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var listings []Listing
		verifyErrors := map[*Summary]error{}
		for epoch := 1; epoch <= 12; epoch++ {
			snapshot := makeSnapshot(epoch)
			summary := &Summary{Snapshot: snapshot.String(), SnapshotTime: snapshot.GetTime().Add(time.Duration(random.IntN(5)) * time.Second)}
			if epoch > 1 && random.IntN(4) > 0 { // Any earlier backup can be the base, and the clock can step back.
				summary.BaseSnapshot = listings[random.IntN(len(listings))].Snapshot
			}
			states := []State{StateComplete, StateComplete, StateComplete, StatePartial, StateDamaged}
			listings = append(listings, Listing{State: states[random.IntN(len(states))], Summary: summary})
			if random.IntN(4) == 0 {
				verifyErrors[summary] = ErrDamaged
			}
		}
		verify := func(listing Listing) error { return verifyErrors[listing.Summary] }
		cutoff := makeSnapshot(random.IntN(16)).GetTime()
		expired, err := SelectExpired(t.Context(), listings, cutoff, verify)
		require.NoError(t, err)
		hasEarlierBackup := func() bool {
			return slices.ContainsFunc(listings, func(listing Listing) bool {
				return !listing.GetTime().After(cutoff) && listing.State == StateComplete && verify(listing) == nil
			})
		}
		coversCutoff := hasEarlierBackup()
		for _, removed := range expired {
			require.True(t, removed.GetTime().Before(cutoff), "seed=%d", seed)
			listings = slices.DeleteFunc(listings, func(listing Listing) bool { return listing.Summary == removed.Summary })
			require.False(t, slices.ContainsFunc(listings, func(listing Listing) bool { return listing.BaseSnapshot == removed.Snapshot }), "seed=%d", seed)
		}
		require.Equal(t, coversCutoff, hasEarlierBackup(), "seed=%d", seed)
	}
}

func TestPruningSparesRunningBackupsAndStopsAtUnreadableOnes(t *testing.T) {
	root := t.TempDir()
	for name, age := range map[string]time.Duration{"running": time.Hour, "killed": 2 * abandonmentTimeout} {
		path := filepath.Join(root, name, unfinishedName)
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
	}
	listings, err := List(t.Context(), []string{root}, 1)
	require.NoError(t, err)
	expired, err := SelectExpired(t.Context(), listings, time.Now(), nil)
	require.NoError(t, err)
	require.Equal(t, []Listing{{Path: filepath.Join(root, "killed"), State: StateUnfinished}}, expired)
	_, err = SelectExpired(t.Context(), append(listings, Listing{State: StateUnreadable}), time.Now(), nil)
	require.ErrorContains(t, err, "nothing is deleted")
}

package backup

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/ops/filestore"
)

func TestRecordedRestoresShareNoVersion(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		const electionCount, lastIndex = 15_000, 1_000_000_000
		require.NoError(t, os.RemoveAll(filepath.Join(directory, restoreRecordName)))
		var ranges [][2]base.Version
		for range 3 {
			clockTerm := rapid.Int64Range(1, 20_000).Draw(t, "seconds") + rapid.Int64Range(0, 3).Draw(t, "shift")*termsPerRecoveryNumber
			minTerm, err := reserveTerm(filestore.WrapLocal(directory, nil), uint32(clockTerm), 1)
			require.NoError(t, err)
			term := base.MakeRecoveryTerm(rapid.Uint32Range(0, 4).Draw(t, "recoveryEpoch")) + base.Term(minTerm)
			first, last := base.ComputeVersion(term, 1), base.ComputeVersion(term+electionCount, lastIndex)
			for _, earlier := range ranges {
				require.Greater(t, max(first, earlier[0]), min(last, earlier[1]))
			}
			ranges = append(ranges, [2]base.Version{first, last})
		}
	})
}

func TestConcurrentRestoresReserveDistinctTerms(t *testing.T) {
	directory, terms := t.TempDir(), make([]uint32, 80)
	var restores sync.WaitGroup
	for index := range terms {
		restores.Go(func() {
			var err error
			terms[index], err = reserveTerm(filestore.WrapLocal(directory, nil), 1, 1)
			assert.NoError(t, err)
		})
	}
	restores.Wait()
	slices.Sort(terms)
	for index, term := range terms {
		require.EqualValues(t, 1+index*reservedTermCount, term)
	}
}

func TestMalformedRestoreRecordIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, restoreRecordName), []byte("12\nx"), 0o600))
	_, err := reserveTerm(filestore.WrapLocal(directory, nil), 1, 1)
	require.ErrorContains(t, err, `term="x" is not a 32-bit number`)
}

// planRestoreTerm returns the term of target after a restore of a backup of cluster 1 whose record has content.
func planRestoreTerm(t *testing.T, content string, target base.ClusterID) base.Term {
	full := &Backup{path: t.TempDir(), manifest: &manifest{Summary: Summary{ClusterID: formatClusterID(1), Generation: 1}}}
	require.NoError(t, os.WriteFile(filepath.Join(full.path, restoreRecordName), []byte(content), 0o600))
	var err error
	full.directory, err = filestore.OpenForReading(t.Context(), full.path)
	require.NoError(t, err)
	r := restorer{replaced: base.Snapshot{Cluster: target}}
	require.NoError(t, r.planVersions(t.Context(), &chain{backups: []*Backup{full}}))
	return base.Term(r.minTerm)
}

func TestRestorePassesPromotionsOfRecordedRestoreWithoutTarget(t *testing.T) {
	promotedTerm := base.MakeRecoveryTerm(laterPromotionCount*base.RecoveriesPerGeneration) + 80_000_000
	for _, content := range []string{"\n80000000", "\n80000000:" + formatClusterID(1)} {
		require.Greater(t, base.ComputeVersion(planRestoreTerm(t, content, 2), 1), base.ComputeVersion(promotedTerm, 1<<39))
	}
}

func TestCopiesOfRecordWithoutTargetGetDifferentTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		earlier := planRestoreTerm(t, "\n80000000", 5)
		require.NotEqual(t, earlier, planRestoreTerm(t, "\n80000000", 3))
		time.Sleep(time.Hour)
		require.Equal(t, earlier+3600, planRestoreTerm(t, "\n80000000", 5))
	})
}

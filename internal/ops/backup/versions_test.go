package backup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

func drawClusterID(t *rapid.T) base.ClusterID {
	return base.ClusterID(rapid.Uint64().Draw(t, "clusterID"))
}

// Terms grow by one a second, so the order of restores that are 100 s apart leaves room for exactly 100 terms.
func TestSimultaneousRestoresStartAtDifferentTerms(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		firstTarget := drawClusterID(t)>>1 | 1
		now := time.Unix(rapid.Int64Range(0, int64(termsPerGeneration)-200).Draw(t, "unixSeconds"), 0)
		var terms, laterTerms []uint32
		for index := range base.ClusterID(100) {
			terms = append(terms, computeMinTerm(1, firstTarget+2*index, now))
			laterTerms = append(laterTerms, computeMinTerm(1, firstTarget+2*index, now.Add(100*time.Second)))
		}
		require.Greater(t, slices.Min(laterTerms), slices.Max(terms))
		slices.Sort(terms)
		require.Len(t, slices.Compact(terms), 100)
	})
}

func TestLimitSimultaneousRestoresShareVersions(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	knownissue.ExpectFailure(t, func(t assert.TestingT) {
		assert.NotEqual(t, computeMinTerm(1, 1, now), computeMinTerm(1, 1+2*targetOffsetCount, now))
	})
}

func TestRestoredVersionsExceedThoseOfTheLostCluster(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Each cluster is restored from a backup of the one before it.
		var term uint32 = 1
		for range rapid.IntRange(1, 20).Draw(t, "restoreCount") {
			generation := rapid.Uint32Range(1, 4).Draw(t, "generation")
			computeVersion := func(recoveryNumber, electionCount uint32, index base.LogIndex) base.Version {
				return base.ComputeVersion(base.MakeRecoveryTerm(recoveryNumber)+base.Term(term+electionCount), index)
			}
			m := &manifest{Summary: Summary{Generation: generation}}
			if term > 1 || rapid.Bool().Draw(t, "hasVersions") {
				m.Shards = []shardEntry{{Version: uint64(computeVersion((generation-1)*base.RecoveriesPerGeneration, 0, 1))}}
			}
			lost := computeVersion((generation+laterPromotionCount)*base.RecoveriesPerGeneration-1, 100_000, 1<<39)
			floorTerm, err := computeFloorTerm(m, 0)
			require.NoError(t, err)
			term = computeMinTerm(floorTerm, drawClusterID(t), time.Unix(rapid.Int64Range(0, 1<<33).Draw(t, "now"), 0))
			require.Greater(t, computeVersion(0, 0, 1), lost)
			require.Less(t, lost, base.Version(1<<53))
		}
	})
}

func TestLaterRestoreOfOneBackupHasHigherVersions(t *testing.T) {
	m, now := &manifest{Summary: Summary{Generation: 1}}, time.Unix(1_800_000_000, 0)
	floorTerm, _ := computeFloorTerm(m, 0)
	earlier := computeMinTerm(floorTerm, 2*targetOffsetCount-1, now)
	require.Equal(t, earlier+3600, computeMinTerm(floorTerm, 2*targetOffsetCount-1, now.Add(time.Hour)))
	require.Greater(t, computeMinTerm(floorTerm, 0, now.Add(100*time.Second)), earlier)

	promotedVersion := base.ComputeVersion(base.MakeRecoveryTerm(9*base.RecoveriesPerGeneration)+base.Term(earlier), 1)
	informed, _ := computeFloorTerm(m, promotedVersion)
	require.Greater(t, base.ComputeVersion(base.Term(informed), 1), promotedVersion+base.VersionsPerGeneration)

	m.Shards = []shardEntry{{Version: 1 << 63}}
	_, err := computeFloorTerm(m, 0)
	require.ErrorContains(t, err, "no range of unused versions")
}

// Each forced recovery shifts a range by 12.7 days of restore time, so restores at a shorter interval cannot overlap.
func TestRestoresOfOneBackupWithinTwelveDaysShareNoVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxElectionCount, maxIndex = 3000, 500_000_000
		computeRange := func(unixSeconds int64) (first, last base.Version) {
			minTerm := computeMinTerm(1, drawClusterID(t), time.Unix(unixSeconds, 0))
			term := base.MakeRecoveryTerm(rapid.Uint32Range(0, 100).Draw(t, "recoveryEpoch")) + base.Term(minTerm)
			return base.ComputeVersion(term, 1), base.ComputeVersion(term+maxElectionCount, maxIndex)
		}
		unixSeconds := rapid.Int64Range(0, 1<<33).Draw(t, "unixSeconds")
		earlierFirst, earlierLast := computeRange(unixSeconds)
		laterFirst, laterLast := computeRange(unixSeconds + rapid.Int64Range(3600, 12*24*3600).Draw(t, "intervalSeconds"))
		require.Greater(t, max(earlierFirst, laterFirst), min(earlierLast, laterLast))
	})
}

func TestTargetShardsIncludeTheShardOfEveryKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sourceCount, targetCount := rapid.IntRange(1, 100).Draw(t, "sourceCount"), rapid.IntRange(1, 100).Draw(t, "targetCount")
		key := fmt.Append(nil, rapid.Int().Draw(t, "key"))
		targets := listTargetShards(int(topology.ComputeShard(key, sourceCount)), sourceCount, targetCount)
		require.True(t, slices.Contains(targets, int(topology.ComputeShard(key, targetCount))))
		if sourceCount%targetCount == 0 {
			require.Len(t, targets, 1)
		}
	})
}

func TestRestoreRefusesExcessiveCopiesOfRequestIDs(t *testing.T) {
	m := &manifest{Summary: Summary{ShardCount: 20_000, Totals: Totals{RequestCount: 50_000_000}}}
	require.NoError(t, checkRequestCopies(&m.Summary, 30_000))
	require.ErrorIs(t, checkRequestCopies(&m.Summary, 20_001), ErrTooManyRequestCopies)
}

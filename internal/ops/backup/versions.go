package backup

import (
	"fmt"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

// laterPromotionCount is the number of promotions between a backup and the loss of its cluster after which
// all restored versions are still higher than those of the lost cluster.
const laterPromotionCount = 3

// computeMinTerm returns the Raft term at which a cluster that is restored from m at now continues.
//
// The source cluster kept issuing versions after the backup, and nothing records how many. But they stay within
// base.VersionsPerGeneration for each generation, so skipping whole generations passes them.
//
// A cluster may have been restored from another copy of the backup, unknown to reserveTerm. The term therefore also
// grows with the time of the restore, by one million versions per second, which is more than a shard issues.
// That offset wraps around after one generation's versions (203 days), so that versions stay below 2^53.
//
// knownVersion replaces the versions of m if it is higher, so one version of the last cluster orders the two.
func computeMinTerm(m *manifest, knownVersion base.Version, now time.Time) (uint32, error) {
	// A manifest of format version 1 has no versions, and its cluster has never skipped a term.
	highest := max(knownVersion, base.Version(max(m.Generation, 1)-1)*base.VersionsPerGeneration)
	for _, entry := range m.Shards {
		highest = max(highest, base.Version(entry.Version))
	}
	const termsPerGeneration = uint64(base.VersionsPerGeneration/base.VersionsPerTerm) + 1
	term := uint64(highest/base.VersionsPerTerm) + (laterPromotionCount+1)*termsPerGeneration
	term += uint64(now.Unix()) % termsPerGeneration
	if term > adminpb.MaxRestoreTerm {
		return 0, fmt.Errorf("the highest known version=%d leaves no range of unused versions", highest)
	}
	return uint32(term), nil
}

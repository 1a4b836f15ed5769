package kv

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/protocol/raft"
)

// minRecoverySkip is below the distance from a dropped version to every version after its recovery.
const minRecoverySkip = base.VersionsPerGeneration / base.RecoveriesPerGeneration / 2

// listRecoveries returns the recorded recoveries of the applied log, the oldest first.
func (r *shardRecord) listRecoveries() []raft.Recovery {
	if r.Applied.Config == nil {
		return nil
	}
	return r.Applied.Config.Recoveries
}

// countPromotionsBefore returns the number of promotions that preceded the entry with version.
//
// A promotion below version.V4 has no record. Replicas of earlier versions then use the quotient by
// base.VersionsPerGeneration, which is too high after a restore, and all replicas must agree.
func (r *shardRecord) countPromotionsBefore(version base.Version) uint32 {
	count := uint32(version / base.VersionsPerGeneration)
	for _, recovery := range r.listRecoveries() {
		if version < base.ComputeVersion(recovery.Term, 0) {
			return min(count, countPromotions(recovery.GetLastID().Term))
		}
		count = countPromotions(recovery.Term)
	}
	return count
}

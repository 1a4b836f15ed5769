package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

const (
	// laterPromotionCount is the number of promotions between a backup and the loss of its cluster after which
	// all restored versions are still higher than those of the lost cluster.
	laterPromotionCount = 3
	termsPerGeneration  = uint64(base.VersionsPerGeneration/base.VersionsPerTerm) + 1
	// skippedTermCount passes the versions that a cluster issues through laterPromotionCount promotions.
	skippedTermCount = (laterPromotionCount + 1) * termsPerGeneration
	// laterRestoreTermCount lets a chain of 16 restores into new clusters follow any restore in place.
	laterRestoreTermCount = 16 * (skippedTermCount + termsPerGeneration)
	// targetOffsetCount is the number of terms over which the targets of simultaneous restores are spread. Restores that
	// are fewer seconds apart have no order.
	targetOffsetCount = 100
)

// ErrNotInSync refuses to raise the versions of a cluster that holds keys, while a promotion could lower them again.
var ErrNotInSync = errors.New("the backup of another cluster raises the versions of all keys, which needs both sites")

// planVersions prepares raiseVersions. The newest backup of whole bounds the versions, even if an earlier
// snapshot is restored.
func (r *restorer) planVersions(ctx context.Context, whole *chain) error {
	newest := whole.getNewest().manifest
	isInPlace := newest.ClusterID == formatClusterID(r.replaced.Cluster)
	if isInPlace && newest.Generation <= uint32(r.replaced.Generation) {
		if isBehind, err := r.isTargetBehind(ctx, newest); err != nil || !isBehind {
			return err // The source cluster itself continues above all its versions.
		}
	}
	var recordedVersion base.Version
	var err error
	if !r.IsUnrecorded {
		if recordedVersion, err = readSourceVersion(whole.backups[0].directory, newest.ClusterID); err != nil {
			return fmt.Errorf("%w: %w", ErrUnrecordedRestore, err)
		}
	}
	if r.floorTerm, err = computeFloorTerm(newest, max(r.KnownVersion, recordedVersion)); err != nil {
		return err
	}
	if isInPlace && r.KnownVersion != 0 && uint64(r.floorTerm)+laterRestoreTermCount > adminpb.MaxRestoreTerm {
		return fmt.Errorf("a raise above known version=%d would leave too few versions to restore this cluster's later backups; "+
			"omit --known-version, which a restore into the backup's own cluster needs only if another cluster has continued it", r.KnownVersion)
	}
	if !r.AllowAsync && r.comparesTarget() {
		if err := r.checkEmpty(ctx, nil); errors.Is(err, ErrNotEmpty) {
			r.raisesInSteps = true
		} else if err != nil {
			return err
		}
	}
	if r.minTerm = computeMinTerm(r.floorTerm, r.replaced.Cluster, time.Now()); r.IsUnrecorded {
		return nil
	}
	if r.minTerm, err = reserveTerm(whole.backups[0].directory, r.minTerm, r.replaced.Cluster); err != nil {
		return fmt.Errorf("%w: %w", ErrUnrecordedRestore, err)
	}
	return nil
}

// isTargetBehind reports whether a shard of the target may issue lower versions than the cluster of m, which has the
// target's cluster ID, or than that of r.KnownVersion. A cluster that starts from copies of all its disks keeps that ID.
func (r *restorer) isTargetBehind(ctx context.Context, m *manifest) (bool, error) {
	if len(m.Shards) != len(r.plans) {
		return true, nil
	}
	var floorVersion base.Version
	if r.KnownVersion != 0 || r.hasLostSnapshot(ctx, m.getSnapshot()) {
		floorTerm, err := computeFloorTerm(m, r.KnownVersion)
		if err != nil {
			return false, err
		}
		floorVersion = base.ComputeVersion(base.Term(floorTerm), 0) // Only an earlier restore has passed it.
	}
	var isBehind atomic.Bool
	err := r.runTargetShards(ctx, "compared the versions of", func(ctx context.Context, shard int) (Totals, error) {
		response, err := r.nodes.raiseTerm(ctx, shard, &adminpb.RaiseTermRequest{})
		if err == nil && response.Version <= max(m.Shards[shard].Version, uint64(floorVersion)) {
			isBehind.Store(true)
		}
		return Totals{}, err
	})
	return isBehind.Load(), err
}

// hasLostSnapshot reports whether snapshot is of the target's generation, and is known to be no past state of the target.
func (r *restorer) hasLostSnapshot(ctx context.Context, snapshot base.Snapshot) bool {
	return snapshot.Generation == r.replaced.Generation && (snapshot.Epoch >= r.replaced.Epoch ||
		r.nodes.fetchEvidence(ctx, snapshot.String()) == adminpb.SnapshotEvidence_SNAPSHOT_EVIDENCE_SKIPPED)
}

// raiseVersions includes the shards that get no key: the lost cluster may have written to them after the backup.
func (r *restorer) raiseVersions(ctx context.Context) error {
	if r.minTerm == 0 {
		return nil
	}
	return r.runTargetShards(ctx, "raised the versions of", func(ctx context.Context, shard int) (Totals, error) {
		return Totals{}, r.raiseTerm(ctx, shard)
	})
}

// raiseTerm makes each step smaller than the skip of a promotion, and starts it once the previous one is in both sites.
func (r *restorer) raiseTerm(ctx context.Context, shard int) error {
	request := &adminpb.RaiseTermRequest{MinTerm: r.minTerm}
	if r.raisesInSteps {
		request.MinTerm = 0
	}
	for {
		switch response, err := r.nodes.raiseTerm(ctx, shard, request); {
		case err != nil || request.MinTerm == r.minTerm:
			return err
		case response.MaxSafeTerm > response.Term:
			request.MinTerm = min(response.MaxSafeTerm, r.minTerm)
		case response.Term >= r.floorTerm:
			return nil
		default:
			return ErrNotInSync
		}
	}
}

// raiseTerm sets request.Target.
func (f *nodeCaller) raiseTerm(ctx context.Context, shard int, request *adminpb.RaiseTermRequest) (response *adminpb.RaiseTermResponse, err error) {
	err = f.callLeader(ctx, shard, func(attempt *nodeAttempt) (err error) {
		request.Target = attempt.target
		response, err = attempt.client.RaiseTerm(attempt.ctx, request)
		return err
	})
	f.observeStateID(response.GetStateId())
	return response, err
}

// computeFloorTerm returns a Raft term whose versions exceed all that the cluster of m has issued.
//
// That cluster kept issuing versions after the backup, and nothing records how many. But they stay within
// base.VersionsPerGeneration for each generation, so skipping whole generations passes them.
//
// knownVersion replaces the versions of m if it is higher, so one version of the last cluster orders the two.
func computeFloorTerm(m *manifest, knownVersion base.Version) (uint32, error) {
	// A manifest of format version 1 has no versions, and its cluster has never skipped a term.
	highest := max(knownVersion, base.Version(max(m.Generation, 1)-1)*base.VersionsPerGeneration)
	for _, entry := range m.Shards {
		highest = max(highest, base.Version(entry.Version))
	}
	term := uint64(highest/base.VersionsPerTerm) + skippedTermCount
	if term+termsPerGeneration > adminpb.MaxRestoreTerm {
		return 0, fmt.Errorf("the highest known version=%d leaves no range of unused versions", highest)
	}
	return uint32(term), nil
}

// computeMinTerm returns the Raft term at which target continues if it is restored at now.
//
// A cluster may have been restored from another copy of the backup, unknown to reserveTerm. The term therefore
// grows with the time of the restore, by one million versions per second, which is more than a shard issues. The
// random ID of target separates restores at the same time. The offset wraps around after one generation's versions
// (203 days), so that versions stay below 2^53.
func computeMinTerm(floorTerm uint32, target base.ClusterID, now time.Time) uint32 {
	targetOffset := uint64(target>>1) % targetOffsetCount // Every cluster ID is odd.
	return floorTerm + uint32((uint64(now.Unix())+targetOffset)%termsPerGeneration)
}

func formatClusterID(id base.ClusterID) string { return fmt.Sprintf("%016x", id) }

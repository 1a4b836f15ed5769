package reconcile

import (
	"errors"
	"slices"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/shardrecovery"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// sourceStatus tells whether a quarantined store can be the source of a recovery.
type sourceStatus uint8

const (
	// sourceUnknown means that the node may have had a later store in the same generation.
	sourceUnknown sourceStatus = iota
	// sourceCurrent means that the store is the node's last one of its generation.
	sourceCurrent
	// sourceSuperseded means that the store was replaced within its generation.
	sourceSuperseded
	// sourceUnreadable means that the store is corrupt, or that its reads keep failing.
	sourceUnreadable
)

// maxFailedReadCount is the number of consecutive rounds in which an I/O error counts as transient.
const maxFailedReadCount = 5

// fencedStore is the latest of Resumer.Sources that has the fenced generation.
type fencedStore struct {
	// StoppedStore is zero if there is none, or its log is damaged. Its Logs omit the shards that were unreadable or had a layout.
	shardrecovery.StoppedStore
	status sourceStatus
	// readError has the I/O errors on which status depends. The next round then reads the sources again.
	readError error
}

// mayBeReplaced reports whether a store was found, and the node may have had a later one in the same generation.
func (f *fencedStore) mayBeReplaced() bool {
	return f.ID != 0 && (f.status == sourceSuperseded || f.status == sourceUnknown)
}

func isReadFailure(err error) bool {
	return errors.Is(err, disk.ErrReadFailed)
}

func (r *Resumer) isPersistentReadFailure(err error) bool {
	return isReadFailure(err) && r.failedReadCount >= maxFailedReadCount
}

// loadFencedStore sets r.fenced. It fails on an error that may be transient, because an earlier source may be outdated.
func (r *Resumer) loadFencedStore(cluster *topology.Topology) error {
	if r.fenced != nil {
		return nil
	}
	admissions, err := r.ListAdmissions()
	if err != nil {
		return err
	}
	fenced, hasUnknownSuccessor := &fencedStore{}, false
	for _, source := range slices.Backward(r.Sources) {
		stopped, err := ReadStoppedStore(source)
		isSameCluster := stopped.ClusterID == cluster.ClusterID
		if isSameCluster && stopped.Generation == cluster.Generation {
			continue // It holds no log of the fenced generation, so err is irrelevant.
		}
		isFenced := isSameCluster && stopped.Generation+1 == cluster.Generation
		isLogRead := stopped.LastSequence != 0 || stopped.IsDamaged || errors.Is(err, wal.ErrCorrupt)
		if r.isPersistentReadFailure(err) {
			fenced.readError = errors.Join(fenced.readError, err)
		} else if err != nil && (isFenced && !isCorruption(err) || !isLogRead || isReadFailure(err)) {
			return err
		}
		if !isFenced {
			hasUnknownSuccessor = true
			continue
		}
		fenced.status = classifySource(&stopped, err, admissions, hasUnknownSuccessor)
		if !stopped.IsDamaged {
			stopped.Logs = listUnplacedLogs(cluster, stopped.Logs)
			fenced.StoppedStore = stopped
		}
		break
	}
	r.fenced = fenced
	return nil
}

// classifySource returns the status of stopped, which ReadStoppedStore has returned with readError.
// hasUnknownSuccessor is set if a later source is not known to be from after the promotion.
func classifySource(stopped *shardrecovery.StoppedStore, readError error, admissions []datadir.Admission, hasUnknownSuccessor bool) sourceStatus {
	isSuccessor := func(other datadir.Admission) bool {
		return other.ClusterID == stopped.ClusterID && other.Generation == stopped.Generation && other.Store > stopped.ID
	}
	switch {
	case slices.ContainsFunc(admissions, isSuccessor):
		return sourceSuperseded
	case hasUnknownSuccessor:
		return sourceUnknown
	case readError != nil || stopped.IsDamaged:
		return sourceUnreadable
	default:
		return sourceCurrent
	}
}

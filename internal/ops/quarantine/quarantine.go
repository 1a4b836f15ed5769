package quarantine

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/offline"
	"github.com/puvela/twinkv/internal/storage/raftlog"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// purgedName is the name of a store during its deletion, so that nothing reads the rest of an interrupted one.
const purgedName = "purged"

// visitIdentity calls visit while no other process can open the store at path. If the log is damaged or absent, the
// identity is an earlier one, or zero.
func visitIdentity(path string, visit func(raftlog.Identity) error) error {
	logPath := filepath.Join(path, datadir.LogDirectory)
	if _, err := os.Stat(logPath); errors.Is(err, fs.ErrNotExist) {
		return visit(raftlog.Identity{})
	}
	directory, err := disk.OpenBufferedDirectory(logPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	contents := raftlog.NewContents()
	if log, err := wal.Open(directory, wal.Options{ReadOnly: true}, contents.ReplayBatch); err == nil {
		_ = log.Close() // It has no writes.
	} else if !errors.Is(err, wal.ErrCorrupt) {
		return err
	}
	identity, _ := raftlog.DecodeIdentity(contents.Records)
	return visit(identity)
}

// QuarantineStore quarantines the store of the stopped node owner, and returns its new path. While the store is locked,
// it calls waitUntilUnneeded, which must return a Cluster that has passed CheckRebuild.
func QuarantineStore(dataDirectory string, owner datadir.Owner, waitUntilUnneeded func() (Cluster, error)) (string, error) {
	path, quarantinePath := filepath.Join(dataDirectory, datadir.StoreDirectory), datadir.MakeQuarantinePath(dataDirectory, time.Now())
	if _, err := os.Stat(path); err != nil {
		return "", err
	}
	if err := owner.CheckStore(path); err != nil {
		return "", err
	}
	return quarantinePath, visitIdentity(path, func(identity raftlog.Identity) error {
		if err := (datadir.LogOwner{NodeID: identity.Store.GetNode()}).CheckNodeID(base.NodeID(owner.NodeID)); err != nil {
			return err
		}
		cluster, err := waitUntilUnneeded()
		if err != nil {
			return fmt.Errorf("the cluster may need %s: %w", path, err)
		}
		if identity.ClusterID != 0 && identity.ClusterID != cluster.ID {
			return fmt.Errorf("%s has cluster ID=%016x, expected %016x", path, identity.ClusterID, cluster.ID)
		}
		return datadir.MoveStore(path, quarantinePath)
	})
}

// PurgeStores deletes the quarantined stores in dataDirectory, and returns their paths. Unless isLossConfirmed is set, it
// keeps each store that may hold the only copy of an acknowledged write, and the error names it.
func PurgeStores(dataDirectory string, cluster Cluster, isLossConfirmed bool) (deletedPaths []string, err error) {
	purgedPath := filepath.Join(dataDirectory, purgedName)
	names, err := datadir.ListQuarantineNames(dataDirectory)
	if err != nil {
		return nil, err
	}
	if err := os.RemoveAll(purgedPath); err != nil {
		return nil, err
	}
	for _, name := range names {
		path := filepath.Join(dataDirectory, name)
		fingerprint, _ := offline.ReadFingerprint(path) // An unreadable store matches no export.
		storeErr := visitIdentity(path, func(identity raftlog.Identity) error {
			if !isLossConfirmed {
				switch err := cluster.checkPurge(identity, fingerprint); {
				case status.Code(err) == codes.PermissionDenied:
					return fmt.Errorf("the check of %s needs an operator's certificate: %w", path, err)
				case err != nil:
					return fmt.Errorf("%s may hold the only copy of an acknowledged write: %w\nTo delete it regardless, pass --confirm-data-loss CLUSTER_NAME", path, err)
				}
			}
			if err := datadir.MoveStore(path, purgedPath); err != nil {
				return err
			}
			return errors.Join(os.RemoveAll(purgedPath), disk.SyncPath(dataDirectory))
		})
		if err = errors.Join(err, storeErr); storeErr == nil {
			deletedPaths = append(deletedPaths, path)
		}
	}
	return deletedPaths, err
}

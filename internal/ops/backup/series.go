package backup

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/ops/filestore"
)

// seriesTimeLayout names the directories of a series, which thus sort by time.
const seriesTimeLayout = "20060102T150405.000Z"

// Series is a directory with one subdirectory for each chain. Each chain and each backup is named by its start.
type Series struct {
	Root string
	// FullInterval is the age of a chain from which the next backup starts a new one.
	FullInterval time.Duration
}

// PlanBackup returns the path of the next backup of source, and the backup that it continues. That is nil for a full backup, as
// after a promotion, and otherwise the caller closes it. Only the newest chain is read.
func (s Series) PlanBackup(ctx context.Context, source Cluster) (path string, previous *Backup, err error) {
	now := time.Now().UTC()
	name := now.Format(seriesTimeLayout)
	chainPath, err := s.findCurrentChain(ctx, now)
	if err == nil && chainPath != "" {
		previous, err = openSuccessorBase(ctx, chainPath, source)
	}
	if previous == nil {
		chainPath = filestore.JoinPath(s.Root, name)
	}
	return filestore.JoinPath(chainPath, name), previous, err
}

// findCurrentChain returns the newest chain that has started within s.FullInterval before now, or "".
func (s Series) findCurrentChain(ctx context.Context, now time.Time) (path string, _ error) {
	children, isBackup, err := ListChildren(ctx, s.Root)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if isBackup {
		return "", errors.New(s.Root + " is a backup, expected a directory for chains")
	}
	slices.Sort(children)
	for _, child := range children {
		startedAt, parseError := time.Parse(seriesTimeLayout, child[strings.LastIndexByte(child, '/')+1:])
		if parseError == nil && !startedAt.After(now) && now.Sub(startedAt) < s.FullInterval {
			path = child
		}
	}
	return path, err
}

// openSuccessorBase returns the newest backup of the chain, or nil unless the chain is intact and source can continue it.
func openSuccessorBase(ctx context.Context, chainPath string, source Cluster) (*Backup, error) {
	listings, err := List(ctx, []string{chainPath}, 1)
	listings = slices.DeleteFunc(listings, func(listing Listing) bool { return listing.State == StateUnfinished })
	if err != nil || len(listings) == 0 || slices.ContainsFunc(listings, func(listing Listing) bool { return !listing.State.isIntact() }) {
		return nil, err
	}
	newest := slices.MaxFunc(listings, func(a, b Listing) int { return cmp.Compare(a.getEpoch(), b.getEpoch()) })
	shardMap, err := source.FetchShardMap(ctx)
	if err != nil || formatClusterID(base.ClusterID(shardMap.ClusterId)) != newest.ClusterID || shardMap.Generation != newest.Generation {
		return nil, err
	}
	return OpenPath(ctx, newest.Path, nil)
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/ops/filestore"
)

// abandonmentTimeout is the time without a new file after which an unfinished backup counts as killed.
const abandonmentTimeout = 24 * time.Hour

// SelectExpired returns the backups that no restore of a time from cutoff on needs, newest first. Deleting them in that order
// never leaves an incremental backup without its base. listings must be a result of List.
//
// For each cluster, it keeps the complete backups from the last one at or before cutoff on, and so always the newest.
func SelectExpired(ctx context.Context, listings []Listing, cutoff time.Time) (expired []Listing, _ error) {
	oldestKept, neededSnapshots := map[string]time.Time{}, map[string]bool{}
	for _, listing := range listings {
		if listing.State == StateUnreadable { // It may continue any other backup.
			return nil, fmt.Errorf("%s is unreadable, so nothing is deleted: %s", listing.Path, listing.Error)
		}
		if listing.State == StateComplete && !listing.GetTime().After(cutoff) && listing.GetTime().After(oldestKept[listing.ClusterID]) {
			oldestKept[listing.ClusterID] = listing.GetTime()
		}
	}
	finished := slices.DeleteFunc(slices.Clone(listings), func(listing Listing) bool { return listing.Summary == nil })
	// A base has a lower epoch than its successor, even if a clock has stepped back.
	slices.SortStableFunc(finished, func(a, b Listing) int { return cmp.Compare(b.getEpoch(), a.getEpoch()) })
	for _, listing := range finished {
		if listing.GetTime().Before(oldestKept[listing.ClusterID]) && !neededSnapshots[listing.Snapshot] {
			expired = append(expired, listing)
		} else if listing.BaseSnapshot != "" {
			neededSnapshots[listing.BaseSnapshot] = true
		}
	}
	for _, listing := range listings {
		if listing.State != StateUnfinished {
			continue
		}
		if isAbandoned, err := isAbandoned(ctx, listing.Path); err != nil {
			return nil, err
		} else if isAbandoned {
			expired = append(expired, listing)
		}
	}
	return expired, nil
}

func isAbandoned(ctx context.Context, path string) (bool, error) {
	for entry, err := range filestore.IterateEntries(ctx, path) {
		if err != nil || time.Since(entry.ModifiedAt) < abandonmentTimeout {
			return false, err
		}
	}
	return true, nil
}

// Remove deletes the files of the backup at path. It fails while a command uses a local one.
func Remove(ctx context.Context, path string) error {
	directory, err := filestore.OpenForWriting(ctx, path)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := directory.ClaimDirectory(unfinishedName); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := removeFiles(directory); err != nil {
		return err
	}
	filestore.RemoveEmptyDirectory(path)
	return nil
}

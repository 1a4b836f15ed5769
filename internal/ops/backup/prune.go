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
// For each cluster, it keeps the backups from the last one at or before cutoff that is complete and passes verify.
func SelectExpired(ctx context.Context, listings []Listing, cutoff time.Time, verify func(Listing) error) (expired []Listing, _ error) {
	if index := slices.IndexFunc(listings, func(listing Listing) bool { return listing.State == StateUnreadable }); index >= 0 {
		return nil, fmt.Errorf("%s is unreadable, so nothing is deleted: %s", listings[index].Path, listings[index].Error) // It may continue any backup.
	}
	oldestKept, err := findOldestKeptTimes(listings, cutoff, verify)
	if err != nil {
		return nil, err
	}
	neededSnapshots := map[string]bool{}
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

// findOldestKeptTimes returns the time of each cluster's last restorable backup at or before cutoff, if it has one.
func findOldestKeptTimes(listings []Listing, cutoff time.Time, verify func(Listing) error) (map[string]time.Time, error) {
	candidates := slices.DeleteFunc(slices.Clone(listings), func(listing Listing) bool {
		return listing.State != StateComplete || listing.GetTime().After(cutoff)
	})
	slices.SortStableFunc(candidates, func(a, b Listing) int { return b.GetTime().Compare(a.GetTime()) })
	times := map[string]time.Time{}
	for _, candidate := range candidates {
		if _, isFound := times[candidate.ClusterID]; isFound {
			continue
		}
		if err := verify(candidate); err == nil {
			times[candidate.ClusterID] = candidate.GetTime()
		} else if !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrPartialTransactions) {
			return nil, fmt.Errorf("%s could not be verified, so nothing is deleted: %w", candidate.Path, err)
		}
	}
	return times, nil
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

package history

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/internal/core/base"
)

// Violation is a key whose answers no correct cluster can have given.
type Violation struct {
	Key    string `json:"key"`
	Reason string `json:"reason"`
}

// MissingWrite is an acknowledged write that the read-back of its key does not reflect.
type MissingWrite struct {
	Key       string       `json:"key"`
	Version   base.Version `json:"version"`
	StateID   base.StateID `json:"state_id"`
	BothSites bool         `json:"both_sites"`
	Delete    bool         `json:"delete"`
}

// Findings is the result of Check. Its lists are sorted by key.
type Findings struct {
	KeyCount int
	// Violations has at most one element per key. A missing write is also a violation, unless its state
	// ID is one of those that may be missing.
	Violations    []Violation
	MissingWrites []MissingWrite
}

// bucketBitCount divides the keys into units of parallel work, each of which is copied and sorted alone.
const bucketBitCount = 8

// Check checks a history on all cores. Writes that were acknowledged under one of the state IDs in
// possiblyMissing, as a promotion reports them, may be absent from later generations.
func Check(history *History, possiblyMissing []base.StateID) Findings {
	views := makeViews(history, possiblyMissing)
	var buckets [1 << bucketBitCount][]*Record
	for record := range history.IterateRecords() {
		index := uint64(record.Key) * 0x9e3779b97f4a7c15 >> (64 - bucketBitCount) // Fibonacci hashing.
		buckets[index] = append(buckets[index], record)
	}
	var results [len(buckets)]Findings
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, bucket := range buckets {
		group.Go(func() error {
			results[index] = checkBucket(&history.Dataset, views, bucket)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.

	var total Findings
	for _, result := range results {
		total.KeyCount += result.KeyCount
		total.Violations = append(total.Violations, result.Violations...)
		total.MissingWrites = append(total.MissingWrites, result.MissingWrites...)
	}
	slices.SortFunc(total.Violations, func(a, b Violation) int { return cmp.Compare(a.Key, b.Key) })
	slices.SortFunc(total.MissingWrites, func(a, b MissingWrite) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Version, b.Version))
	})
	return total
}

func checkBucket(dataset *Dataset, views []view, bucket []*Record) (findings Findings) {
	slices.SortFunc(bucket, func(a, b *Record) int { return cmp.Compare(a.Key, b.Key) })
	var records, projected []Record
	for len(bucket) > 0 {
		key := bucket[0].Key
		for records = records[:0]; len(bucket) > 0 && bucket[0].Key == key; bucket = bucket[1:] {
			records = append(records, *bucket[0])
		}
		findings.KeyCount++
		err := checkAcknowledgments(records)
		for index := 0; index < len(views) && err == nil; index++ {
			projected = views[index].projectRecords(projected[:0], records)
			if key.GetClass() == ClassBalance {
				err = checkCounter(projected)
			} else {
				err = checkOrder(deriveOrder(appendExpiry(projected, dataset.GetTTL(key))))
			}
		}
		if err != nil {
			findings.Violations = append(findings.Violations, Violation{string(dataset.AppendKey(nil, key)), err.Error()})
		}
		for _, write := range findMissingWrites(appendExpiry(records, dataset.GetTTL(key))) {
			findings.MissingWrites = append(findings.MissingWrites, MissingWrite{
				Key: string(dataset.AppendKey(nil, key)), Version: write.Version, StateID: write.StateID,
				BothSites: write.BothSites, Delete: write.Kind == KindDelete,
			})
		}
	}
	return findings
}

func checkAcknowledgments(records []Record) error {
	for index := range records {
		switch record := &records[index]; {
		case !record.IsAcknowledgedWrite():
		case record.StateID == 0:
			return fmt.Errorf("%s was acknowledged without a state ID", record)
		case record.StateID.GetMode() == base.ModeSync && !record.BothSites:
			return fmt.Errorf("%s was acknowledged in sync mode with both_sites=false", record)
		}
	}
	return nil
}

// findMissingWrites returns the acknowledged writes of one key that are newer than its read-back.
func findMissingWrites(records []Record) (missing []Record) {
	index := slices.IndexFunc(records, func(r Record) bool { return r.Kind == KindReadBack && r.Outcome == OutcomeOK })
	if index < 0 {
		return nil
	}
	retained := records[index].Version
	for _, record := range records {
		switch {
		case records[index].Version != 0 || record.Kind != KindDelete:
		case record.Outcome == OutcomeUnknown:
			return nil // This delete may be why the key is absent.
		case record.Outcome == OutcomeOK:
			retained = max(retained, record.Version)
		}
	}
	for _, record := range records {
		if record.IsAcknowledgedWrite() && record.Version > retained {
			missing = append(missing, record)
		}
	}
	return missing
}

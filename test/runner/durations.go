package main

import (
	"cmp"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"
)

const (
	durationsPath    = "test/runner/durations.json"
	minSavedDuration = 10 * time.Second
)

// savedDurations maps the names of slow jobs to seconds. An absent or outdated entry affects only the order of the jobs.
//
//go:embed durations.json
var savedDurations []byte

func sortLongestFirst(jobs []job, encodedDurations []byte) error {
	var seconds map[string]int
	if err := json.Unmarshal(encodedDurations, &seconds); err != nil {
		return fmt.Errorf("decode %s: %w", durationsPath, err)
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(seconds[b.String()], seconds[a.String()]) })
	return nil
}

func saveDurations(results []result) error {
	seconds := map[string]int{}
	for _, current := range results {
		if current.duration >= minSavedDuration {
			seconds[current.String()] = int(current.duration.Seconds())
		}
	}
	encoded, err := json.MarshalIndent(seconds, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(durationsPath, append(encoded, '\n'), 0o644)
}

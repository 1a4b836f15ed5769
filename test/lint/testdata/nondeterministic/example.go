// Package nondeterministic violates each rule for state machines once, and ends with two permitted iterations.
package nondeterministic

import (
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

func violateRules(counts map[string]int) {
	go os.Getpid()
	_ = time.Now()
	_ = rand.Int()
	for range counts {
	}
	_ = slices.Collect(maps.Keys(counts))

	_ = slices.Sorted(maps.Keys(counts))
	// Order-independent: the body is empty.
	for range counts {
	}
}

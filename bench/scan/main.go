// Command scan times scans without a tag on a running cluster, and prints one line of JSON. bench/scan.sh runs it.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"slices"
	"time"

	"github.com/puvela/twinkv/client"
)

var (
	configPath   = flag.String("config", os.Getenv("TWINKV_CONFIG"), "path of client.toml")
	prefix       = flag.String("prefix", "", "prefix of the scanned keys")
	scanCount    = flag.Int("count", 11, "number of complete scans")
	maxDuration  = flag.Duration("duration", time.Hour, "time after which the current scan is abandoned")
	usesSnapshot = flag.Bool("snapshot", false, "read a snapshot")
)

type report struct {
	ScanCount int `json:"scans"`
	// KeyCount is the sum over all scans.
	KeyCount  int   `json:"keys"`
	IsOrdered bool  `json:"ordered"`
	Median    int64 `json:"p50_ms"`
	Maximum   int64 `json:"max_ms"`
}

func main() {
	flag.Parse()
	if err := measureScans(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func measureScans(ctx context.Context) error {
	options, err := client.LoadOptions(*configPath)
	if err != nil {
		return err
	}
	store, err := client.Connect(ctx, options)
	if err != nil {
		return err
	}
	defer store.Close()
	if *usesSnapshot {
		snapshot, err := store.CreateSnapshot(ctx)
		if err != nil {
			return err
		}
		store = store.WithSnapshot(snapshot)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	time.AfterFunc(*maxDuration, cancel) // A deadline would shrink the pages.
	result := report{IsOrdered: true}
	var durations []int64
	for len(durations) < *scanCount {
		start := time.Now()
		if err := scanKeys(ctx, store, &result); ctx.Err() != nil {
			break
		} else if err != nil {
			return err
		}
		durations = append(durations, time.Since(start).Milliseconds())
	}
	if result.ScanCount = len(durations); result.ScanCount > 0 {
		slices.Sort(durations)
		result.Median, result.Maximum = durations[len(durations)/2], slices.Max(durations)
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

func scanKeys(ctx context.Context, store *client.Client, result *report) error {
	var previousKey []byte
	for item, err := range store.ScanAll(ctx, []byte(*prefix)) {
		if err != nil {
			return err
		}
		result.IsOrdered = result.IsOrdered && bytes.Compare(previousKey, item.Key) < 0
		result.KeyCount, previousKey = result.KeyCount+1, item.Key
	}
	return nil
}

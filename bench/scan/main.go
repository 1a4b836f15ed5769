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
	usesSnapshot = flag.Bool("snapshot", false, "read a snapshot")
)

type report struct {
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
	result, durations := report{IsOrdered: true}, make([]int64, max(*scanCount, 1))
	for index := range durations {
		start, previousKey := time.Now(), []byte(nil)
		result.KeyCount = 0
		for item, err := range store.ScanAll(ctx, []byte(*prefix)) {
			if err != nil {
				return err
			}
			result.IsOrdered = result.IsOrdered && bytes.Compare(previousKey, item.Key) < 0
			result.KeyCount, previousKey = result.KeyCount+1, item.Key
		}
		durations[index] = time.Since(start).Milliseconds()
	}
	slices.Sort(durations)
	result.Median, result.Maximum = durations[len(durations)/2], slices.Max(durations)
	return json.NewEncoder(os.Stdout).Encode(result)
}

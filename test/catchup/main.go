// Command catchup measures recovery from a link outage on a local cluster of real processes, and prints
// one JSON document for each scenario. The type result explains the figures.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/devcluster"
)

// The reference deployment, which --scale divides.
const (
	referenceLinkMegabits = 10_000
	referenceWriteRate    = 60_000
	megabyte              = 1_000_000
)

type options struct {
	cluster                             devcluster.Options
	scale, writeRate, wireMegabits      int
	backlogMegabytes, existingMegabytes int
	workload                            string
	steadyDuration                      time.Duration
}

func main() {
	var chosen options
	flag.StringVar(&chosen.cluster.BinaryPath, "binary", "bin/twinkv", "the twinkv executable")
	flag.StringVar(&chosen.cluster.Directory, "dir", "", "a new directory that keeps the cluster's data and logs (default: temporary)")
	flag.IntVar(&chosen.cluster.NodeCount, "nodes", 12, "storage nodes")
	flag.IntVar(&chosen.cluster.ShardCount, "shards", 20_000, "shards")
	flag.IntVar(&chosen.cluster.MaxProcs, "max-procs", 0, "GOMAXPROCS of each node (default: a share of this machine)")
	flag.Int64Var(&chosen.cluster.CacheSize, "cache-bytes", 64<<20, "cache of each node")
	flag.IntVar(&chosen.scale, "scale", 100, "divides the 10 Gbps link and the 60,000 writes/s")
	flag.IntVar(&chosen.wireMegabits, "wire-mbit", 0, "bandwidth of the emulated link, if it is not to be scaled like the budget")
	flag.IntVar(&chosen.writeRate, "write-rate", 0, "foreground writes per second (default: 60,000 divided by --scale)")
	flag.Int64Var(&chosen.cluster.MaxArchiveSize, "max-archive-bytes", 0, "max_archive_size of each node (default: that of a cluster file)")
	flag.IntVar(&chosen.backlogMegabytes, "backlog-mb", 150, "values written during the outage")
	flag.IntVar(&chosen.existingMegabytes, "existing-mb", 0, "values written before the first scenario")
	flag.StringVar(&chosen.workload, "workload", "unique-records", "the workload of the backlog")
	flag.DurationVar(&chosen.steadyDuration, "steady", 10*time.Second, "how long to measure sync mode before the outage, and after the recovery")
	flag.Usage = func() {
		fmt.Fprintf(os.Stderr, "usage: catchup [flags] SCENARIO...\nscenarios: %s\n", strings.Join(slices.Sorted(maps.Keys(scenarios)), ", "))
		flag.PrintDefaults()
	}
	flag.Parse()
	isUnknown := func(name string) bool { _, isKnown := scenarios[name]; return !isKnown }
	if slices.ContainsFunc(flag.Args(), isUnknown) || chosen.scale < 1 || chosen.scale > referenceLinkMegabits {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runScenarios(ctx, &chosen, flag.Args())
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func runScenarios(ctx context.Context, chosen *options, names []string) error {
	chosen.cluster.Settings = topology.Settings{RecoverAfter: time.Second}
	cluster, err := devcluster.Start(ctx, chosen.cluster)
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Stop() }() // The processes end with this one in any case.
	runner, err := newRunner(ctx, cluster, chosen)
	if err != nil {
		return err
	}
	defer runner.close()
	if err := runner.writeExistingData(ctx); err != nil {
		return err
	}
	for _, name := range names {
		measured, err := runner.runScenario(ctx, name)
		if err != nil {
			return fmt.Errorf("scenario=%s: %w", name, err)
		}
		if err := json.NewEncoder(os.Stdout).Encode(measured); err != nil {
			return err
		}
	}
	return nil
}

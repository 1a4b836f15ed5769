package recovery

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/net/resolve"
)

var (
	seedCount   = flag.Uint64("seeds", 16, "number of random simulations")
	firstSeed   = flag.Uint64("first-seed", 1, "seed of the first random simulation")
	printsLog   = flag.Bool("log", false, "print commands, requests, faults and the logs of all processes")
	scriptName  = flag.String("script", "", "the element of scripts that replaces the random steps")
	ledgerShare = flag.Float64("ledger-share", 0.5, "share of the seeds with transactions across tags")
	isChild     = flag.Bool("child", false, "run only -first-seed, in this process and its working directory, and print a seedResult")
)

// minCoverageSeedCount is the number of seeds from which each of requiredCounts must be positive.
const minCoverageSeedCount = 60

// minRareCoverageSeedCount is the number of seeds from which each command of maxStepCounts must also have been killed.
const minRareCoverageSeedCount = 1000

// requiredCounts keeps a sweep from passing because commands were refused, or never ran.
var requiredCounts = []string{
	"plain promotion", "consistent promotion", "promotion with held writes", "transaction lost by a promotion",
	"export", "reconcile", "reconciled transaction", "conflict key_changed", "conflict on the work list", "rebased addition", "rejoin", "switchover",
	"full backup", "incremental backup", "incremental backup without history",
	"restore into a new cluster", "restore --prefix", "restore --overwrite", "restore --as-of", "revert", "salvage",
	"delayed call with an outdated token", "replayed retry", "retry after the expiry of its request ID", "retry of an absent transaction",
	"both-sites answer in sync", "both-sites answer outside sync", "interrupted command", "restart during a command",
	"shard of dr recover", "shard of dr import", "transaction lost by dr recover", "refusal: forced recovery without a site",
	"node remove", "store deleted by a purge", "store kept by a purge", "accepted loss", "failed read", "read of an expired key",
	"disaster during a switchover", "disaster during a restore or a revert", "disaster during an apply",
	"condition on an unwritten key", "rejection of a diverged attempt", "refusal: restore of a part of a tag", "refusal: revert of a part of a tag",
	"required refusal to split", "read during a change", "comparison of replicas within a job or a removal", "regenerated export",
	"release of removed writes", "refusal: recovery before the finalization", "refusal: removal of a site's last copy",
	"damaged shard of dr import", "write in a forced shard behind a cut link",
}

// rareCounts must be positive after minRareCoverageSeedCount seeds.
var rareCounts = []string{
	"refusal: readmission of a replaced store", "dr readmit", "shard that resumed by itself", "promotion before the finalization",
}

// ledgerCounts must be positive after minCoverageSeedCount seeds with transactions across tags.
var ledgerCounts = []string{
	"transfer lost by a promotion", "reconciled transfer", "transfer with a conflict", "rewind of ledgers", "refusal: revert of a part of a ledger",
	"bank: transaction recovery_token_changed", "revert of one ledger", "crash with entries in only the secondary site",
	"cold start without the link",
}

// seedResult is the output of a child process.
type seedResult struct {
	// Digest covers the time and content of every response to a client, and the exit code of every command.
	Digest uint64
	Counts map[string]int
	Error  string
}

// TestRandomRecoveries runs runScenario for each seed. Replay a failure with -seeds 1 -first-seed SEED -log.
func TestRandomRecoveries(t *testing.T) {
	if *isChild {
		synctest.Test(t, func(t *testing.T) {
			// Commands preload the names of their endpoints. A query to the system's resolver would stop the simulated clock.
			resolve.Default = resolve.NewCache(func(host string) ([]netip.Addr, error) { return nil, &net.DNSError{Name: host, IsNotFound: true} })
			require.NoError(t, json.NewEncoder(os.Stdout).Encode(runScenario(*firstSeed)))
			os.Exit(0) // After a failure, the goroutines of a command are still blocked.
		})
	}
	var mutex sync.Mutex
	counts, hasFailed := map[string]int{}, t.Failed
	t.Cleanup(func() { checkCoverage(t, counts) })
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if hasFailed() && flag.Lookup("test.failfast").Value.String() == "true" { // That flag stops no parallel subtest.
				t.Skip("an earlier seed has failed")
			}
			result := runChild(t, seed, "-script="+*scriptName)
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range result.Counts {
				counts[name] += count
			}
		})
	}
}

func TestSeedReplaysIdentically(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(2, *seedCount/20); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expected := runChild(t, seed)
			require.Equal(t, expected, runChild(t, seed))
		})
	}
}

// runChild requires that seed passes.
func runChild(t *testing.T, seed uint64, flags ...string) seedResult {
	result := runSeedProcess(t, seed, flags...)
	if result.Error != "" {
		t.Fatal(result.Error)
	}
	return result
}

// runSeedProcess gives seed its own process, because the product's pooled compressors hold channels, and a channel belongs to
// the bubble that created it.
func runSeedProcess(t *testing.T, seed uint64, flags ...string) (result seedResult) {
	executable, err := os.Executable()
	require.NoError(t, err)
	child := exec.CommandContext(t.Context(), executable, "-test.run=^TestRandomRecoveries$", "-test.timeout=5m", "-child",
		fmt.Sprint("-first-seed=", seed), fmt.Sprint("-log=", *printsLog), fmt.Sprint("-ledger-share=", *ledgerShare))
	child.Args = append(child.Args, flags...)
	// The nodes store the absolute path of an export. With this PWD, it is the same in every run.
	child.Dir, child.Env = t.TempDir(), append(os.Environ(), "PWD=/proc/self/cwd", "GOMAXPROCS=1", "GOGC="+cmp.Or(os.Getenv("GOGC"), "300"))
	var stderr strings.Builder
	if child.Stderr = &stderr; *printsLog {
		child.Stderr = os.Stdout
	}
	output, err := child.Output()
	require.NoError(t, err, "seed=%d: %s%s", seed, output, &stderr)
	require.NoError(t, json.Unmarshal(output, &result), "seed=%d: %s", seed, output)
	return result
}

func checkCoverage(t *testing.T, counts map[string]int) {
	var summary strings.Builder
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&summary, "\n%s: %d", name, counts[name])
	}
	t.Log(summary.String())
	if counts["seed"]-counts["seed with ledgers"] < minCoverageSeedCount || *scriptName != "" {
		return
	}
	names := slices.Clone(requiredCounts)
	if counts["seed with ledgers"] >= minCoverageSeedCount {
		names = append(names, ledgerCounts...)
	}
	if counts["seed"] >= minRareCoverageSeedCount {
		names = append(names, rareCounts...)
		for name := range maxStepCounts {
			names = append(names, "killed "+name)
		}
	}
	for _, name := range names {
		assert.Positive(t, counts[name], "count of %q", name)
	}
}

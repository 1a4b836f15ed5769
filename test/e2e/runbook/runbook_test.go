package runbook

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
	"github.com/puvela/twinkv/internal/dev/history"
	"github.com/puvela/twinkv/internal/dev/link"
)

const (
	primaryLossPage    = "runbook-primary-loss.md"
	secondaryLossPage  = "runbook-secondary-loss.md"
	controllerLossPage = "runbook-controller-loss.md"
	majorityLossPage   = "runbook-majority-loss.md"
	east, west         = devcluster.SiteEast, devcluster.SiteWest
)

// A section with commands must be added to a test of this file.
func TestEverySectionIsExecuted(t *testing.T) {
	source, err := os.ReadFile("runbook_test.go")
	require.NoError(t, err)
	for _, page := range []string{primaryLossPage, secondaryLossPage, majorityLossPage} {
		for heading := range readScripts(t, page) {
			require.True(t, bytes.Contains(source, []byte("runSection("+strconv.Quote(heading))), "%s: %s", page, heading)
		}
	}
}

func TestPrimaryLossInSync(t *testing.T) {
	f := newFixture(t, primaryLossPage, 4)
	fence := []string{"dr", "fence", "--confirm-primary-fenced"}
	f.RequireRefusal(1, "is serving", append(fence, "dev", "--primary-stopped-at", time.Now().Format(time.RFC3339))...)
	require.NoError(t, f.Cluster.WipeProcesses(f.Context, east))
	f.RequireRefusal(1, "Run 'twinkv dr fence' first", "dr", "promote")
	f.RequireRefusal(1, `names cluster "prod"`, append(fence, "prod", "--no-evidence")...)
	f.RequireRefusal(1, "granted a lease", append(fence, "dev", "--primary-stopped-at", "2020-01-01T00:00:00Z")...)
	f.RequireRefusal(2, "expected an RFC 3339 time", append(fence, "dev", "--primary-stopped-at", "yesterday")...)
	f.RequireRefusal(2, "at least one of the flags", append(fence, "dev")...)

	f.runSection("1. Fence the primary site", "EVIDENCE=--no-evidence")
	require.Contains(t, f.TryCommand("dr", "promote", "--dry-run").Stdout, "possible-data-loss")
	f.runSection("1. Fence the primary site", "EVIDENCE=--highest-acked-state-id=1")
	require.Contains(t, f.runSection("3. Promote the secondary site"), "No acknowledged write is lost.")
	stored := f.fetchPromotionReport()
	require.Equal(t, report{Verdict: "no-data-loss", LastStateID: 1, LastMode: "sync", PossiblyMissing: []base.StateID{}, Evidence: stored.Evidence, Shards: []struct{}{}}, stored)

	require.NoError(t, f.Cluster.KillProcesses(f.Context, west))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, west, east))
	f.runSection("3. Promote the secondary site")
	require.Equal(t, stored, f.fetchPromotionReport())
	f.runSection("7. Rejoin the old site")
	f.RunCommand("verify")
	require.Contains(t, f.TryCommand("history").Stdout, "promoted site west: no-data-loss")
	f.runSection("8. Fail back")
	status := f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.PrimarySite == east })
	require.Equal(t, "sync", status.Mode)
	require.EqualValues(t, 2, status.Generation)
	f.load.VerifyHistory()
}

func TestPrimaryLossInAsync(t *testing.T) {
	f := newFixture(t, primaryLossPage, 4)
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	time.Sleep(time.Second)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, east))
	f.runSection("1. Fence the primary site", "EVIDENCE=--primary-stopped-at="+time.Now().Format(time.RFC3339))
	f.runSection("3. Promote the secondary site")
	stored := f.fetchPromotionReport()
	require.Equal(t, "possible-data-loss", stored.Verdict)
	require.Equal(t, []base.StateID{2}, stored.PossiblyMissing)
	_, verification := f.load.VerifyHistory(2)
	missing := verification.MissingWrites
	require.NotEmpty(t, missing)

	f.runSection("4. Export the dropped writes", "OLD_DATA_DIRECTORIES=("+f.listDataDirectories(east)+")")
	export := f.readFile("dropped.jsonl")
	var exported []history.MissingWrite
	for line := range bytes.Lines(export) {
		write := history.MissingWrite{StateID: 2}
		require.NoError(t, json.Unmarshal(line, &write))
		exported = append(exported, write)
	}
	require.Subset(t, exported, missing)

	require.NoError(t, f.Cluster.HealLink(f.Context))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, east))
	f.RequireRefusal(1, "skipped 2 stores of running nodes", "dr", "reconcile", f.Cluster.GetDirectory()+"/data/east-1", f.Cluster.GetDirectory()+"/data/east-2")
	f.runSection("7. Rejoin the old site")
	f.RunCommand("verify")
	f.runSection("4. Export the dropped writes")
	require.Equal(t, bytes.Count(export, []byte{'\n'}), bytes.Count(f.readFile("dropped.jsonl"), []byte{'\n'}))
}

// Every step of the page, in order, leaves every acknowledged write in both sites.
func TestPrimaryLossFromFenceToFailback(t *testing.T) {
	for name, promoteSecondary := range map[string]func(*fixture){
		"consistent": func(f *fixture) {
			require.Regexp(f.T, `(?s)Consistent: +yes.*Exported to:`, f.runSection("Consistent"))
		},
		"held": func(f *fixture) { require.Regexp(f.T, `Client writes: +held`, f.runSection("Plain, with held writes")) },
		"plain": func(f *fixture) {
			require.Regexp(f.T, `Consistent: +not proven`, f.runSection("3. Promote the secondary site"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := losePrimaryWithUnevenLag(t)
			f.runSection("1. Fence the primary site", "EVIDENCE=--no-evidence")
			f.waitForAdvice("^Generation 1 is fenced$", "dr promote --dry-run")
			require.Contains(t, f.runSection("2. Preview the promotion"), "possible-data-loss")
			promoteSecondary(f)
			f.waitForAdvice("Acknowledged writes may be missing$", `dr reconcile OLD_DATA_DIRECTORY\.\.\. > dropped-1\.jsonl`)
			f.runSection("4. Export the dropped writes")
			f.waitForAdvice("Acknowledged writes may be missing$", `dr reconcile apply (\S+\.jsonl )?DROPPED_FILE`)
			if name == "plain" {
				require.Regexp(t, `Conflicts: +0`, f.runSection("5. Apply the export"))
			} else {
				f.runScript(`twinkv dr reconcile apply "${EXPORT_FILES[@]}"`, "shopt -s nullglob", "EXPORT_FILES=(twinkv-removed-*.jsonl dropped.jsonl)")
				f.waitForAdvice("^Writes are held$", "dr resume-writes")
				require.Regexp(t, `Conflicts: +0`, f.runSection("Apply and resume"))
			}
			f.waitForAdvice("^All data is in west only$", "dr rejoin")
			printedReport := f.runSection("6. Resolve the conflicts")
			require.Regexp(t, `Dropped writes: +(\d+): \d+ restored, 0 discarded, 0 open`, printedReport)
			require.Contains(t, printedReport, "promotion-2 is applied")
			require.NotRegexp(t, `Client writes: +held`, printedReport)
			f.RequireRefusal(1, "could not be compared", "verify", "--apply-timeout=1s")
			f.startOldPrimary()
			f.runSection("7. Rejoin the old site")
			f.waitForAdvice("^Every acknowledged write is in both sites$", "")
			f.runSection("8. Fail back")
			f.requireFailbackWithoutLoss()
		})
	}
}

// The old disks are destroyed, so only the removed writes can return.
func TestPrimaryLossWithoutDisks(t *testing.T) {
	f := losePrimaryWithUnevenLag(t)
	f.runSection("1. Fence the primary site", "EVIDENCE=--no-evidence")
	f.runSection("Consistent")
	f.waitForAdvice("Acknowledged writes may be missing$", `dr reconcile OLD_DATA_DIRECTORY\.\.\. > dropped-1\.jsonl`)
	f.RequireRefusal(1, "the removed writes are not applied", "dr", "accept-loss", "--confirm-data-loss", "dev", "--reason", "no disk has survived")
	require.Regexp(t, `(?s)Transactions applied: +[1-9].*Conflicts: +0`, f.runSection("If no disk survives", "REMOVED_FILE=$(echo twinkv-removed-*.jsonl)"))
	f.runSection("Accept the loss")
	require.True(t, f.WaitForMissingWrites("accepted").MissingWrites[0].RemovalApplied)
}

// waitForAdvice waits for a headline that matches headlinePattern, with an advice whose whole first command matches commandPattern.
func (f *fixture) waitForAdvice(headlinePattern, commandPattern string) {
	f.T.Helper()
	require.Eventually(f.T, func() bool {
		status, err := f.Cluster.GetStatus(f.Context, "west-1")
		if err != nil {
			return false
		}
		_, rest, _ := strings.Cut(status.Advice, "`twinkv ")
		command, _, _ := strings.Cut(rest, "`")
		return regexp.MustCompile(headlinePattern).MatchString(status.Headline) && regexp.MustCompile("^"+commandPattern+"$").MatchString(command)
	}, time.Minute, 100*time.Millisecond, "headlinePattern=%q, commandPattern=%q", headlinePattern, commandPattern)
}

func isServingAllShards(status *twinkvv1.Status) bool {
	return !status.Stale && status.ServingShardCount == status.ShardCount
}

// waitUntilBalanced waits for the replica moves after a rejoin, during which `verify` may report a shard as incomplete.
// They start up to timing.ReportInterval after sync, so WaitUntilSettled alone can return before the first move.
func (f *fixture) waitUntilBalanced() {
	f.T.Helper()
	const maxReplicaCount = 15 // In promoteWithoutShard, the mean is 12.8 per node. The balancer's tolerance is 2.
	isOverloaded := func(node *twinkvv1.NodeStatus) bool { return node.ReplicaCount > maxReplicaCount }
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return !slices.ContainsFunc(status.Nodes, isOverloaded) })
	f.WaitUntilSettled()
}

// Both secondary nodes of a shard stop with the primary site, in sync. No way back may lose a write.
func TestPrimaryLossWithUnavailableShards(t *testing.T) {
	for name, restore := range map[string]func(f *fixture, voter, learner string){
		"both nodes return": func(f *fixture, voter, learner string) {
			require.NoError(f.T, f.Cluster.StartProcesses(f.Context, voter, learner))
		},
		"old primary's disks": func(f *fixture, voter, learner string) {
			f.runSection("Import from the old site's disks", "MISSING_NODES="+voter+","+learner)
			require.NoError(f.T, f.Cluster.WipeProcesses(f.Context, voter, learner))
			require.NoError(f.T, f.Cluster.StartProcesses(f.Context, voter, learner))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, voter, learner := promoteWithoutShard(t)
			restore(f, voter, learner)
			f.WaitForStatus(isServingAllShards)
			require.NoError(t, f.Cluster.StartProcesses(f.Context, east))
			f.RequireRefusal(1, "dr reconcile", "dr", "rejoin")
			require.NoError(t, f.Cluster.KillProcesses(f.Context, east))
			f.runSection("4. Export the dropped writes")
			require.NoError(t, f.Cluster.StartProcesses(f.Context, east))
			f.runSection("7. Rejoin the old site")
			f.waitUntilBalanced()
			f.RunCommand("verify")
			require.Contains(t, f.runSection("7. Rejoin the old site"), "may already join")
			f.load.VerifyHistory()
		})
	}
}

// promoteWithoutShard stops the load first, so that the secondary nodes that remain have every write of their shards.
func promoteWithoutShard(t *testing.T) (f *fixture, voter, learner string) {
	f = newFixture(t, primaryLossPage, 10)
	shard := f.findShard()
	f.load.Stop()
	f.RunCommand("verify")
	require.NoError(t, f.Cluster.KillProcesses(f.Context, east, shard.SecondaryVoter, shard.Learner))
	require.Contains(t, f.RunCommand("dr", "coverage"), shard.Learner)
	f.RequireRefusal(1, "would become unavailable", "dr", "fence", "--confirm-primary-fenced", "dev", "--no-evidence")
	require.Contains(t, f.runSection("Promote without them", "OLD_DATA_DIRECTORIES=("+f.listDataDirectories(east)+")"), "unavailable")
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return strings.Contains(status.WaitingFor, "the return of") })
	return f, shard.SecondaryVoter, shard.Learner
}

func TestPrimaryLossWithOneReturningNode(t *testing.T) {
	f, voter, _ := promoteWithoutShard(t)
	require.NoError(t, f.Cluster.StartProcesses(f.Context, voter))
	require.Contains(t, f.runSection("Continue from one returned node", "LATE_NODE="+voter), "0 remain unavailable")
	require.Contains(t, f.runSection("Continue from one returned node"), "0 remain unavailable")
	f.WaitForStatus(isServingAllShards)
	f.load.VerifyHistory()
}

// Both primary voters of a shard stop in async and are removed. Their disks have writes that no other node has.
func TestMajorityLossWithReadableDisks(t *testing.T) {
	f := newFixture(t, majorityLossPage, 8)
	shard := f.findShard()
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.GetUnreplicatedWriteCount() > 100 })
	require.NoError(t, f.Cluster.KillProcesses(f.Context, shard.Leader, shard.PrimaryVoter))
	require.NoError(t, f.Cluster.HealLink(f.Context))
	f.WaitForMode("sync-recover")
	for _, name := range []string{shard.Leader, shard.PrimaryVoter} {
		f.RequireRefusal(1, "have no majority without "+name, "node", "remove", name)
		f.RunCommand("node", "remove", name, "--confirm-data-loss", "dev")
	}
	f.runSection("If a disk is readable", "DEAD_NODES="+shard.Leader+","+shard.PrimaryVoter,
		"DATA_DIRECTORIES=("+f.listDataDirectories(shard.Leader, shard.PrimaryVoter)+")")
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return isServingAllShards(status) && status.Mode == "sync" })
	f.load.VerifyHistory()
}

func TestImportBesideEmptyPrimaryNodesNeedsNewNode(t *testing.T) {
	f := newFixture(t, majorityLossPage, 4)
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.GetUnreplicatedWriteCount() > 100 })
	names, storeDirectory := []string{"east-1", "east-2"}, t.TempDir()
	require.NoError(t, f.Cluster.KillProcesses(f.Context, names...))
	for _, name := range names {
		require.NoError(t, os.Rename(f.FindServer(name).DataDirectory, filepath.Join(storeDirectory, name)))
	}
	require.NoError(t, f.Cluster.HealLink(f.Context))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, names...))
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return status.Mode == "sync-recover" && strings.Contains(strings.Join(status.DegradedReasons, "\n"), "after `twinkv dr import`")
	})
	deadNodes := strings.Join(names, ",")
	f.RequireRefusal(1, "add a new node to that site", "dr", "import", storeDirectory, "--dead-nodes", deadNodes, "--confirm-nodes-dead", "dev")

	addErrors := make(chan error, 1)
	go func() { // AddNode waits for /readyz, which fails until the import.
		_, err := f.Cluster.AddNode(f.Context, east)
		addErrors <- err
	}()
	f.WaitForNode("east-3", func(node *twinkvv1.NodeStatus) bool { return node.Health == "up" })
	f.runSection("If a disk is readable", "DEAD_NODES="+deadNodes, "DATA_DIRECTORIES=('"+storeDirectory+"')")
	require.NoError(t, <-addErrors)
	f.WaitForStatus(func(status *twinkvv1.Status) bool { return isServingAllShards(status) && status.Mode == "sync" })
	f.load.VerifyHistory()
}

func TestSecondaryLoss(t *testing.T) {
	f := newFixture(t, secondaryLossPage, 4)
	require.NoError(t, f.Cluster.WipeProcesses(f.Context, west))
	f.WaitForMode("async")
	require.Contains(t, f.runSection("1. Confirm the state"), "async")
	require.NoError(t, f.Cluster.StartProcesses(f.Context, west))
	f.runSection("2. Replace the site")
	f.WaitForMode("sync")
	f.load.VerifyHistory()
}

func TestControllerLoss(t *testing.T) {
	f := newFixture(t, controllerLossPage, 6)
	controllers := []string{"east-controller-1", "west-controller-1"}
	require.NoError(t, f.Cluster.WipeProcesses(f.Context, controllers...))
	require.NoError(t, f.Cluster.StartProcesses(f.Context, controllers...))
	time.Sleep(timing.ControllerAbsentAfter)
	require.Contains(t, f.runSection("1. Confirm the state"), "twinkv dr recover-controllers --confirm-controllers-lost dev")
	f.RequireRefusal(2, "this cluster is", "dr", "recover-controllers", "--confirm-controllers-lost", "other")
	require.Contains(t, f.runSection("2. Recover the controllers"), "recovered the controllers from the storage nodes")
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return !status.Degraded && status.StateId == uint64(base.InitialStateID)
	})
	f.load.VerifyHistory()
}

// Both primary voters die in sync, so the secondary voter has every acknowledged write.
func TestMajorityLoss(t *testing.T) {
	f := newFixture(t, majorityLossPage, 8)
	shard := f.findShard()
	f.RequireRefusal(1, "answers with an intact disk", "dr", "recover", "--dead-nodes", shard.Leader, "--confirm-nodes-dead", "dev")
	require.NoError(t, f.Cluster.KillProcesses(f.Context, shard.Leader, shard.PrimaryVoter))
	require.Contains(t, f.runSection("1. List the shards", "DEAD_NODES="+shard.Leader+","+shard.PrimaryVoter), "dry run")
	require.Contains(t, f.runSection("2. Force them"), "forced a recovery")
	forcedShards := f.readReport("recovery-report.json").Shards
	require.NotEmpty(t, forcedShards)
	require.Equal(t, 1, strings.Count(f.runSection("2. Force them"), "forced a recovery"))
	require.Len(t, f.readReport("recovery-report.json").Shards, len(forcedShards))
	f.WaitForStatus(func(status *twinkvv1.Status) bool {
		return status.Mode == "sync" && status.ServingShardCount == status.ShardCount && status.LaggingShardCount+status.UnsettledShardCount == 0
	})
	f.load.VerifyHistory()
}

func TestDemo(t *testing.T) {
	if testing.Short() {
		t.Skip("the demo takes about 30 s")
	}
	t.Parallel()
	result := devtest.RunCommand(t, nil, "demo", "--nodes", "4", "--shards", "32", "--rate", "200")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stdout, "no acknowledged write was lost")
	require.Regexp(t, `Transfers across shards +[1-9]`, result.Stdout)
}

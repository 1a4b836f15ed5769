package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/recovery/verdict"
	"github.com/puvela/twinkv/internal/server/pbjson"
)

func newStatusCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the replication mode and the health of both sites", Args: cobra.NoArgs}
	watch := command.Flags().Bool("watch", false, "print one line, or one JSON document, per interval until interrupted")
	interval := command.Flags().Duration("interval", time.Second, "period of --watch")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *interval <= 0 {
			return cmdutil.NewUsageError("--interval=%s: must be positive", *interval)
		}
		current, _, err := globals.FetchStatus(command.Context())
		if err != nil {
			return err
		}
		if *watch {
			return watchStatus(globals, command, *interval)
		}
		return globals.PrintResult(command, current, func(t *cmdutil.Table) { fillStatusTable(t, current) })
	}
	return command
}

// watchStatus prints a status once per interval. An interrupt is its normal end.
func watchStatus(globals *cmdutil.Globals, command *cobra.Command, interval time.Duration) error {
	ctx := command.Context()
	err := retry.PollUntil(ctx, interval, func() (bool, error) {
		current, _, err := globals.FetchStatus(ctx)
		if err == nil {
			return false, globals.WriteResult(command.OutOrStdout(), current, func(t *cmdutil.Table) { t.AddRow(describeStatus(current)) })
		}
		if ctx.Err() == nil {
			command.PrintErrln("twinkv:", err)
		}
		return false, nil
	})
	if errors.Is(err, context.Cause(ctx)) {
		return nil
	}
	return err
}

func describeStatus(current *twinkvv1.Status) string {
	now := time.Now().Format(time.TimeOnly)
	if current.Stale {
		return now + "  STALE: " + current.Headline
	}
	line := fmt.Sprintf("%s  %-12s state=%d primary=%s", now, current.Mode, current.StateId, current.PrimarySite)
	line += fmt.Sprintf(" serving=%d/%d lagging=%d writes/s=%.0f p99=%.1fms",
		current.ServingShardCount, current.ShardCount, current.LaggingShardCount, current.WritesPerSecond, current.WriteP99Ms)
	if current.WaitingFor != "" {
		return line + "  waiting for " + current.WaitingFor
	}
	if len(current.DegradedReasons) > 0 {
		return line + "  degraded: " + current.DegradedReasons[0]
	}
	return line
}

func fillStatusTable(t *cmdutil.Table, current *twinkvv1.Status) {
	addOptionalRow := func(name, text string) {
		if text != "" {
			t.AddRow(name, text)
		}
	}
	t.AddRow(strings.ToUpper(current.Severity), current.Headline)
	addOptionalRow("Advice", current.Advice)
	t.AddRow("Cluster", fmt.Sprintf("%s, generation %d", current.ClusterName, current.Generation))
	if current.Stale {
		t.AddRow("Mode", "unknown, state unknown")
		t.AddRow("STALE", fmt.Sprintf("answered by %s; last status of a controller leader: %s", current.Source, cmdutil.FormatTimestamp(current.ObservedAt)))
	} else {
		t.AddRow("Mode", fmt.Sprintf("%s, state %d", current.Mode, current.StateId))
	}
	if count := len(current.History); count > 0 && current.History[count-1].StateId == current.StateId {
		t.AddRow("Since", cmdutil.FormatTimestamp(current.History[count-1].Time)+": "+current.History[count-1].Cause)
	}
	addOptionalRow("Waiting for", current.WaitingFor)
	addOptionalRow("Operation", current.Operation)
	if current.Stale {
		// The other figures are from before the contact was lost, or cover only the peers of one node.
		t.AddRow("Sites", fmt.Sprintf("%s (primary) and %s; their nodes, shards and traffic are unknown", current.PrimarySite, current.SecondarySite))
		t.AddRow("Secondary snapshot", describeSecondarySnapshot(current))
	} else {
		addMeasuredRows(t, current)
	}
	for _, reason := range current.DegradedReasons {
		t.AddRow("Degraded", reason)
	}
	for _, notice := range current.Notices {
		t.AddRow("Notice", notice)
	}
	if current.Promotion != nil {
		addPromotionRows(t, current.Promotion)
	}
	cmdutil.AddMissingWritesRows(t, "Missing writes", losses.ListOpen(current))
}

// addPromotionRows omits the summary of a no-data-loss verdict, which would read as a claim about the present.
func addPromotionRows(t *cmdutil.Table, promotion *twinkvv1.PromotionStatus) {
	verdictText := promotion.Verdict
	if promotion.Amended {
		verdictText = "AMENDED to " + verdictText
	}
	t.AddRow("Last promotion", fmt.Sprintf("%s: %s, basis: %s", cmdutil.FormatTimestamp(promotion.PromotedAt), verdictText, promotion.Basis))
	if promotion.Verdict == verdict.PossibleDataLoss {
		t.AddRow("", promotion.Summary)
	}
}

func addMeasuredRows(t *cmdutil.Table, current *twinkvv1.Status) {
	t.AddRow("Primary", describeSite(current, current.PrimarySite))
	t.AddRow("Secondary", describeSite(current, current.SecondarySite))
	if current.Link.GetUp() {
		roundTrip := "unknown"
		if current.Link.RoundTripMs > 0 {
			roundTrip = fmt.Sprintf("%.1f ms", current.Link.RoundTripMs)
		}
		t.AddRow("Link", fmt.Sprintf("%s, round trip %s, %s/s of writes",
			current.Link.State, roundTrip, humanize.Bytes(uint64(current.Link.ForegroundBytesPerSecond))))
	} else {
		t.AddRow("Link", current.Link.GetState())
	}
	t.AddRow("Shards", fmt.Sprintf("%d of %d serving, %d unavailable, %d unprotected, %d lagging, %d blocked",
		current.ServingShardCount, current.ShardCount, current.UnavailableShardCount, current.UnprotectedShardCount,
		current.LaggingShardCount, current.BlockedShardCount))
	if current.ThirdVoterShardCount > 0 {
		t.AddRow("Third voters", fmt.Sprintf("%d shards have a temporary one in site %s", current.ThirdVoterShardCount, current.PrimarySite))
	}
	t.AddRow("Traffic", fmt.Sprintf("%.0f writes/s (%.0f%% in sync, p50 %.1f ms, p99 %.1f ms), %.0f reads/s",
		current.WritesPerSecond, 100*current.SyncFraction, current.WriteP50Ms, current.WriteP99Ms, current.ReadsPerSecond))
	t.AddRow("In one site only", describeSingleSiteWrites(current))
	t.AddRow("Secondary snapshot", describeSecondarySnapshot(current))
	if current.PromotionReady {
		t.AddRow("Promotion check", "passed: site "+current.SecondarySite+" could take over alone")
	} else {
		t.AddRow("Promotion check", "NOT PASSED")
	}
	if current.ArbiterHealth != "" {
		t.AddRow("Arbiter", current.ArbiterHealth+" at "+current.Settings.GetArbiterAddress())
	}
	if current.SyncProvable {
		t.AddRow("Proof of sync", "site "+current.SecondarySite+" needs no evidence from an operator")
	}
	if current.LastBackupAt != nil {
		t.AddRow("Last backup", cmdutil.FormatTimestamp(current.LastBackupAt))
	}
	t.AddRow("Cluster version", current.ClusterVersion)
	if text := describeCatchUp(current.CatchUp); text != "" {
		t.AddRow("Catch-up", text)
	}
}

func describeSingleSiteWrites(current *twinkvv1.Status) string {
	switch {
	case current.AwaitingRejoin:
		return "all data"
	case current.SingleSiteWriteCount != nil:
		return formatWriteBound(*current.SingleSiteWriteCount)
	case current.UnreplicatedWriteCount != nil:
		return "unknown; " + formatWriteBound(*current.UnreplicatedWriteCount) + " if the unreachable disks are intact"
	default:
		return "unknown"
	}
}

func formatWriteBound(count uint64) string {
	if count == 0 {
		return "0 writes"
	}
	return "up to " + controlpb.FormatCount(count, "write")
}

func describeSite(current *twinkvv1.Status, site string) string {
	counts, upCounts := map[string]int{}, map[string]int{}
	for _, node := range current.Nodes {
		if node.Site == site && node.State != "removed" {
			counts[node.Role]++
			if node.Health == controlpb.HealthUp {
				upCounts[node.Role]++
			}
		}
	}
	return fmt.Sprintf("%s: %d of %d storage nodes and %d of %d controllers up", site,
		upCounts[controlpb.RoleStorage], counts[controlpb.RoleStorage], upCounts[controlpb.RoleController], counts[controlpb.RoleController])
}

func describeCatchUp(catchUp *twinkvv1.CatchUpStatus) string {
	if catchUp.GetReplicaCount() == 0 {
		return ""
	}
	text := fmt.Sprintf("%d replicas, %s left, %s/s of a budget of %s/s", catchUp.ReplicaCount, humanize.Bytes(catchUp.RemainingBytes),
		humanize.Bytes(uint64(catchUp.BytesPerSecond)), humanize.Bytes(uint64(catchUp.BudgetBytesPerSecond)))
	if catchUp.Outpaced {
		return text + "; writes outpace it"
	}
	if catchUp.EstimatedFinish != nil {
		return fmt.Sprintf("%s; about %.0f s to go", text, catchUp.EstimatedSeconds)
	}
	return text
}

func warnIfStale(command *cobra.Command, isStale bool) {
	if isStale {
		fmt.Fprintln(command.ErrOrStderr(), "twinkv: no controller leader is reachable, or the other site may have been promoted, so this list may be out of date; "+
			"its state IDs are no evidence for a fence")
	}
}

func newHistoryCommand(globals *cmdutil.Globals) *cobra.Command {
	return &cobra.Command{
		Use: "history", Short: "List the audit log: mode changes, operator actions and replaced disks", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := cmdutil.CallAdmin(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.GetHistoryResponse, error) {
				return admin.GetHistory(ctx, &twinkvv1.GetHistoryRequest{})
			})
			if err != nil {
				return err
			}
			warnIfStale(command, response.Stale)
			return globals.PrintResult(command, pbjson.WrapList(response.Events), func(t *cmdutil.Table) {
				t.AddRow("TIME", "KIND", "STATE", "MODE", "ACTOR", "DETAIL")
				for _, event := range response.Events {
					t.AddRow(cmdutil.FormatTimestamp(event.Time), event.Kind, event.StateId, event.Mode, event.Actor, event.Detail)
				}
			})
		},
	}
}

func newShardCommand(globals *cmdutil.Globals) *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List the intended placement and the actual members of each shard", Args: cobra.NoArgs}
	lagging := list.Flags().Bool("lagging", false, "list only shards that are not current in both sites, with the reason")
	list.RunE = func(command *cobra.Command, _ []string) error {
		response, err := cmdutil.CallAdmin(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.ListShardsResponse, error) {
			return admin.ListShards(ctx, &twinkvv1.ListShardsRequest{Lagging: *lagging, Members: true})
		})
		if err != nil {
			return err
		}
		warnIfStale(command, response.Stale)
		if *lagging && int(response.LaggingShardCount) > len(response.Shards) {
			fmt.Fprintf(command.ErrOrStderr(), "twinkv: listing %d of %d lagging shards\n", len(response.Shards), response.LaggingShardCount)
		}
		return globals.PrintResult(command, pbjson.WrapList(response.Shards), func(t *cmdutil.Table) {
			t.AddRow("SHARD", "LEADER", "PRIMARY VOTER", "SECONDARY VOTER", "LEARNER", "ACTUAL LEADER", "ACTUAL VOTERS", "ACTUAL LEARNERS", "LAG", "REASON")
			for _, shard := range response.Shards {
				t.AddRow(shard.Shard, shard.Leader, shard.PrimaryVoter, shard.SecondaryVoter, shard.Learner,
					shard.CurrentLeader, strings.Join(shard.Voters, ","), strings.Join(shard.Learners, ","), shard.LagEntryCount, shard.Reason)
			}
		})
	}
	command := &cobra.Command{Use: "shard", Short: "Inspect shards"}
	command.AddCommand(list)
	return command
}

func describeSecondarySnapshot(current *twinkvv1.Status) string {
	if current.SecondarySnapshotAgeMs == nil {
		return "unknown"
	}
	age := time.Duration(*current.SecondarySnapshotAgeMs) * time.Millisecond
	return fmt.Sprintf("%s old, %s", age.Round(100*time.Millisecond), current.SecondarySnapshot)
}

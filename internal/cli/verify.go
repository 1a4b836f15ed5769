package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/ops/verify"
)

const (
	// maxListedShardCount bounds the shards in the table. JSON lists all.
	maxListedShardCount    = 20
	verifyProgressInterval = 5 * time.Second
)

func newVerifyCommand(globals *cmdutil.Globals) *cobra.Command {
	var shards []uint
	var options verify.Options
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare the checksums of all replicas of every shard",
		Long: "Hashes every replica of each shard at the same log index, while the cluster keeps serving.\n" +
			"It fails unless every shard has members in both sites, and all of them answer with the same checksum.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.ApplyTimeout < time.Millisecond || options.ApplyTimeout > verify.MaxApplyTimeout {
				return cmdutil.NewUsageError("--apply-timeout=%s: must be from 1ms to %s", options.ApplyTimeout, verify.MaxApplyTimeout)
			}
			status, endpoints, err := globals.FetchStatus(command.Context())
			if err != nil {
				return err
			}
			if status.ShardCount == 0 || len(status.Nodes) == 0 {
				return fmt.Errorf("node=%s does not know the cluster's nodes and shards yet", status.Source)
			}
			options.Dial = endpoints.DialWithKeepalive
			for _, shard := range shards {
				if shard >= uint(status.ShardCount) {
					return cmdutil.NewUsageError("--shard=%d: must be below the shard count, %d", shard, status.ShardCount)
				}
				options.Shards = append(options.Shards, uint32(shard))
			}
			return runVerify(command, globals, status, options)
		},
	}
	command.Flags().UintSliceVar(&shards, "shard", nil, "shards to verify, separated by commas (default: all)")
	command.Flags().BoolVar(&options.AllowSingleSite, "allow-single-site", false, "pass shards whose members are all in one site, as before a rejoin")
	command.Flags().DurationVar(&options.ApplyTimeout, "apply-timeout", 5*time.Second, "how long to wait for a node, or for a lagging replica")
	return command
}

func runVerify(command *cobra.Command, globals *cmdutil.Globals, status *twinkvv1.Status, options verify.Options) error {
	reportedAt := time.Now()
	options.ReportProgress = func(decidedCount, shardCount int) {
		if time.Since(reportedAt) >= verifyProgressInterval {
			reportedAt = time.Now()
			fmt.Fprintf(command.ErrOrStderr(), "verified %d of %d shards\n", decidedCount, shardCount)
		}
	}
	report, err := verify.CompareReplicas(command.Context(), status, options)
	if err != nil {
		return err
	}
	if err := globals.PrintResult(command, report, func(t *cmdutil.Table) { fillVerifyTable(t, report) }); err != nil {
		return err
	}
	if report.MatchingCount != report.ShardCount {
		return fmt.Errorf("of %d shards, %d differ and %d could not be compared", report.ShardCount, report.MismatchedCount, report.IncompleteCount)
	}
	return nil
}

func fillVerifyTable(t *cmdutil.Table, report *verify.Report) {
	t.AddRow("SHARDS", "MATCHING", "MISMATCHED", "INCOMPLETE", "REPLICAS", "KEYS", "BYTES")
	t.AddRow(report.ShardCount, report.MatchingCount, report.MismatchedCount, report.IncompleteCount, report.ReplicaCount, report.KeyCount, report.DataBytes)
	if len(report.Shards) > 0 {
		t.AddRow()
		t.AddRow("SHARD", "OUTCOME", "CHECKSUMS", "MISSING")
	}
	listedCount := 0
	for _, outcome := range []verify.Outcome{verify.OutcomeMismatch, verify.OutcomeIncomplete} {
		for _, shard := range report.Shards {
			if shard.Outcome != outcome || listedCount == maxListedShardCount {
				continue
			}
			listedCount++
			var checksums []string
			for _, replica := range shard.Replicas {
				checksums = append(checksums, replica.Node+"="+replica.Checksum)
			}
			missing := strings.Join(shard.MissingNodes, " ")
			if missing == "" && shard.MissingSite != "" {
				missing = "site " + shard.MissingSite
			}
			t.AddRow(shard.Shard, shard.Outcome, strings.Join(checksums, " "), missing)
		}
	}
	if listedCount < len(report.Shards) {
		t.AddRow(fmt.Sprintf("and %d more; --output=json lists all", len(report.Shards)-listedCount))
	}
	for _, failure := range report.NodeErrors {
		t.AddRow(failure)
	}
}

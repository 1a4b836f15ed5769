package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/ops/adminclient"
	"github.com/puvela/twinkv/internal/ops/failoverclient"
	"github.com/puvela/twinkv/internal/ops/retry"
	"github.com/puvela/twinkv/internal/ops/salvage"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/recordloss"
)

// salvageReport is the output of salvage.
type salvageReport struct {
	Shards []salvageShard `json:"shards"`
	// AbortedParts are the writes that the salvages drop in other shards.
	AbortedParts []abortedPart `json:"aborted_parts"`
	// Token identifies exactly these losses. It is empty if no shard can be salvaged.
	Token       string `json:"token"`
	IsConfirmed bool   `json:"confirmed"`

	// losses are those of the Shards without a Refusal.
	losses []salvage.ShardLoss
}

type salvageShard struct {
	Shard   uint32   `json:"shard"`
	Node    string   `json:"node"`
	Lost    []string `json:"lost"`
	Refusal string   `json:"refusal,omitempty"`
	// RevokesRetries is set if a retry of an earlier write to a lost key will fail.
	RevokesRetries bool `json:"revokes_retries"`
}

type abortedPart struct {
	Shard uint32   `json:"shard"`
	Lost  []string `json:"lost"`
}

func newSalvageCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "salvage",
		Short: "List the unreadable keys of shards without an intact replica, or confirm their loss",
		Long: "Without --confirm-loss, it changes nothing. With it, the damaged replicas of each shard are combined. The listed\n" +
			"records, which none of them can supply, are deleted, and the loss is recorded in the audit log.",
		Args: cobra.NoArgs,
	}
	token := command.Flags().String("confirm-loss", "", "the token of a listing whose records may be deleted")
	command.RunE = func(command *cobra.Command, _ []string) error { return runSalvage(command, globals, *token) }
	return command
}

func runSalvage(command *cobra.Command, globals *cmdutil.Globals, token string) error {
	ctx := command.Context()
	status, endpoints, err := globals.FetchStatus(ctx)
	if err != nil {
		return err
	}
	coordinator := &salvage.Coordinator{Nodes: map[base.NodeID]salvage.Node{}, Sleep: func(duration time.Duration) error {
		time.Sleep(duration)
		return ctx.Err()
	}}
	coordinator.RecordSkippedRemoval = failoverclient.NewCoordinator(ctx, endpoints, cmdutil.DescribeLocalUser()).RecordSkippedRemoval
	coordinator.MayHaveReapplied = func() bool { return mayHaveReapplied(globals, command) }
	namesByID := map[base.NodeID]string{}
	for _, node := range status.Nodes {
		if node.Role != "storage" || node.State == "removed" || node.Health != "up" {
			continue
		}
		connection, err := endpoints.DialWithKeepalive(node.GrpcAddress)
		if err != nil {
			return fmt.Errorf("node=%s: %w", node.Name, err)
		}
		defer connection.Close()
		id := base.NodeID(node.Id)
		namesByID[id] = node.Name
		coordinator.Nodes[id] = salvage.RemoteNode{Context: ctx, Client: adminpb.NewSalvageClient(connection)}
	}
	var losses []salvage.ShardLoss
	for _, id := range slices.Sorted(maps.Keys(namesByID)) {
		found, err := coordinator.FindLosses(id)
		if err != nil {
			return fmt.Errorf("node=%s: %w", namesByID[id], err)
		}
		losses = append(losses, found...)
	}
	salvage.RefuseBlockedShards(losses)
	report := makeSalvageReport(losses, namesByID)
	if command.Flags().Changed("confirm-loss") {
		if token == "" || token != report.Token {
			return fmt.Errorf("--confirm-loss=%q does not match the current losses: run 'twinkv salvage' and review them", token)
		}
		if err := coordinator.SalvageShards(report.losses); err != nil {
			return fmt.Errorf("%w; the shard may serve nothing until you run 'twinkv salvage' again", err)
		}
		report.IsConfirmed = true
	}
	return globals.PrintResult(command, report, report.fillTable)
}

func makeSalvageReport(losses []salvage.ShardLoss, namesByID map[base.NodeID]string) *salvageReport {
	slices.SortFunc(losses, func(a, b salvage.ShardLoss) int { return cmp.Compare(a.Shard, b.Shard) })
	report, lossesByShard := &salvageReport{Shards: []salvageShard{}, AbortedParts: []abortedPart{}}, map[base.ShardID]recordloss.Loss{}
	abortedByShard := map[base.ShardID]recordloss.Loss{}
	for _, loss := range losses {
		shard := salvageShard{Shard: uint32(loss.Shard), Node: namesByID[loss.GetLeader()], Lost: []string{}}
		if loss.Refusal != nil {
			shard.Refusal = loss.Refusal.Error()
		} else {
			shard.Lost, shard.RevokesRetries = loss.Plan.Loss.DescribeRanges(), loss.Plan.Loss.HasKeys()
			lossesByShard[loss.Shard], report.losses = loss.Plan.Loss, append(report.losses, loss)
			for other, keys := range loss.AbortedParts {
				abortedByShard[other] = recordloss.Merge(abortedByShard[other], keys)
			}
		}
		report.Shards = append(report.Shards, shard)
	}
	for _, shard := range slices.Sorted(maps.Keys(abortedByShard)) {
		report.AbortedParts = append(report.AbortedParts, abortedPart{uint32(shard), abortedByShard[shard].DescribeRanges()})
		lossesByShard[shard] = recordloss.Merge(lossesByShard[shard], abortedByShard[shard])
	}
	report.Token = recordloss.ComputeToken(lossesByShard)
	return report
}

func (r *salvageReport) fillTable(t *cmdutil.Table) {
	if len(r.Shards) == 0 {
		t.AddRow("No shard has a damaged leader.")
		return
	}
	t.AddRow("SHARD", "NODE", "LOST")
	for _, shard := range r.Shards {
		if shard.Refusal != "" {
			t.AddRow(shard.Shard, shard.Node, "not salvaged: "+shard.Refusal)
			continue
		}
		for _, record := range slices.Concat(shard.Lost, []string{"the history"}) {
			t.AddRow(shard.Shard, shard.Node, record)
		}
		if shard.RevokesRetries {
			t.AddRow(shard.Shard, shard.Node, "the results of earlier writes to these keys: their retries fail")
		}
	}
	for _, part := range r.AbortedParts {
		for _, record := range part.Lost {
			t.AddRow(part.Shard, "-", record)
		}
	}
	switch {
	case r.IsConfirmed:
		t.AddRow("The shards are salvaged. If the alarm replica-damaged stays, run 'twinkv salvage' again.")
	case r.Token != "":
		t.AddRow("Nothing has changed. To delete these records: twinkv salvage --confirm-loss " + r.Token)
	}
}

// mayHaveReapplied returns false if the controller leader knows that no apply, restore or revert has run since the last promotion.
func mayHaveReapplied(globals *cmdutil.Globals, command *cobra.Command) bool {
	var history *twinkvv1.GetHistoryResponse
	err := retry.RunAttempts(command.Context(), adminclient.CallTimeout, func() (isRetryable bool, err error) {
		history, err = cmdutil.CallAdmin(globals, command, func(ctx context.Context, admin twinkvv1.AdminClient) (*twinkvv1.GetHistoryResponse, error) {
			return admin.GetHistory(ctx, &twinkvv1.GetHistoryRequest{})
		})
		if history.GetStale() {
			err = errors.New("no controller leader answered")
		}
		return true, err
	})
	return err != nil || !history.HasOnlyClientRequests
}

package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/server/adminpb"
)

// lossTokenSize is the number of hash bytes in the token of a salvageReport.
const lossTokenSize = 8

func init() { registerCommand(newSalvageCommand) }

// salvageReport is the output of salvage.
type salvageReport struct {
	Shards []salvageShard `json:"shards"`
	// Token identifies exactly these losses. It is empty if no shard can be salvaged.
	Token       string `json:"token"`
	IsConfirmed bool   `json:"confirmed"`
}

type salvageShard struct {
	Shard   uint32   `json:"shard"`
	Node    string   `json:"node"`
	Lost    []string `json:"lost"`
	Refusal string   `json:"refusal,omitempty"`

	plan   []byte
	client adminpb.SalvageClient
}

func newSalvageCommand(globals *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "salvage",
		Short: "List the unreadable keys of shards without an intact replica, or confirm their loss",
		Long: "Without --confirm-loss, it changes nothing. With it, the listed keys and request IDs are deleted, the loss is\n" +
			"recorded in the audit log, and all other keys of those shards are served and replicated again.",
		Args: cobra.NoArgs,
	}
	token := command.Flags().String("confirm-loss", "", "the token of a listing whose records may be deleted")
	command.RunE = func(command *cobra.Command, _ []string) error { return runSalvage(command, globals, *token) }
	return command
}

func runSalvage(command *cobra.Command, globals *globalFlags, token string) error {
	ctx := command.Context()
	status, endpoints, err := globals.fetchStatus(ctx)
	if err != nil {
		return err
	}
	report := &salvageReport{Shards: []salvageShard{}}
	for _, node := range status.Nodes {
		if node.Role != "storage" || node.State == "removed" || node.Health != "up" {
			continue
		}
		connection, err := endpoints.Dial(node.GrpcAddress)
		if err == nil {
			defer connection.Close()
			err = report.addLosses(ctx, node.Name, adminpb.NewSalvageClient(connection))
		}
		if err != nil {
			return fmt.Errorf("node=%s: %w", node.Name, err)
		}
	}
	report.computeToken()
	if command.Flags().Changed("confirm-loss") {
		if err := report.confirmLosses(ctx, token); err != nil {
			return err
		}
	}
	return globals.printResult(command, report, report.fillTable)
}

func (r *salvageReport) addLosses(ctx context.Context, nodeName string, client adminpb.SalvageClient) error {
	response, err := client.FindLosses(ctx, &adminpb.FindLossesRequest{})
	for _, loss := range response.GetLosses() {
		r.Shards = append(r.Shards, salvageShard{
			Shard: loss.Shard, Node: nodeName, Lost: append([]string{}, loss.Records...), Refusal: loss.Refusal,
			plan: loss.Plan, client: client,
		})
	}
	return err
}

func (r *salvageReport) computeToken() {
	slices.SortFunc(r.Shards, func(a, b salvageShard) int { return cmp.Compare(a.Shard, b.Shard) })
	digest := sha256.New()
	for _, shard := range r.Shards {
		if shard.Refusal == "" {
			fmt.Fprintf(digest, "%d %x\n", shard.Shard, shard.plan)
			r.Token = hex.EncodeToString(digest.Sum(nil)[:lossTokenSize])
		}
	}
}

func (r *salvageReport) confirmLosses(ctx context.Context, token string) error {
	if token == "" || token != r.Token {
		return fmt.Errorf("--confirm-loss=%q does not match the current losses: run 'twinkv salvage' and review them", token)
	}
	for _, shard := range r.Shards {
		if shard.Refusal != "" {
			continue
		}
		if _, err := shard.client.ConfirmLoss(ctx, &adminpb.ConfirmLossRequest{Shard: shard.Shard, Plan: shard.plan}); err != nil {
			return fmt.Errorf("shard=%d, after the lower shards were confirmed: %w", shard.Shard, err)
		}
	}
	r.IsConfirmed = true
	return nil
}

func (r *salvageReport) fillTable(t *table) {
	if len(r.Shards) == 0 {
		t.addRow("No shard has a damaged leader.")
		return
	}
	t.addRow("SHARD", "NODE", "LOST")
	for _, shard := range r.Shards {
		if shard.Refusal != "" {
			t.addRow(shard.Shard, shard.Node, "not salvaged: "+shard.Refusal)
			continue
		}
		for _, record := range slices.Concat(shard.Lost, []string{"the history"}) {
			t.addRow(shard.Shard, shard.Node, record)
		}
	}
	switch {
	case r.IsConfirmed:
		t.addRow("The loss is confirmed. If the alarm replica-damaged stays, run 'twinkv salvage' again.")
	case r.Token != "":
		t.addRow("Nothing has changed. To delete these records: twinkv salvage --confirm-loss " + r.Token)
	}
}

package dr

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/internal/recovery/commitaudit"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

const (
	auditConcurrency = 32
	// maxAuditRowCount bounds the writes in the table. JSON output lists all of them.
	maxAuditRowCount = 50
)

// auditReport is the output of `dr audit`.
type auditReport struct {
	// The transactions before UnknownBefore are not audited, because UnknownShard lacks that history.
	UnknownBefore time.Time            `json:"unknown_before,omitzero"`
	UnknownShard  *base.ShardID        `json:"unknown_shard,omitempty"`
	AsOf          time.Time            `json:"as_of"`
	Transactions  []auditedTransaction `json:"transactions"`
}

type auditedTransaction struct {
	Attempt        string         `json:"attempt"`
	RequestID      *string        `json:"request_id,omitempty"`
	BinaryID       []byte         `json:"request_id_base64,omitempty"`
	MissingShards  []base.ShardID `json:"missing_shards,omitempty"`
	RepeatedShards []base.ShardID `json:"repeated_shards,omitempty"`
	Writes         []auditedWrite `json:"writes"`
	requestID      []byte
}

// auditedWrite has taken effect, with Version.
type auditedWrite struct {
	Shard   base.ShardID `json:"shard"`
	Version base.Version `json:"version"`
	jsonapi.Key
	jsonapi.Value
	Delete bool   `json:"delete,omitempty"`
	Add    *int64 `json:"add,omitempty"`
	key    []byte
}

func newAuditCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "List the multi-tag transactions that a recovery has kept in only some shards",
		Long: "Audit compares the histories of all shards, and changes nothing. It exits with 1 if it lists a transaction.\n" +
			"Run it within history_retention of the recovery.",
		Args: cobra.NoArgs,
	}
	options := backup.Options{Concurrency: auditConcurrency}
	command.Flags().DurationVar(&options.RetryTimeout, "retry-timeout", time.Minute, "how long a shard may stay unavailable")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.RetryTimeout < 0 {
			return cmdutil.NewUsageError("--retry-timeout=%s: must not be negative", options.RetryTimeout)
		}
		cluster, err := globals.ResolveBackupCluster(command)
		if err != nil {
			return err
		}
		if cluster.Client, err = globals.ConnectClient(command.Context()); err != nil {
			return err
		}
		defer cluster.Client.Close()
		audit, err := backup.AuditCommits(command.Context(), cluster, options)
		if err != nil {
			return err
		}
		report := makeAuditReport(audit)
		if err := globals.PrintResult(command, report, report.fillTable); err != nil || len(report.Transactions) == 0 {
			return err
		}
		return fmt.Errorf("%d transactions are partial or repeated: complete or reverse each with a new write", len(report.Transactions))
	}
	return command
}

func makeAuditReport(audit *backup.CommitAudit) *auditReport {
	report := &auditReport{AsOf: audit.SnapshotTime, Transactions: []auditedTransaction{}}
	if start := audit.HistoryStart; start != nil {
		report.UnknownBefore, report.UnknownShard = start.Time, &start.Shard
	}
	for _, broken := range audit.Broken {
		audited := auditedTransaction{
			Attempt: broken.Attempt.String(), requestID: broken.RequestID, MissingShards: broken.MissingShards, RepeatedShards: broken.RepeatedShards,
			Writes: []auditedWrite{},
		}
		if len(broken.RequestID) > 0 {
			audited.RequestID, audited.BinaryID = jsonapi.EncodeBytes(broken.RequestID)
		}
		for _, part := range broken.Parts {
			for _, write := range part.Writes {
				audited.Writes = append(audited.Writes, makeAuditedWrite(&part, &write))
			}
		}
		report.Transactions = append(report.Transactions, audited)
	}
	return report
}

func makeAuditedWrite(part *commitaudit.Part, write *command.Write) auditedWrite {
	audited := auditedWrite{Shard: part.Shard, Version: part.Version, key: write.Key, Delete: write.Delete}
	audited.Key.Text, audited.Key.Binary = jsonapi.EncodeBytes(write.Key)
	if write.Add != nil {
		audited.Add = &write.Add.Amount
	} else if !write.Delete {
		audited.Value.Text, audited.Value.Binary = jsonapi.EncodeBytes(write.Value)
	}
	return audited
}

func (r *auditReport) fillTable(t *cmdutil.Table) {
	t.AddRow("Audited until:", r.AsOf.Format(time.RFC3339))
	if r.UnknownShard != nil {
		t.AddRow("Unknown before:", fmt.Sprintf("%s, where the history of shard %d starts", r.UnknownBefore.Format(time.RFC3339), *r.UnknownShard))
	}
	t.AddRow("Partial or repeated transactions:", len(r.Transactions))
	if len(r.Transactions) == 0 {
		return
	}
	t.AddRow()
	t.AddRow("ATTEMPT", "REQUEST ID", "MISSING SHARDS", "REPEATED SHARDS", "WRITTEN KEY", "WRITE")
	rowCount := 0
	for _, audited := range r.Transactions {
		for _, write := range audited.Writes {
			if rowCount++; rowCount <= maxAuditRowCount {
				t.AddRow(audited.Attempt, fmt.Sprintf("%.64q", audited.requestID), cmdutil.FormatList(audited.MissingShards),
					cmdutil.FormatList(audited.RepeatedShards), fmt.Sprintf("%.64q", write.key), write.describeEffect())
			}
		}
	}
	if rowCount > maxAuditRowCount {
		t.AddRow(fmt.Sprintf("and %d more writes; --output=json lists all of them", rowCount-maxAuditRowCount))
	}
}

func (w *auditedWrite) describeEffect() string {
	switch {
	case w.Add != nil:
		return fmt.Sprintf("add %d", *w.Add)
	case w.Delete:
		return "delete"
	default:
		return "put"
	}
}

package keys

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	shardcommand "github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

// writeSession adds the flags that every write accepts.
type writeSession struct {
	*clientSession
	requestID        string
	ifRecoveryToken  string
	requireBothSites bool
	ifVersion        uint64
	ifAbsent         bool
}

func newWriteSession(globals *cmdutil.Globals, command *cobra.Command) *writeSession {
	session := &writeSession{clientSession: newClientSession(globals, command)}
	command.Flags().StringVar(&session.requestID, "request-id", "", "a repetition with the same ID applies once and returns the first result")
	command.Flags().BoolVar(&session.requireBothSites, "require-both-sites", false, "succeed only once a replica in each site holds the write, in any mode")
	command.Flags().StringVar(&session.ifRecoveryToken, "if-recovery-token", "",
		"write only if no promotion or forced recovery has followed the response with this recovery_token")
	return session
}

func (s *writeSession) addConditionFlags() {
	s.command.Flags().Uint64Var(&s.ifVersion, "if-version", 0, "write only if the key has this version")
	s.command.Flags().BoolVar(&s.ifAbsent, "if-absent", false, "write only if the key is absent")
	s.command.MarkFlagsMutuallyExclusive("if-version", "if-absent")
}

// commitTransaction applies the flags to transaction, commits it and prints the acknowledgment.
func (s *writeSession) commitTransaction(transaction *client.Transaction) error {
	if s.ifAbsent || s.command.Flags().Changed("if-version") {
		client.IfVersion(s.ifVersion)(transaction)
	}
	if s.command.Flags().Changed("request-id") {
		if len(transaction.RequestID) > 0 && string(transaction.RequestID) != s.requestID {
			return cmdutil.NewUsageError("--request-id=%q differs from the document's request_id=%q", s.requestID, transaction.RequestID)
		}
		transaction.RequestID = []byte(s.requestID)
	}
	if s.command.Flags().Changed("if-recovery-token") {
		if err := jsonapi.SetRecoveryCondition(transaction, s.ifRecoveryToken); err != nil {
			return cmdutil.NewUsageError("--if-recovery-token: %v", err)
		}
	}
	transaction.RequireBothSites = transaction.RequireBothSites || s.requireBothSites
	return s.runWithClient(func(ctx context.Context, connected *client.Client) error {
		result, err := connected.Commit(ctx, transaction)
		if err != nil {
			return err
		}
		return s.PrintResult(s.command, jsonapi.WriteResult(result), func(rows *cmdutil.Table) {
			columns := []any{"VERSION", "SHARD", "STATE ID", "MODE", "BOTH SITES"}
			cells := []any{formatVersion(result), result.Shard, result.StateID, result.Mode, result.BothSites}
			if len(result.Counters) > 0 {
				columns, cells = append(columns, "COUNTERS"), append(cells, fmt.Sprint(result.Counters))
			}
			if len(result.Parts) > 0 {
				columns, cells = append(columns, "PARTS"), append(cells, formatParts(result.Parts))
			}
			rows.AddRow(columns...)
			rows.AddRow(cells...)
		})
	})
}

// formatVersion returns a dash for a multi-tag transaction.
func formatVersion(result client.WriteResult) string {
	if result.Version == 0 {
		return "-"
	}
	return strconv.FormatUint(result.Version, 10)
}

// formatParts returns SHARD:VERSION for each part.
func formatParts(parts []client.Part) string {
	texts := make([]string, len(parts))
	for index, part := range parts {
		texts[index] = fmt.Sprintf("%d:%d", part.Shard, part.Version)
	}
	return strings.Join(texts, ",")
}

func newPutCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:     "put KEY (VALUE | --value-file FILE)",
		Short:   "Set a key",
		Example: "  twinkv put '{acct-7}/balance' 100 --if-absent\n  twinkv put statement --value-file statement.pdf",
	}
	session := newWriteSession(globals, command)
	session.addConditionFlags()
	valuePath := command.Flags().String("value-file", "", "read the value from this file, or from stdin if it is -")
	ttlText := command.Flags().String("ttl", "", "remove the key once this `duration` has passed, such as 90s or 720h (default: never)")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *valuePath != "" {
			return cobra.ExactArgs(1)(command, arguments)
		}
		return cobra.ExactArgs(2)(command, arguments)
	}
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		var ttl time.Duration
		if command.Flags().Changed("ttl") {
			if ttl, err = shardcommand.ParseTTL(*ttlText); err != nil {
				return cmdutil.NewUsageError("--%w", err)
			}
		}
		var value []byte
		if *valuePath == "" {
			value = []byte(arguments[1])
		} else if value, err = session.readInput(*valuePath, client.MaxValueSize); err != nil {
			return err
		}
		return session.commitTransaction(client.NewPut([]byte(arguments[0]), value, client.WithTTL(ttl)))
	}
	return command
}

func newDeleteCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{Use: "delete KEY", Aliases: []string{"del"}, Short: "Delete a key", Args: cobra.ExactArgs(1)}
	session := newWriteSession(globals, command)
	session.addConditionFlags()
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return session.commitTransaction(client.NewDelete([]byte(arguments[0])))
	}
	return command
}

// readDocument decodes the file that arguments names, or stdin.
func readDocument[T any](session *clientSession, arguments []string, decode func([]byte) (T, error)) (document T, err error) {
	data, err := session.readInput(append(arguments, "-")[0], jsonapi.MaxDocumentSize)
	if err != nil {
		return document, err
	}
	if document, err = decode(data); err != nil {
		return document, cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
	}
	return document, nil
}

func newTransactionCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "txn [FILE]",
		Short: "Apply conditions and writes on any keys atomically",
		Long:  "Apply conditions and writes on any keys atomically. The JSON document comes from FILE or stdin.",
		Example: `  twinkv txn <<'END'
  {"conditions": [{"key": "{acct-7}/hold/9", "version": 42}, {"key": "{acct-7}/outbox/9", "absent": true}],
   "writes": [{"key": "{acct-7}/balance", "add": -30, "min": 0}, {"key": "{acct-7}/outbox/9", "value": "pay 30", "ttl": "720h"},
              {"key": "{acct-7}/hold/9", "delete": true}]}
END`,
		Args: cobra.MaximumNArgs(1),
	}
	session := newWriteSession(globals, command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		transaction, err := readDocument(session.clientSession, arguments, jsonapi.DecodeTransaction)
		if err != nil {
			return err
		}
		return session.commitTransaction(transaction)
	}
	return command
}

func newBatchCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "batch [FILE]",
		Short: "Run independent operations on any shards, with one result each",
		Long:  "Run independent operations on any shards, with one result each. The JSON document comes from FILE or stdin.",
		Example: `  twinkv batch <<'END'
  {"operations": [{"put": {"key": "a", "value": "1", "if_absent": true}}, {"get": {"key": "b"}}, {"delete": {"key": "c"}}]}
END`,
		Args: cobra.MaximumNArgs(1),
	}
	session := newClientSession(globals, command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		operations, err := readDocument(session, arguments, jsonapi.DecodeBatch)
		if err != nil {
			return err
		}
		return session.runWithClient(func(ctx context.Context, connected *client.Client) error {
			results, err := connected.RunBatch(ctx, operations)
			if err != nil {
				return err
			}
			err = globals.PrintResult(command, jsonapi.MakeBatchResult(operations, results), func(rows *cmdutil.Table) {
				addBatchRows(rows, operations, results)
			})
			return cmp.Or(findBatchFailure(results), err)
		})
	}
	return command
}

func addBatchRows(rows *cmdutil.Table, operations []client.Operation, results []client.OperationResult) {
	rows.AddRow("INDEX", "RESULT", "VERSION", "DETAIL")
	for index, result := range results {
		switch {
		case result.Err != nil:
			rows.AddRow(index, client.GetCode(result.Err), "-", result.Err)
		case operations[index].Transaction != nil:
			detail := fmt.Sprintf("state_id=%d mode=%s", result.Write.StateID, result.Write.Mode)
			if len(result.Write.Counters) > 0 {
				detail += fmt.Sprintf(" counters=%d", result.Write.Counters)
			}
			if len(result.Write.Parts) > 0 {
				detail += " parts=" + formatParts(result.Write.Parts)
			}
			rows.AddRow(index, "written", formatVersion(result.Write), detail)
		default:
			rows.AddRow(index, "found", result.Item.Version, string(result.Item.Value))
		}
	}
}

// findBatchFailure returns the first failure with an unknown outcome, or else the first failure other
// than an absent key.
func findBatchFailure(results []client.OperationResult) (failure error) {
	for index, result := range results {
		if result.Err == nil || client.GetCode(result.Err) == client.CodeNotFound {
			continue
		}
		if failure == nil || client.IsOutcomeUnknown(result.Err) && !client.IsOutcomeUnknown(failure) {
			failure = fmt.Errorf("operations[%d]: %w", index, result.Err)
		}
	}
	return failure
}

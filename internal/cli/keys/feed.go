package keys

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/ops/agefile"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

func newFeedCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "feed",
		Short: "Print every change as JSON Lines",
		Long: "Print each transaction as one JSON line, and a cursor at each snapshot. Store a cursor together with the effects of the lines\n" +
			"before it, and continue from it. Without --cursor or --snapshot, the feed starts with the cursor of a new snapshot.\n" +
			"\"twinkv settings set --feed-retention 24h\" enables the feed.",
		Example: "  twinkv feed --prefix payments/\n  twinkv feed --snapshot \"$first\" --until \"$last\" > changes.jsonl",
		Args:    cobra.NoArgs,
	}
	session, flags := newClientSession(globals, command), command.Flags()
	flags.Lookup("timeout").Usage = "fail if no replica of some shard has answered for this long (default: retry without limit)"
	prefix := flags.String("prefix", "", "print only the writes of keys with this prefix")
	cursor := flags.String("cursor", "", "continue after the line with this `CURSOR`")
	snapshot := flags.String("snapshot", "", "start after the snapshot with this `TOKEN`, such as that of an export")
	until := flags.String("until", "", "exit after the cursor of the snapshot with this `TOKEN`")
	includesSingleSite := flags.Bool("include-single-site", false, "also print changes that a promotion can drop, and then a rollback line")
	command.MarkFlagsMutuallyExclusive("cursor", "snapshot")
	var recipients agefile.Recipients
	cmdutil.AddEncryptFlag(command, &recipients)
	command.RunE = func(*cobra.Command, []string) error {
		if flags.Changed("cursor") && *cursor == "" { // As from an unset shell variable. It would skip all changes up to now.
			return cmdutil.NewUsageError("--cursor: must not be empty")
		}
		options, err := client.ParseFeedSnapshots(*snapshot, *until)
		if err != nil {
			return attachClientExitCode(err)
		}
		options.Prefix, options.Cursor, options.IncludeSingleSite, options.RetryTimeout = []byte(*prefix), *cursor, *includesSingleSite, session.timeout
		return session.runWithClient(func(ctx context.Context, connected *client.Client) error {
			output, err := recipients.NewWriter(command.OutOrStdout())
			if err != nil {
				return err
			}
			// Each part of a feed is valid up to its last cursor, so an encrypted file gets its end also after a failure.
			return errors.Join(printFeed(ctx, connected, options, output), output.Close())
		})
	}
	return command
}

func printFeed(ctx context.Context, connected *client.Client, options client.FeedOptions, output io.Writer) error {
	var buffer []byte
	for events, err := range connected.ReadFeedPages(ctx, options) {
		if err != nil {
			return err
		}
		buffer = jsonapi.AppendFeedLines(buffer[:0], events)
		if _, err := output.Write(cmdutil.EscapeJSONControls(buffer)); err != nil {
			return fmt.Errorf("write the feed: %w", err)
		}
	}
	return nil
}

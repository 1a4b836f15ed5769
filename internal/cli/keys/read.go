package keys

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/ops/bulk"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

// itemTable has a column for the expiry from the first page on that has a key with a ttl.
type itemTable struct{ hasHeader, hasExpiry bool }

func (t *itemTable) addItemRows(rows *cmdutil.Table, items ...client.Item) {
	if !t.hasExpiry && slices.ContainsFunc(items, func(item client.Item) bool { return !item.ExpiresAt.IsZero() }) {
		t.hasHeader, t.hasExpiry = false, true
	}
	addRow := func(key, version, expiry, value any) {
		if t.hasExpiry {
			rows.AddRow(key, version, expiry, value)
		} else {
			rows.AddRow(key, version, value)
		}
	}
	if !t.hasHeader {
		t.hasHeader = true
		addRow("KEY", "VERSION", "EXPIRES AT", "VALUE")
	}
	for _, item := range items {
		expiry := "-"
		if !item.ExpiresAt.IsZero() {
			expiry = item.ExpiresAt.Format(time.RFC3339)
		}
		addRow(string(item.Key), item.Version, expiry, string(item.Value))
	}
}

// addBothSitesFlag adds --require-both-sites to a read command, and returns the function that applies it.
func addBothSitesFlag(command *cobra.Command) (selectView func(*client.Client) *client.Client) {
	isRequired := command.Flags().Bool("require-both-sites", false,
		"succeed only once a replica in each site holds the result, so that it survives a promotion")
	return func(connected *client.Client) *client.Client {
		if *isRequired {
			return connected.WithBothSites()
		}
		return connected
	}
}

// addReadFlags adds the flags that select what a read command reads. It returns runWithClient for that view.
func addReadFlags(session *clientSession) (runWithView func(run func(context.Context, *client.Client) error) error) {
	selectView, flags := addBothSitesFlag(session.command), session.command.Flags()
	token := flags.String("snapshot", "", "read the snapshot with this `TOKEN` from \"twinkv snapshot create\"")
	asOf := flags.String("as-of", "", "read the last snapshot that was taken at or before this `RFC3339` time")
	return func(run func(context.Context, *client.Client) error) error {
		return session.runWithClient(func(ctx context.Context, connected *client.Client) error {
			view, err := selectView(connected).SelectSnapshot(ctx, *token, *asOf)
			if err != nil {
				return err
			}
			return run(ctx, view)
		})
	}
}

func newGetCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{Use: "get KEY", Short: "Read a key", Args: cobra.ExactArgs(1)}
	session := newClientSession(globals, command)
	runWithView := addReadFlags(session)
	raw := command.Flags().Bool("raw", false, "print exactly the bytes of the value")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return runWithView(func(ctx context.Context, view *client.Client) error {
			item, err := view.Get(ctx, []byte(arguments[0]))
			if err != nil {
				return fmt.Errorf("key=%.64q: %w", arguments[0], err)
			}
			if *raw {
				_, err = command.OutOrStdout().Write(item.Value)
				return err
			}
			return globals.PrintResult(command, jsonapi.MakeItem(item), func(rows *cmdutil.Table) {
				new(itemTable).addItemRows(rows, item)
			})
		})
	}
	return command
}

// addScanFlags adds the flags that scan and export share, and replaces the GC percent of newClientSession.
func addScanFlags(command *cobra.Command) *client.ScanOptions {
	options := &client.ScanOptions{}
	command.PreRun = func(*cobra.Command, []string) { debug.SetGCPercent(scanGCPercent) }
	command.Flags().Var((*keyFlag)(&options.Start), "start", "skip the keys below this one")
	command.Flags().Var((*keyFlag)(&options.End), "end", "skip this key and those above it")
	command.Flags().BoolVar(&options.Unordered, "unordered", false, "read shard by shard, which is cheaper for many keys")
	return options
}

// keyFlag is a pflag.Value that takes the bytes of its argument.
type keyFlag []byte

func (f *keyFlag) String() string { return string(*f) }

func (*keyFlag) Type() string { return "key" }

func (f *keyFlag) Set(value string) error {
	*f = keyFlag(value)
	return nil
}

func newScanCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "scan PREFIX",
		Short: "List the keys with a prefix, in order",
		Args:  cobra.ExactArgs(1),
	}
	session := newClientSession(globals, command)
	runWithView := addReadFlags(session)
	options := addScanFlags(command)
	limit := command.Flags().Int("limit", 0, "stop after this many keys and print a cursor (default: all keys)")
	cursorText := command.Flags().String("cursor", "", "continue the scan that printed this cursor")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if *limit < 0 {
			return cmdutil.NewUsageError("--limit=%d: must not be negative", *limit)
		}
		cursor, err := jsonapi.DecodeCursor(*cursorText)
		if err != nil {
			return cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
		}
		return runWithView(func(ctx context.Context, view *client.Client) error {
			options.Prefix, options.Cursor = []byte(arguments[0]), cursor
			printer := &scanPrinter{clientSession: session}
			if *limit > 0 {
				return printer.printFirstKeys(ctx, view, *options, *limit)
			}
			return printer.printAllKeys(ctx, view, *options)
		})
	}
	return command
}

// printChunks passes items to printItems in parts of at most 1 MiB and one item, which bounds their text. It calls it at least once.
func printChunks(items []client.Item, printItems func([]client.Item) error) error {
	for {
		count := 0
		for size := 0; count < len(items) && size < 1<<20; count++ {
			size += len(items[count].Key) + len(items[count].Value)
		}
		if err := printItems(items[:count]); err != nil || count == len(items) {
			return err
		}
		items = items[count:]
	}
}

// scanPrinter prints a scan page by page, so that its size is not limited by memory. Its JSON is one
// jsonapi.ScanPage.
type scanPrinter struct {
	*clientSession
	itemTable
	itemCount int
	started   bool
}

func (p *scanPrinter) printAllKeys(ctx context.Context, view *client.Client, options client.ScanOptions) error {
	for page, err := range view.ScanPages(ctx, options) {
		if err == nil {
			err = printChunks(page.Items, p.printItems)
		}
		if err != nil {
			return err
		}
	}
	return p.printEnd(nil)
}

func (p *scanPrinter) printFirstKeys(ctx context.Context, view *client.Client, options client.ScanOptions, limit int) error {
	for {
		options.Limit = min(limit-p.itemCount, client.MaxScanLimit)
		page, err := view.Scan(ctx, options)
		if err == nil {
			err = p.printItems(page.Items)
		}
		if err != nil {
			return err
		}
		if page.Cursor == nil || p.itemCount == limit {
			return p.printEnd(page.Cursor)
		}
		options.Cursor = page.Cursor
	}
}

func (p *scanPrinter) printItems(items []client.Item) error {
	started, precedingCount := p.started, p.itemCount
	p.started, p.itemCount = true, p.itemCount+len(items)
	if p.Output == cmdutil.OutputTable {
		return p.WriteResult(p.command.OutOrStdout(), nil, func(rows *cmdutil.Table) {
			p.addItemRows(rows, items...)
		})
	}
	var buffer bytes.Buffer
	if !started {
		buffer.WriteString(bulk.ScanHeader + "\n")
	}
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	for index, item := range items {
		if precedingCount+index > 0 {
			buffer.WriteString(",\n")
		}
		if err := encoder.Encode(jsonapi.MakeItem(item)); err != nil {
			return err
		}
		buffer.Truncate(buffer.Len() - len("\n"))
	}
	_, err := p.command.OutOrStdout().Write(cmdutil.EscapeJSONControls(buffer.Bytes()))
	return err
}

func (p *scanPrinter) printEnd(cursor []byte) (err error) {
	text := jsonapi.EncodeCursor(cursor)
	if p.Output == cmdutil.OutputJSON {
		_, err = fmt.Fprintf(p.command.OutOrStdout(), "\n%s%q}\n", bulk.ScanFooter, text)
	} else if cursor != nil {
		_, err = fmt.Fprintf(p.command.ErrOrStderr(), "More keys may follow: continue with --cursor=%s\n", text)
	}
	return err
}

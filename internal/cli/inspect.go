package cli

import (
	"bufio"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/offline"
)

type inspectFlags struct {
	shards                 []uint
	quotedKeys             []string
	verify, replicas, keys bool
}

func newInspectCommand(globals *cmdutil.Globals) *cobra.Command {
	var flags inspectFlags
	command := &cobra.Command{
		Use:   "inspect DIRECTORY...",
		Short: "Describe and check the files of stopped storage nodes, without changing them",
		Long: "Reads every storage node's store below the directories, including quarantined ones. It fails if one is damaged or in use,\n" +
			"after it has described everything that is readable.\n" +
			"Keys and checksums are those after the last log entry, which may not have committed.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			if flags.keys && globals.Output == cmdutil.OutputJSON {
				return cmdutil.NewUsageError("--keys prints text lines, and cannot be combined with --output=json")
			}
			if len(flags.quotedKeys) > 0 && (len(flags.shards) != 1 || globals.Output != cmdutil.OutputJSON) {
				return cmdutil.NewUsageError("--read-key needs --output=json and exactly one --shard")
			}
			sources, err := offline.FindSources(directories)
			if err != nil {
				return cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
			} else if len(sources) == 0 {
				return cmdutil.NewUsageError("no storage node's store was found below %s", strings.Join(directories, ", "))
			}
			return runInspect(command, globals, sources, flags)
		},
	}
	command.Flags().UintSliceVar(&flags.shards, "shard", nil, "shards to describe, separated by commas; implies --replicas (default: all)")
	command.Flags().BoolVar(&flags.replicas, "replicas", false, "list the replicas in the table; JSON always does")
	command.Flags().BoolVar(&flags.verify, "verify", false, "read all keys and archived entries, and compute each replica's checksum")
	command.Flags().BoolVar(&flags.keys, "keys", false, "print the shard, version, value size and quoted key of each key, instead of the table")
	command.Flags().StringArrayVar(&flags.quotedKeys, "read-key", nil,
		"key whose value to print, in double quotes as 'twinkv salvage' lists it; repeatable")
	return command
}

func runInspect(command *cobra.Command, globals *cmdutil.Globals, sources []offline.Source, flags inspectFlags) error {
	options := offline.InspectOptions{Verify: flags.verify}
	for _, shard := range flags.shards {
		options.Shards = append(options.Shards, base.ShardID(min(shard, 1<<32-1)))
	}
	for _, quoted := range flags.quotedKeys {
		key, err := strconv.Unquote(quoted)
		if err != nil || key == "" {
			return cmdutil.NewUsageError("--read-key=%s: expected a key in double quotes, such as '\"account/7\"'", quoted)
		}
		options.Keys = append(options.Keys, []byte(key))
	}
	output := bufio.NewWriter(command.OutOrStdout())
	if flags.keys {
		options.VisitImage = func(shard base.ShardID, image *kv.Image) error {
			for items, err := range image.IteratePages(nil) {
				if err = errors.Join(err, command.Context().Err()); err != nil {
					return err
				}
				for _, item := range items {
					fmt.Fprintf(output, "%d\t%d\t%d\t%q\n", shard, item.Version, len(item.Value), item.Key)
				}
			}
			return output.Flush()
		}
	} else if flags.verify {
		options.VisitImage = func(base.ShardID, *kv.Image) error { return command.Context().Err() }
	}
	reports, failures := []*offline.Report{}, []error{}
	for _, source := range sources {
		err := offline.VisitStore(source, func(store *offline.Store) error {
			report, err := store.Inspect(options)
			reports = append(reports, report)
			return err
		})
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", source.Name, err))
		}
	}
	if !flags.keys {
		failures = append(failures, globals.PrintResult(command, reports, func(t *cmdutil.Table) { fillInspectTable(t, reports, flags) }))
	}
	return errors.Join(failures...)
}

func fillInspectTable(t *cmdutil.Table, reports []*offline.Report, flags inspectFlags) {
	t.AddRow("STORE", "CLUSTER", "GENERATION", "NODE", "EPOCH", "STATE", "FENCED", "SEQUENCE", "REPLICAS", "ARCHIVE BYTES", "VERIFIED KEYS")
	for _, r := range reports {
		var keyCount int64
		for _, replica := range r.Replicas {
			if replica.Contents != nil {
				keyCount += replica.Contents.KeyCount
			}
		}
		t.AddRow(r.Path, r.ClusterID, r.Generation, r.NodeID, r.StoreSerial, r.StateID, r.Fenced, r.LastSequence, len(r.Replicas), r.ArchiveSize, keyCount)
	}
	if !flags.replicas && len(flags.shards) == 0 {
		return
	}
	t.AddRow()
	t.AddRow("SHARD", "REPLICA", "TERM", "FLUSHED", "COMMIT", "LAST", "ARCHIVE", "MEMBERS", "CHECKSUM")
	for _, report := range reports {
		for _, r := range report.Replicas {
			archive, checksum := "-", "-"
			if r.ArchiveFirst != 0 {
				archive = fmt.Sprintf("%d-%d", r.ArchiveFirst, r.ArchiveLast)
			}
			if r.Damage != "" {
				checksum = "damaged"
			} else if r.Contents != nil {
				checksum = r.Contents.Checksum
			}
			t.AddRow(r.Shard, r.Replica, r.Term, r.FlushedIndex, r.CommitIndex, r.LastIndex, archive, strings.Join(r.Members, " "), checksum)
		}
	}
}

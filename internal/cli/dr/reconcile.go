package dr

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/controller/losses"
	"github.com/puvela/twinkv/internal/failover/reapplier"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/ops/agefile"
	"github.com/puvela/twinkv/internal/ops/exportfile"
	"github.com/puvela/twinkv/internal/storage/disk"
)

var errExportWithoutPlan = errors.New("without the promotion's plan every write is unproven, and most of them were retained; " +
	"'twinkv dr reconcile apply' lists them as conflicts, so compare each with the cluster before you resolve it with --apply")

func newReconcileCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "reconcile DIRECTORY...",
		Short: "Export the writes that the last promotion dropped, as JSON Lines",
		Long: "Reconcile reads the data directories of the old primary site's stopped nodes, and changes nothing in them.\n" +
			"Each DIRECTORY is searched recursively, so it also finds the stores that 'dr rejoin' moved aside.\n" +
			"The writes go to stdout and a summary to stderr. The cluster then lets the exported stores rejoin.",
		Args: cobra.MinimumNArgs(1),
	}
	command.AddCommand(newReconcileApplyCommand(globals), newReconcileRemovedCommand(globals))
	flags := addCoordinatorFlags(command, globals)
	var recipients agefile.Recipients
	cmdutil.AddEncryptFlag(command, &recipients)
	allowsMissingPlan := command.Flags().Bool("allow-missing-plan", false, "if no copy of the promotion's plan is left, export all writes of the old disks as unproven")
	command.RunE = func(command *cobra.Command, directories []string) error {
		sources, err := globals.Environment.FindSources(directories)
		if err != nil {
			return cmdutil.AttachExitCode(cmdutil.ExitUsage, err)
		}
		readPlan := flags.readPlan
		if *allowsMissingPlan {
			readPlan = flags.readPlanOrMembership
		}
		coordinator, plan, err := readPlan(command)
		if err != nil {
			return err
		}
		promoted, err := reapplier.New(coordinator, plan.Report.Generation, makeLeaderWait(command.Context()))
		if err != nil {
			return explainRecoveryError(err)
		}
		file, err := recipients.NewWriter(command.OutOrStdout())
		if err != nil {
			return err
		}
		var checksum losses.Checksum
		output := exportfile.NewWriter(io.MultiWriter(file, &checksum), exportfile.MakeOrigin(plan))
		summary, err := reconcile.ExportWrites(plan, sources, promoted, func(write *reconcile.Write) error {
			return errors.Join(command.Context().Err(), output.WriteDropped(write))
		})
		if err != nil {
			return errors.Join(err, output.Abort())
		}
		if err := cmp.Or(output.Flush(), file.Close(), syncExport(command, summary)); err != nil {
			return fmt.Errorf("store the export; no disk counts as exported: %w", err)
		}
		if plan.Choices == nil { // The cluster has no report to amend, and no store counts as exported.
			summary.UnavailableShards = nil
			return errors.Join(reportExport(command.ErrOrStderr(), summary, plan.Report.Generation-1), errExportWithoutPlan)
		}
		exportError := reportExport(command.ErrOrStderr(), summary, plan.Report.Generation-1)
		recorded, err := reconcile.RecordExport(coordinator, plan, summary)
		if err != nil {
			return errors.Join(exportError, explainRecoveryError(err))
		}
		if amendment := recorded.Amendment; amendment != nil {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: these stores disprove the promotion report, which is now amended: %s.\n", amendment.Change)
		}
		if summary.StoreCount > 0 && !summary.IsDiscarded {
			recorded.Description.Checksum = checksum.GetSum()
			recordExport(globals, command, recorded.Description)
			current, _, _ := globals.FetchStatus(command.Context()) // A missing status must not fail the finished export.
			includeRemovalExport(current, plan.Report)
			printNextSteps(command, listStepsWithExport(command, current, findOutputPath(command))...)
		}
		return exportError
	}
	return command
}

// outputFile is the part of *os.File that syncExport uses.
type outputFile interface {
	Name() string
	Fd() uintptr
	Stat() (fs.FileInfo, error)
	Sync() error
}

// syncExport makes stdout and its directory entry durable, if it is a regular file. The disks may rejoin afterwards.
func syncExport(command *cobra.Command, summary *reconcile.Summary) error {
	file, isFile := command.OutOrStdout().(outputFile)
	if !isFile {
		return nil
	}
	switch info, err := file.Stat(); {
	case err != nil:
		return err
	case info.Mode()&fs.ModeCharDevice != 0 && summary.WriteCount > 0:
		fmt.Fprintln(command.ErrOrStderr(), "Warning: stdout is a terminal or a device, so no disk counts as exported. Redirect it to a file.")
		summary.ExportedStores, summary.IsDiscarded = nil, true
		return nil
	case !info.Mode().IsRegular():
		return nil
	}
	if err := file.Sync(); err != nil {
		return err
	}
	path, err := filepath.EvalSymlinks(file.Name())
	if err == nil {
		err = disk.SyncPath(filepath.Dir(path))
	}
	if errors.Is(err, fs.ErrPermission) { // Another user's shell has opened the file.
		return unix.Syncfs(int(file.Fd()))
	}
	return err
}

// reportExport prints what the export covers, and fails if a store that may matter was unreadable, or a write is unproven.
func reportExport(writer io.Writer, summary *reconcile.Summary, generation uint32) error {
	fmt.Fprintf(writer, "Exported %d writes in %d shards from %d stores of generation %d.\n", summary.WriteCount, summary.ShardCount, summary.StoreCount, generation)
	if len(summary.UncoveredShards) > 0 {
		fmt.Fprintf(writer, "Warning: the disks of a majority of the voters are missing for these shards, so their last writes may be missing: %s.\n",
			cmdutil.FormatList(summary.UncoveredShards))
	}
	if len(summary.PartlyReadShards) > 0 {
		fmt.Fprintf(writer, "A replica's disk is missing for these shards, so writes are missing if 'dr recover' or 'dr import' "+
			"continued from it after the sites lost contact: %s.\n", cmdutil.FormatList(summary.PartlyReadShards))
	}
	for _, diverged := range summary.Divergences {
		fmt.Fprintf(writer, "Warning: the promoted log of shard %d has versions %d to %d, which the old site may have discarded. "+
			"A client may have seen such a transaction rejected; check them.\n", diverged.Shard, diverged.First, diverged.Last)
	}
	if len(summary.SupersededShards) > 0 {
		fmt.Fprintf(writer, "Warning: the export omits the writes that an earlier 'dr recover' or 'dr import' dropped, "+
			"and their stores do not count as exported. That concerns these shards: %s.\n", cmdutil.FormatList(summary.SupersededShards))
	}
	if len(summary.DamagedShards) > 0 {
		fmt.Fprintf(writer, "Warning: the export omits the writes that are unreadable in these damaged shards, and their stores do not count as exported: %s. "+
			"'twinkv salvage' lists the keys, and 'twinkv inspect' reads them from these disks.\n", cmdutil.FormatList(summary.DamagedShards))
	}
	if len(summary.MergedShards) > 0 {
		fmt.Fprintf(writer, "Warning: part of the log is gone for these shards, so each has one transaction with the last write of each key: %s.\n",
			cmdutil.FormatList(summary.MergedShards))
	}
	var failures []error
	if len(summary.UnavailableShards) > 0 {
		failures = append(failures, fmt.Errorf("these shards are unavailable, so all their writes are listed as unproven; "+
			"export again once they have resumed or been imported: %s", cmdutil.FormatList(summary.UnavailableShards)))
	}
	runningCount := 0
	for _, err := range summary.Unreadable {
		if errors.Is(err, disk.ErrLocked) {
			runningCount++
		} else {
			failures = append(failures, err)
		}
	}
	if runningCount > 0 {
		fmt.Fprintf(writer, "Warning: skipped %d stores of running nodes. Stop any of them that belong to generation %d, and export again.\n", runningCount, generation)
	}
	if summary.StoreCount+len(summary.ExportedStores) == 0 {
		failures = append(failures, fmt.Errorf("found no stopped store of generation %d that the promotion left behind", generation))
	}
	return errors.Join(failures...)
}

// includeRemovalExport makes the advice of current name the export of the promotion of report, if this machine has it. A transaction
// across shards can have a part in both exports, and new controllers learn of that file only from the first reports of the nodes.
func includeRemovalExport(current *twinkvv1.Status, report *twinkvv1.PromotionReport) {
	if _, err := os.Stat(report.Removal.GetExportPath()); err != nil {
		return
	}
	if missing := losses.FindPromotion(current, report.Generation); missing != nil && missing.HasUnappliedExport {
		missing.UnappliedRemovalPath = report.Removal.ExportPath
	}
}

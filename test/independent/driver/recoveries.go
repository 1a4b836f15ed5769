package driver

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

const (
	// conflictExitCode is that of "dr reconcile apply" if it has listed a conflict.
	conflictExitCode = 5
	// concurrencyFlag lets a backup, a restore or a revert visit 20,000 loaded shards within commandTimeout.
	concurrencyFlag = "--concurrency=256"
)

type conflict struct {
	ID        string `json:"id"`
	RequestID string `json:"request_id"`
}

// resolveConflicts lets a promotion drop transactions, changes some of their keys, applies the export beside the recorder's
// writes, and resolves each conflict at random.
func (h *history) resolveConflicts() {
	exportDirectory, err := os.MkdirTemp(h.ClusterDirectory, "removed-")
	h.checkError(err)
	request := PromotionRequest{Evidence: EvidenceStopTime, ExpectedVerdict: record.VerdictPossibleDataLoss, ExportDirectory: exportDirectory}
	var dropped []record.RecoveryStep
	var retried record.RecoveryStep
	var report *record.Promotion
	h.suspendWrites(func() {
		h.fillGroups()
		h.addStep(record.RecoveryStep{Kind: record.StepSavepoint})
		h.separateSites(func() {
			h.waitForMode("async")
			dropped = h.sendRandomWrites(4*historyGroupCount, true)
			retried = h.sendWrites(h.makePut(historyGroupCount, "a"), h.makeAddition(historyGroupCount))
			h.readKeys()
			request.StoppedAt = h.stopPrimarySite()
		})
		report = h.promoteAndWait(request)
	})
	h.addStep(record.RecoveryStep{Kind: record.StepPromotion})
	h.retryAndRead([]record.RecoveryStep{retried})
	for range historyGroupCount / 2 {
		group := h.drawInteger(historyGroupCount)
		h.sendWrites(h.makePut(group, "a"), h.makeAddition(group))
	}
	paths, err := filepath.Glob(filepath.Join(exportDirectory, "twinkv-removed-*.jsonl"))
	h.checkError(err)
	paths = append(paths, h.exportOldSite(report))
	h.applyExports(paths)
	discarded := h.decideConflicts(h.applyExports(paths)) // A rerun applies nothing twice.
	h.startAndRejoin(h.healthy.PrimarySite)
	h.retryAndRead(slices.DeleteFunc(dropped, func(step record.RecoveryStep) bool { return slices.Contains(discarded, step.RequestID) }))
}

func (h *history) listConflicts() []conflict {
	var list struct {
		Conflicts []conflict `json:"conflicts"`
	}
	h.checkError(h.decodeCommand(h.ctx, &list, "dr", "conflicts", "list"))
	return list.Conflicts
}

// applyExports returns the open conflicts, which the exit code must announce.
func (h *history) applyExports(paths []string) []conflict {
	_, err := h.RunCommand(h.ctx, append([]string{"dr", "reconcile", "apply"}, paths...)...)
	if exit, hasExited := errors.AsType[*exec.ExitError](err); !hasExited || exit.ExitCode() != conflictExitCode {
		h.checkError(err)
	}
	conflicts, step := h.listConflicts(), record.RecoveryStep{Kind: record.StepApply}
	if (err != nil) != (len(conflicts) > 0) {
		h.fail(errors.Join(fmt.Errorf("the exit code of dr reconcile apply does not fit %d open conflicts", len(conflicts)), err))
	}
	for _, listed := range conflicts {
		step.RequestIDs = append(step.RequestIDs, listed.RequestID)
	}
	h.addStep(step)
	h.readKeys()
	return conflicts
}

// decideConflicts discards a third of conflicts and applies the others, each with a repeated command.
func (h *history) decideConflicts(conflicts []conflict) (discardedRequestIDs []string) {
	step, idsByFlag := record.RecoveryStep{Kind: record.StepResolve}, map[string][]string{}
	for _, listed := range conflicts {
		if h.drawInteger(3) == 0 {
			idsByFlag["--discard"], discardedRequestIDs = append(idsByFlag["--discard"], listed.ID), append(discardedRequestIDs, listed.RequestID)
		} else {
			idsByFlag["--apply"], step.RequestIDs = append(idsByFlag["--apply"], listed.ID), append(step.RequestIDs, listed.RequestID)
		}
	}
	for _, flag := range []string{"--discard", "--apply", "--discard", "--apply"} {
		if ids := idsByFlag[flag]; len(ids) > 0 {
			h.runCommand(append([]string{"dr", "conflicts", "resolve", flag, "--reason", "independent check"}, ids...)...)
		}
	}
	h.addStep(step)
	if open := h.listConflicts(); len(open) > 0 {
		h.fail(fmt.Errorf("conflicts=%v are open after their resolution", open))
	}
	h.readKeys()
	return discardedRequestIDs
}

// recoverInSync loses both primary replicas of a shard under the recorder's load. No write may be lost.
func (h *history) recoverInSync() {
	requests := append(h.fillGroups(), h.sendRandomWrites(historyGroupCount, true)...)
	layout := h.findLayout(0)
	event := h.makeShardEvent(record.EventNoMajority, layout.Leader, layout.PrimaryVoter)
	h.runDev("kill", layout.Leader, layout.PrimaryVoter)
	h.recordDuring(event, func() { h.sleepFor(statusSettleTime) })
	h.forceShards(record.VerdictNoDataLoss, layout.Leader, layout.PrimaryVoter)
	h.retryAndRead(requests)
}

// recoverInAsync loses both primary replicas of a shard after they have acknowledged writes behind a cut link.
func (h *history) recoverInAsync() {
	var requests []record.RecoveryStep
	h.suspendWrites(func() {
		requests = h.fillGroups()
		layout := h.findLayout(0)
		h.separateSites(func() {
			h.waitForMode("async")
			requests = slices.Concat(requests, h.sendRandomWrites(historyGroupCount, false), h.fillGroups())
			h.runDev("kill", layout.Leader, layout.PrimaryVoter)
		})
		h.sleepFor(statusSettleTime)
		h.forceShards(record.VerdictPossibleDataLoss, layout.Leader, layout.PrimaryVoter)
		h.runCommand("dr", "accept-loss", confirmLossFlag, h.healthy.ClusterName, "--reason", "independent check", "--recovery", h.findLastRecovery())
	})
	h.retryAndRead(requests)
}

func (d *driver) findLastRecovery() string {
	records := d.waitForStatus("a record in missing_writes", func(current status) bool { return len(current.MissingWrites) > 0 }).MissingWrites
	if len(records) == 0 {
		return ""
	}
	return slices.MaxFunc(records, func(a, b missingWrites) int { return a.Time.Compare(b.Time) }).ID
}

// forceShards follows the runbook for a lost majority, and starts deadNodes again on their retired disks.
func (h *history) forceShards(expectedVerdict string, deadNodes ...string) {
	h.recordDuring(record.Event{Kind: record.EventForcedRecovery, Nodes: deadNodes}, func() {
		report := &record.ForcedRecovery{ExpectedVerdict: expectedVerdict}
		arguments := []string{"dr", "recover", "--dead-nodes", strings.Join(deadNodes, ","), "--confirm-nodes-dead", h.healthy.ClusterName}
		err := h.decodeCommand(h.ctx, report, arguments...)
		if err != nil && expectedVerdict == record.VerdictPossibleDataLoss && strings.Contains(err.Error(), confirmLossFlag) {
			err = h.decodeCommand(h.ctx, report, append(arguments, confirmLossFlag, h.healthy.ClusterName)...)
		}
		h.checkError(err)
		h.addStep(record.RecoveryStep{Kind: record.StepForcedRecovery, Report: report})
		h.readKeys()
		h.runDev(append([]string{"start"}, deadNodes...)...)
		h.waitUntilHealthy()
	})
}

// rewindPrefix takes a savepoint, writes on, and returns to it with the command that createSavepoint returns. The recorder's
// keys must not notice.
func (h *history) rewindPrefix(createSavepoint func() (arguments []string)) {
	requests := append(h.fillGroups(), h.sendRandomWrites(historyGroupCount, true)...)
	h.addStep(record.RecoveryStep{Kind: record.StepSavepoint})
	arguments := createSavepoint()
	requests = append(requests, h.sendRandomWrites(3*historyGroupCount, true)...)
	requests = append(requests, h.sendWrites(h.makePut(historyGroupCount, "a"), h.makeAddition(historyGroupCount)))
	h.readKeys()
	// The command cannot know that no transaction has keys both inside and outside the prefix.
	h.runCommand(append(arguments, "--prefix", h.prefix, "--allow-partial-transactions", concurrencyFlag)...)
	h.addStep(record.RecoveryStep{Kind: record.StepRewind, Prefix: h.prefix})
	h.retryAndRead(requests)
}

func (h *history) revertPrefix() {
	h.rewindPrefix(func() []string {
		h.runCommand("snapshot", "create")
		asOf := time.Now().UTC().Format(time.RFC3339Nano)
		h.runCommand("snapshot", "create") // No later write is in a snapshot from before asOf.
		return []string{"revert", "--as-of", asOf, "--confirm", h.healthy.ClusterName}
	})
}

// restorePrefix restores a full and an incremental backup.
func (h *history) restorePrefix() {
	directory, err := os.MkdirTemp(h.ClusterDirectory, "backups-")
	h.checkError(err)
	full, incremental := filepath.Join(directory, "full"), filepath.Join(directory, "incremental")
	h.fillGroups()
	h.runCommand("backup", full, concurrencyFlag)
	h.rewindPrefix(func() []string {
		h.runCommand("backup", incremental, "--incremental-from", full, concurrencyFlag)
		return []string{"restore", full, incremental, "--overwrite", "--delete-extra-keys"}
	})
	h.checkError(os.RemoveAll(directory))
}

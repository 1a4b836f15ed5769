package dev

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/dev/transfers"
	"github.com/puvela/twinkv/internal/dev/workload"
)

// transferFlags replace fields of a workload's table [transfers].
type transferFlags struct {
	accountCount, settledAccountCount int
	hotShare                          float64
	recordTag                         string
	settlementInterval                time.Duration
}

func (f *transferFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.IntVar(&f.accountCount, "accounts", 0, "number of accounts of the transfers (default: the workload's)")
	flags.Float64Var(&f.hotShare, "hot-share", 0, "share of the transfers that debit one account; 0 is uniform (default: the workload's)")
	flags.StringVar(&f.recordTag, "record-tag", "", "tag of a transfer's record: payee, payer or own (default: the workload's)")
	flags.IntVar(&f.settledAccountCount, "settled-accounts", 0, "number of accounts in a periodic settlement beside the transfers (default: the workload's)")
	flags.DurationVar(&f.settlementInterval, "settlement-interval", 0, "time from one settlement to the next (default: the workload's)")
}

func (f *transferFlags) applyFlags(command *cobra.Command, spec *workload.Spec) (err error) {
	isSet := func(name string) bool {
		if command.Flags().Changed(name) && !spec.HasTransfers() {
			err = fmt.Errorf("--%s requires a workload with transfers, such as --workload transfers", name)
		}
		return command.Flags().Changed(name)
	}
	if isSet("accounts") {
		spec.Transfers.AccountCount = f.accountCount
	}
	if isSet("hot-share") {
		spec.Transfers.HotShare = f.hotShare
	}
	if isSet("record-tag") {
		spec.Transfers.RecordTag = transfers.RecordTag(f.recordTag)
	}
	if isSet("settled-accounts") {
		spec.Transfers.SettledAccountCount = f.settledAccountCount
	}
	if isSet("settlement-interval") {
		spec.Transfers.SettlementIntervalMilliseconds = uint32(min(max(f.settlementInterval.Milliseconds(), 0), math.MaxUint32))
	}
	if spec.HasTransfers() && command.Flags().Changed("history") {
		return errors.New("--history requires a workload without transfers, which only the run itself can audit")
	}
	return err
}

// auditTransfers sets result.Transfers, and adds its wrong answers to those of result.Verification.
func auditTransfers(ctx context.Context, result *benchResult, run *workload.Run, reader workload.Client) error {
	audit, err := run.AuditTransfers(ctx, reader, result.VerifyLevel == verifyFull)
	if audit == nil {
		return err
	}
	result.Transfers = audit
	result.WrongAnswerCount += audit.WrongAnswerCount
	result.ReadBackCount += audit.ReadBackCount
	return audit.GetError()
}

func addTransferRows(output *cmdutil.Table, audit *transfers.Audit, settlements *workload.SettlementSummary) {
	if audit != nil {
		for _, violation := range audit.Violations[:min(len(audit.Violations), maxListedFindingCount)] {
			output.AddRow("", violation)
		}
		output.AddRow("Total", fmt.Sprintf("%d in %d accounts after %d payments, %d before", audit.ClosingTotal, audit.AccountCount, audit.AppliedCount, audit.OpeningTotal))
	}
	if settlements != nil {
		output.AddRow("Settlements", fmt.Sprintf("%d of %d accounts: p50 %s, max %s, %d failed %s",
			settlements.Count, settlements.AccountCount, settlements.P50, settlements.Max, settlements.ErrorCount, settlements.FirstError))
	}
}

package driver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/puvela/twinkv/test/independent/record"
)

const (
	commandTimeout  = 5 * time.Minute
	confirmLossFlag = "--confirm-data-loss"
)

// Evidence is the kind of evidence that a fence carries.
type Evidence string

// The kinds of Evidence.
const (
	EvidenceStopTime Evidence = "stop-time"
	EvidenceStateID  Evidence = "state-id"
	EvidenceNone     Evidence = "none"
	evidenceFalse    Evidence = "false"
)

// Operator runs twinkv commands against any cluster, and adds their results to a record.
type Operator struct {
	BinaryPath, ConfigPath, RecordDirectory string
	// CPUs, if not empty, is a list for taskset. It confines the commands, and the servers that they start.
	CPUs string
}

// RunCommand returns the standard output of twinkv with arguments.
func (o Operator) RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, o.BinaryPath, arguments...)
	if o.CPUs != "" {
		command = exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", o.CPUs, o.BinaryPath}, arguments...)...)
	}
	var stderr bytes.Buffer
	command.Env, command.Stderr = append(command.Environ(), "TWINKV_CONFIG="+o.ConfigPath), &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("twinkv %.200s: %w: %s", strings.Join(arguments, " "), err, stderr.Bytes()[max(0, stderr.Len()-1000):])
	}
	return output, err
}

// decodeCommand decodes the JSON output of twinkv with arguments into result.
func (o Operator) decodeCommand(ctx context.Context, result any, arguments ...string) error {
	output, err := o.RunCommand(ctx, append(arguments, "--output", "json")...)
	if err != nil {
		return err
	}
	return json.Unmarshal(output, result)
}

// PromotionRequest describes the circumstances of a promotion.
type PromotionRequest struct {
	ClusterName string
	Evidence    Evidence
	// StoppedAt is a time by which the primary site had stopped, or zero if the fence has to stop it.
	StoppedAt time.Time
	// ExpectedVerdict is empty if both verdicts are allowed.
	ExpectedVerdict string
	// FalseEvidence holds the flags of "dr fence" for evidenceFalse.
	FalseEvidence []string
	// IsInSwitchover is set if the surviving site may lead shards of the old generation until the fence.
	IsInSwitchover bool
	// MustBeConsistent is set if the report has to say that the retained writes are a snapshot.
	MustBeConsistent bool
	// MaySplitTransactions lets the operator confirm a loss, if "dr promote" asks for that.
	MaySplitTransactions bool
	// ExportDirectory receives the removed writes. The default is the directory of the record.
	ExportDirectory string
	// PromoteFlags are passed to "dr promote".
	PromoteFlags []string
}

// PromoteSecondary fences the primary site, promotes the secondary, and records the report.
func (o Operator) PromoteSecondary(ctx context.Context, request PromotionRequest) (*record.Promotion, error) {
	if err := o.fencePrimary(ctx, request); err != nil {
		return nil, err
	}
	return o.promoteFenced(ctx, request)
}

func (o Operator) fencePrimary(ctx context.Context, request PromotionRequest) error {
	if _, err := o.RunCommand(ctx, "dr", "promote"); err == nil {
		return fmt.Errorf("cluster=%s was promoted without a fence", request.ClusterName)
	}
	arguments := []string{"dr", "fence", "--confirm-primary-fenced", request.ClusterName}
	if request.IsInSwitchover {
		arguments = append(arguments, "--confirm-no-promotion", request.ClusterName)
	}
	switch request.Evidence {
	case EvidenceStopTime:
		arguments = append(arguments, "--primary-stopped-at", request.StoppedAt.UTC().Format(time.RFC3339Nano))
	case EvidenceStateID:
		time.Sleep(time.Second) // The recorder receives the last responses, and publishes their state ID.
		stateID, err := record.LoadHighestStateID(o.RecordDirectory)
		if err != nil {
			return err
		}
		arguments = append(arguments, "--highest-acked-state-id", strconv.FormatUint(stateID, 10))
	case evidenceFalse:
		arguments = append(arguments, request.FalseEvidence...)
	case EvidenceNone:
		arguments = append(arguments, "--no-evidence")
	default:
		return fmt.Errorf("evidence=%q, expected %s, %s or %s", request.Evidence, EvidenceStopTime, EvidenceStateID, EvidenceNone)
	}
	_, err := o.RunCommand(ctx, arguments...)
	return err
}

// deriveBasis returns the basis that the manual requires, or the empty string if it allows both.
func (r PromotionRequest) deriveBasis() string {
	switch r.Evidence {
	case EvidenceNone:
		return record.BasisProven
	case evidenceFalse:
		return record.BasisAttested
	}
	return ""
}

func (o Operator) promoteFenced(ctx context.Context, request PromotionRequest) (*record.Promotion, error) {
	start := record.GetTime()
	report := &record.Promotion{
		FencedAt: start, ExpectedVerdict: request.ExpectedVerdict, ExpectedBasis: request.deriveBasis(),
		HasFalseEvidence: request.Evidence == evidenceFalse, MustBeConsistent: request.MustBeConsistent,
		// A state ID bounds only what clients received.
		MayHaveUnusedState: request.Evidence == EvidenceStateID,
	}
	if !request.StoppedAt.IsZero() && !request.IsInSwitchover {
		report.FencedAt = request.StoppedAt.UnixNano()
	}
	arguments := append([]string{"dr", "promote", "--export-directory", cmp.Or(request.ExportDirectory, o.RecordDirectory)}, request.PromoteFlags...)
	err := o.decodeCommand(ctx, report, arguments...)
	if err != nil && request.MaySplitTransactions && strings.Contains(err.Error(), confirmLossFlag) {
		report.HasConfirmedLoss = true
		err = o.decodeCommand(ctx, report, append(arguments, confirmLossFlag, request.ClusterName)...)
	}
	if err != nil {
		return nil, err
	}
	return report, o.appendEvent(start, record.Event{Kind: record.EventPromotion, Detail: string(request.Evidence), Promotion: report})
}

// exportDroppedWrites records the output of "dr reconcile" for the primary site of generation, and
// stores it at exportPath.
func (o Operator) exportDroppedWrites(ctx context.Context, generation uint32, directories []string, exportPath string) error {
	start := record.GetTime()
	output, err := o.RunCommand(ctx, append([]string{"dr", "reconcile"}, directories...)...)
	if err != nil {
		return err
	}
	if err := os.WriteFile(exportPath, output, 0o644); err != nil {
		return err
	}
	event := record.Event{Kind: record.EventExport, Generation: generation}
	for line := range bytes.Lines(output) {
		var entry record.ExportedWrite
		if err := json.Unmarshal(line, &entry); err != nil {
			return err
		}
		event.ExportedWrites = append(event.ExportedWrites, entry)
	}
	return o.appendEvent(start, event)
}

// appendEvent records event as lasting from start until now.
func (o Operator) appendEvent(start int64, event record.Event) error {
	event.Interval = record.Interval{Start: start, End: record.GetTime()}
	return record.AppendEvent(o.RecordDirectory, event)
}

package dr

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/puvela/twinkv/internal/cli/cmdutil"
	"github.com/puvela/twinkv/internal/core/base"
	kvcommand "github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/server/jsonapi"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// A list of all conflicts has at most this much of each.
const (
	maxListedWriteCount = 16
	maxListedValueSize  = 256
	// maxCellValueSize applies to a value in the table.
	maxCellValueSize = 32
)

// actionsByKind has the kinds of the work list, in the order in which to decide them.
var actionsByKind = []struct {
	kind   reconcile.Kind
	action string
}{
	{reconcile.KindChanged, "The key has changed. Pass --apply to replace the current value, or --discard to keep it. For restore_dropped, either decides all shards of the restore or revert."},
	{reconcile.KindOutOfBounds, "An addition exceeds its bounds. Fund the counter and pass --apply, or --discard."},
	{reconcile.KindRetried, "The client's retry got another result. Pass --discard, unless the client relies on the first."},
	{reconcile.KindUncertain, "Look the transaction up in the application. Pass --apply if it was acknowledged and is absent. For parts_missing, first apply all exports in one run. " +
		"For value_unknown and possibly_applied, repeat in the application what the keys lack, and pass --discard."},
	{reconcile.KindDependent, "Decide as for the earlier conflict of the key, in the same command or after it. If that one is postponed, and so not listed, first export and apply again."},
}

var stateNames = map[reapply.ItemState]string{reapply.ItemOpen: "open", reapply.ItemApplied: "applied", reapply.ItemDiscarded: "discarded"}

// listedConflict is an element of the output of `dr conflicts list`.
type listedConflict struct {
	ID          string           `json:"id"`
	State       string           `json:"state"`
	Kind        reconcile.Kind   `json:"kind"`
	Reason      reconcile.Reason `json:"reason"`
	Shard       base.ShardID     `json:"shard"`
	Transaction base.Version     `json:"transaction"`
	WriteCount  int              `json:"write_count"`
	RequestID   *string          `json:"request_id,omitempty"`
	BinaryID    []byte           `json:"request_id_base64,omitempty"`
	// Writes is empty once the conflict is resolved.
	Writes     []listedWrite     `json:"writes"`
	Resolution *listedResolution `json:"resolution,omitempty"`
}

type listedWrite struct {
	jsonapi.Key
	IsCause     bool   `json:"cause,omitzero"`
	IsCondition bool   `json:"condition,omitzero"`
	Add         *int64 `json:"add,omitempty"`
	Min         *int64 `json:"min,omitempty"`
	Max         *int64 `json:"max,omitempty"`
	// Dropped is nil for a delete and a condition, and Current for an absent key.
	Dropped *listedValue `json:"dropped"`
	Current *listedValue `json:"current"`
	key     []byte
}

type listedValue struct {
	jsonapi.Value
	Version     base.Version `json:"version"`
	IsTruncated bool         `json:"truncated,omitzero"`
	data        []byte
}

type listedResolution struct {
	Time   time.Time `json:"time"`
	Actor  string    `json:"actor"`
	Reason string    `json:"reason"`
}

func newConflictsListCommand(globals *cmdutil.Globals) *cobra.Command {
	command := &cobra.Command{
		Use: "list [ID...]", Short: "Show the open conflicts with their dropped and current values",
		Long: fmt.Sprintf("List shows the conflicts in the order in which to resolve them, with up to %d writes of each and %d bytes of each value.\n"+
			"With IDs it shows only those, completely.", maxListedWriteCount, maxListedValueSize),
	}
	flags := addCoordinatorFlags(command, globals)
	includesResolved := command.Flags().Bool("all", false, "also show the resolved conflicts, with who has resolved them and why")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ids, err := parseConflictIDs(arguments)
		if err != nil {
			return err
		}
		var conflicts []listedConflict
		list, _, err := flags.openWorkList(command)
		if err == nil {
			conflicts, err = listConflicts(list, ids, *includesResolved)
		}
		if err != nil && (len(ids) > 0 || !errors.Is(err, failover.ErrNeverPromoted)) {
			return err
		}
		result := struct {
			Conflicts []listedConflict `json:"conflicts"`
		}{append([]listedConflict{}, conflicts...)}
		defer printConflictActions(command, conflicts)
		return globals.PrintResult(command, result, func(t *cmdutil.Table) { fillConflictTable(t, conflicts, len(ids) > 0) })
	}
	return command
}

func listConflicts(list *reconcile.WorkList, ids []reconcile.ConflictID, includesResolved bool) (conflicts []listedConflict, err error) {
	var items []reconcile.WorkItem
	maxWriteCount, maxValueSize := math.MaxInt, kvcommand.MaxValueSize
	if len(ids) > 0 {
		items, err = findWorkItems(list, ids)
	} else {
		maxWriteCount, maxValueSize = maxListedWriteCount, maxListedValueSize
		items, err = list.ListItems(func(item *reconcile.WorkItem) bool { return includesResolved || item.State == reapply.ItemOpen })
	}
	if err != nil {
		return nil, err
	}
	var keys [][]byte
	err = list.VisitTransactions(items, func(item *reconcile.WorkItem, transaction *reconcile.Transaction) error {
		conflict := describeWorkItem(item)
		if transaction != nil {
			if err := conflict.addWrites(item, transaction, maxWriteCount, maxValueSize); err != nil {
				return err
			}
		}
		for _, write := range conflict.Writes {
			keys = append(keys, write.key)
		}
		conflicts = append(conflicts, conflict)
		return nil
	})
	if err != nil {
		return nil, err
	}
	values, err := list.ReadValues(keys, maxValueSize+1)
	for _, conflict := range conflicts {
		for index := range conflict.Writes {
			if values[0].Version != 0 {
				conflict.Writes[index].Current = makeListedValue(values[0].Value, values[0].Version, maxValueSize)
			}
			values = values[1:]
		}
	}
	return conflicts, err
}

func describeWorkItem(item *reconcile.WorkItem) listedConflict {
	conflict := listedConflict{
		ID: item.GetID().String(), State: stateNames[item.State], Reason: item.GetReason(),
		Shard: item.Shard, Transaction: item.Version, WriteCount: item.WriteCount, Writes: []listedWrite{},
	}
	if conflict.Reason != "" { // A promotion may have dropped the conflict, and exported only its discard.
		conflict.Kind = conflict.Reason.GetKind()
	}
	if resolution := item.Resolution; resolution.Reason != "" {
		conflict.Resolution = &listedResolution{time.UnixMilli(resolution.UnixMilli).UTC(), resolution.Actor, resolution.Reason}
	}
	return conflict
}

// addWrites adds the first maxWriteCount writes and conditions of transaction, and the one with the conflict.
func (c *listedConflict) addWrites(item *reconcile.WorkItem, transaction *reconcile.Transaction, maxWriteCount, maxValueSize int) error {
	if len(transaction.Requests) == 1 {
		c.RequestID, c.BinaryID = jsonapi.EncodeBytes(slices.Clone(transaction.Requests[0].RequestID))
	}
	writeIndex := 0
	for piece, err := range transaction.IteratePieces {
		if err != nil {
			return err
		}
		for index := range piece.Writes {
			if isCause := item.HasKey() && writeIndex == item.WriteIndex; isCause || writeIndex < maxWriteCount {
				c.Writes = append(c.Writes, makeListedWrite(&piece.Writes[index], isCause, maxValueSize))
			}
			writeIndex++
		}
		if writeIndex >= maxWriteCount && writeIndex > item.WriteIndex {
			break
		}
	}
	return nil
}

func makeListedWrite(write *kvcommand.ExportedWrite, isCause bool, maxValueSize int) listedWrite {
	listed := listedWrite{IsCause: isCause, IsCondition: write.IsCondition, key: slices.Clone(write.Key)}
	listed.Text, listed.Binary = jsonapi.EncodeBytes(listed.key)
	if !write.IsCondition && !write.Delete {
		listed.Dropped = makeListedValue(write.Value, write.Version, maxValueSize)
	}
	if write.Delta != nil {
		listed.Add = new(write.Delta.Amount)
		listed.Min, listed.Max = write.Delta.GetBounds()
	}
	return listed
}

func makeListedValue(value []byte, version base.Version, maxSize int) *listedValue {
	listed := &listedValue{Version: version, IsTruncated: len(value) > maxSize, data: slices.Clone(value[:min(len(value), maxSize)])}
	listed.Text, listed.Binary = jsonapi.EncodeBytes(listed.data)
	return listed
}

func (v *listedValue) formatCell(isComplete bool) string {
	switch {
	case v == nil:
		return "absent"
	case isComplete || len(v.data) <= maxCellValueSize:
		return fmt.Sprintf("%q", v.data)
	default:
		return fmt.Sprintf("%q...", v.data[:maxCellValueSize])
	}
}

func (w *listedWrite) formatChange(isComplete bool) string {
	switch {
	case w.IsCondition:
		return "condition"
	case w.Dropped == nil:
		return "delete"
	case w.Add == nil:
		return "put " + w.Dropped.formatCell(isComplete)
	}
	text := fmt.Sprint("add ", *w.Add)
	if w.Min != nil {
		text += fmt.Sprint(", min ", *w.Min)
	}
	if w.Max != nil {
		text += fmt.Sprint(", max ", *w.Max)
	}
	return text
}

// fillConflictTable has a row for each write, and marks the key with the conflict.
func fillConflictTable(t *cmdutil.Table, conflicts []listedConflict, isComplete bool) {
	t.AddRow("ID", "KIND", "REASON", "KEY", "DROPPED", "CURRENT")
	for _, conflict := range conflicts {
		cells := []any{conflict.ID, conflict.Kind, conflict.Reason}
		if len(conflict.Writes) == 0 {
			state := conflict.State
			if resolution := conflict.Resolution; resolution != nil {
				state += fmt.Sprintf(" at %s by %s: %s", resolution.Time.Format(time.RFC3339), resolution.Actor, resolution.Reason)
			}
			t.AddRow(append(cells, "", "", state)...)
		}
		for _, write := range conflict.Writes {
			key := cmdutil.QuoteUnprintable(string(write.key))
			if write.IsCause {
				key += " *"
			}
			t.AddRow(append(cells, key, write.formatChange(isComplete), write.Current.formatCell(isComplete))...)
			cells = []any{"", "", ""}
		}
		if !isComplete && len(conflict.Writes) > 0 && conflict.WriteCount > maxListedWriteCount {
			t.AddRow(append(cells, fmt.Sprintf("(%d writes in all)", conflict.WriteCount), "", "")...)
		}
	}
}

// printConflictActions prints the action for each kind of the open conflicts.
func printConflictActions(command *cobra.Command, conflicts []listedConflict) {
	counts := map[reconcile.Kind]int{}
	for _, conflict := range conflicts {
		if conflict.State == stateNames[reapply.ItemOpen] {
			counts[conflict.Kind]++
		}
	}
	for _, next := range actionsByKind {
		if count := counts[next.kind]; count > 0 {
			command.PrintErrf("%d %s: %s\n", count, next.kind, next.action)
		}
	}
	if len(counts) > 0 {
		printNextSteps(command, nextStep{
			"resolve conflicts; first set the Bash array CONFLICT_IDS, DECISION to --apply or --discard, and REASON to the text for the audit log",
			formatCommandLine(command, "dr", "conflicts", "resolve") + ` "${CONFLICT_IDS[@]:?}" "${DECISION:?}" --reason "${REASON:?}"`,
		})
	}
}

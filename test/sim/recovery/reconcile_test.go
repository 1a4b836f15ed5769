package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// exitConflicts is the exit code of `dr reconcile apply` if it lists conflicts.
const exitConflicts = 5

// lostExecution is an applied transaction that a promotion took back.
type lostExecution struct {
	*execution
	account  *account
	deadline time.Duration
	// isAcknowledged is set if a client or `dr reconcile apply` has reported the execution.
	isAcknowledged bool
	// reappliedAt is the start of its `dr reconcile apply` if the promotion took that back, and otherwise zero. A removal has such an
	// epoch as one transaction.
	reappliedAt time.Duration
	// reappliedWrites, unless it is nil, has the values that this apply wrote.
	reappliedWrites map[string]string
	// unit is zero until an export has the execution.
	unit unitID
}

// unitID identifies the lines of an export that are applied together. They may cover several transactions of clients.
type unitID struct {
	Shard       base.ShardID
	Transaction base.Version
}

// unit is the content of the lines with one unitID.
type unit struct {
	executions []*lostExecution
	// keys are those of the lines. A unit of several executions may omit a key that they leave absent as it was before.
	keys  []string
	lines []exportLine
	// ledgerKeys are the keys of sim.Bank, which keys omits. A merged unit can have both kinds.
	ledgerKeys []string
	// isMerged is set if the old site lacked the log entries, and needsHeldWrites if it also lacked the history.
	isMerged, needsHeldWrites bool
}

func (u *unit) String() string { return fmt.Sprint(u.executions) }

// listKeys returns those of the writes and of the conditions.
func (u *unit) listKeys() []string {
	keys := slices.Clone(u.keys)
	for _, e := range u.executions {
		for _, condition := range e.transaction.Conditions {
			keys = append(keys, string(condition.Key))
		}
	}
	return keys
}

// exportLine is one line of an export.
type exportLine struct {
	unitID
	Key, Value string
	RequestID  string `json:"request_id"`
	Version    base.Version
	Merged     bool
	Command    bool
	// LacksRejections is set if the line is from the history, which has no rejected request.
	LacksRejections bool `json:"lacks_rejections"`
	// Add is the amount of an addition.
	Add          *int64
	Commutative  bool
	LastDiverged base.Version `json:"last_diverged"`
	ComparedAt   base.Version `json:"compared_at"`
	// Part is nil unless the line belongs to a transaction across tags. Such a line is in no unit.
	Part *struct{}
}

// conflict is an element of the output of `dr reconcile apply`.
type conflict struct {
	unitID
	Reason string
	// IsMultiTag is set if the conflict is of no unit, although it can have the unitID of one.
	IsMultiTag bool `json:"multi_tag"`
}

// reconciliation is what decides the outcome of `dr reconcile apply`.
type reconciliation struct {
	// changedKeys were written or deleted since the promotion. addressedKeys also has the deletes of absent keys.
	changedKeys, addressedKeys map[string]bool
	// replacedKeys are the changedKeys that were not only added to.
	replacedKeys map[string]bool
	// unacknowledgedKeys have a retained version that no client received, so the old site may have discarded that write.
	unacknowledgedKeys map[string]bool
	// rejectedKeys are the keys of the transactions that were rejected since the promotion.
	rejectedKeys map[string]bool
	// conditionKeys are those on which a transaction since the promotion had a condition that held.
	conditionKeys map[string]bool
	// conflictKeys are those of the units with a conflict. skippedCounters has those to which they only added instead.
	conflictKeys, skippedCounters map[string]bool
	salvagedShards                map[base.ShardID]bool
	// mayBeDamaged is set if reads may have failed on every replica of a shard before the rejoin.
	mayBeDamaged bool
	// rewoundPrefixes are those of the restores and reverts since the promotion.
	rewoundPrefixes []string
	// hasConflict has the outcome of each unit that a run has processed.
	hasConflict map[unitID]bool
	// reasons has those of the last run.
	reasons               map[unitID]string
	isExported, isApplied bool
	// hasExportWarning is set if the export has named shards whose writes it may lack.
	hasExportWarning bool
}

func makeReconciliation() reconciliation {
	return reconciliation{
		changedKeys: map[string]bool{}, addressedKeys: map[string]bool{}, conflictKeys: map[string]bool{},
		unacknowledgedKeys: map[string]bool{}, salvagedShards: map[base.ShardID]bool{}, hasConflict: map[unitID]bool{}, reasons: map[unitID]string{},
		rejectedKeys: map[string]bool{}, conditionKeys: map[string]bool{}, replacedKeys: map[string]bool{}, skippedCounters: map[string]bool{},
	}
}

func (r *reconciliation) recordRewind(arguments []string) {
	_, rest, _ := strings.Cut(strings.ReplaceAll(strings.Join(arguments, " "), "=", " "), "--prefix ")
	prefix, _, _ := strings.Cut(rest, " ")
	r.rewoundPrefixes = append(r.rewoundPrefixes, prefix)
}

func (r *reconciliation) recordChanges(previous state, next revision) {
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(previous.versions)), maps.Keys(next.versions)) {
		if previous.versions[key] != next.versions[key] {
			r.changedKeys[key], r.addressedKeys[key] = true, true
			r.replacedKeys[key] = r.replacedKeys[key] || next.execution == nil || next.execution.transaction.findAddition(key) == nil ||
				slices.ContainsFunc(next.execution.transaction.Conditions, func(condition command.Condition) bool { return string(condition.Key) == key })
		}
	}
	if next.execution != nil {
		for key := range next.execution.writes {
			r.addressedKeys[key] = true
		}
		for _, condition := range next.execution.transaction.Conditions {
			r.conditionKeys[string(condition.Key)] = r.conditionKeys[string(condition.Key)] || next.execution.isApplied()
		}
	}
}

// exportDroppedWrites verifies that the exports have every acknowledged transaction that the promotion took back.
func (s *scenario) exportDroppedWrites() {
	p, arguments := s.promotion, []string{"dr", "reconcile"}
	for _, node := range s.GetNodes() {
		if node.Spec.Site == p.fencedSite && node != p.lostDisk || node == p.missingNode || slices.Contains(p.lateNodes, node) {
			arguments = append(arguments, node.String())
		}
	}
	result := s.runWithSignals(arguments...)
	partialShards := s.checkPartialShards(result)
	if err := os.WriteFile(p.getDroppedPath(), []byte(result.stdout), 0o600); err != nil {
		s.Failf("write the export: %v", err)
	}
	p.isExported, p.isExportPartial = true, len(partialShards) > 0
	p.hasExportWarning = containsAny(result.stderr, "missing for these shards", "the export omits") || p.isExportPartial
	s.readExports(p.listExports())
	s.checkExportedTransfers(s.readExportLines(p.listExports()))
	for _, e := range p.lost {
		if e.isAcknowledged && e.unit == (unitID{}) && !partialShards[s.computeShard(e.account)] {
			s.Failf("I11: no export has the acknowledged %s: %s", e, result.stderr)
		}
	}
	s.counts["export"]++
}

func (p *promotion) getDroppedPath() string { return fmt.Sprintf("dropped-%d.jsonl", p.promotedAt) }

func (p *promotion) listExports() (paths []string) {
	if path := p.report.Removal.ExportPath; path != "" {
		paths = append(paths, path)
	}
	if p.isExported {
		paths = append(paths, p.getDroppedPath())
	}
	return paths
}

func (s *scenario) readExportLines(paths []string) (lines []exportLine) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			s.Failf("read the export: %v", err)
		}
		for text := range strings.Lines(string(content)) {
			lines = append(lines, exportLine{})
			s.decodeJSON(text, &lines[len(lines)-1])
		}
	}
	return lines
}

// readExports returns the units of the files at paths.
func (s *scenario) readExports(paths []string) map[unitID]*unit {
	lines := slices.DeleteFunc(s.readExportLines(paths), func(line exportLine) bool { return line.Part != nil })
	units := map[unitID]*unit{}
	for _, line := range lines {
		u := cmp.Or(units[line.unitID], &unit{isMerged: line.Merged, needsHeldWrites: line.ComparedAt != 0})
		if units[line.unitID] = u; isLedgerKey(line.Key) {
			u.ledgerKeys = append(u.ledgerKeys, line.Key)
		} else if line.Key != "" {
			u.keys = append(u.keys, line.Key)
		}
		u.lines = append(u.lines, line)
	}
	for _, e := range s.promotion.lost {
		// A unit has only the last value of a key, so a later execution may have replaced the receipt.
		receiptKey := e.transaction.receiptKey
		index := slices.IndexFunc(lines, func(line exportLine) bool {
			return line.Key == receiptKey && line.Version >= e.result.Version && (e.stateID != 0 || line.Value == e.writes[receiptKey])
		})
		if index >= 0 {
			e.unit, e.result.Version = lines[index].unitID, cmp.Or(e.result.Version, lines[index].Version)
			units[e.unit].executions = append(units[e.unit].executions, e)
		}
	}
	return units
}

// applyExports applies all exports, or only that of the promotion.
func (s *scenario) applyExports() {
	p := s.promotion
	if !p.isExported && (len(p.listExports()) == 0 || s.DrawChance(0.7)) {
		s.exportDroppedWrites()
	}
	paths, startedAt := p.listExports(), s.GetTime()
	units := s.readExports(paths)
	s.Random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	var preview map[unitID]string
	if s.DrawChance(0.3) {
		preview = s.runApply(append(paths, "--dry-run"))
		s.checkAccounts("a dry run", startedAt, nil)
	}
	watch := s.startWatch(s.accounts)
	reasons, expected, wholeStates := s.runApply(paths), map[*account]state{}, []map[*account]map[string]string{watch.initialValues}
	differsFromPreview := func(id unitID) bool {
		return (preview[id] != "") != (reasons[id] != "") && (len(units[id].keys) > 0 || !s.usesLedgers)
	}
	hasOtherConflicts := !s.usesLedgers && !maps.EqualFunc(preview, reasons, func(string, string) bool { return true }) // Also outside units.
	if preview != nil && (hasOtherConflicts || slices.ContainsFunc(listUnitIDs(units), differsFromPreview)) {
		s.Failf("the dry run listed the conflicts %v, and the run %v", preview, reasons)
	}
	for _, id := range listUnitIDs(units) {
		if hadConflict, isProcessed := p.hasConflict[id]; !isProcessed {
			s.applyUnit(units[id], reasons[id], expected)
			wholeStates = append(wholeStates, watch.listValues(expected))
		} else if hadConflict != (reasons[id] != "") && !units[id].isOfLedger() {
			s.Failf("a rerun has conflict=%q for %v, and the first run had conflict=%t", reasons[id], units[id], hadConflict)
		}
		p.hasConflict[id], p.reasons[id] = reasons[id] != "", reasons[id]
		delete(reasons, id)
	}
	if len(reasons) > 0 {
		s.Failf("the conflicts %v belong to no transaction that the promotion took back", reasons)
	}
	s.promotion = nil // These changes cause no conflicts.
	s.checkAccounts("dr reconcile apply", startedAt, expected)
	watch.checkReads("a transaction of dr reconcile apply", wholeStates...)
	s.promotion, p.isApplied = p, p.isExported
	s.checkReappliedTransfers(p, s.readExportLines(paths))
	s.observeApply(units)
	s.checkWorkList(units)
	s.counts["reconcile"]++
}

func listUnitIDs(units map[unitID]*unit) []unitID {
	return slices.SortedFunc(maps.Keys(units), func(a, b unitID) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Transaction, b.Transaction))
	})
}

// runApply returns the reason of each conflict.
func (s *scenario) runApply(arguments []string) map[unitID]string {
	result := s.runWithFaults(append([]string{"dr", "reconcile", "apply"}, arguments...)...)
	if result.exitCode != exitConflicts {
		s.requireSuccess(result, nil)
	}
	var output struct{ Conflicts []conflict }
	if s.decodeJSON(result.stdout, &output); (result.exitCode == exitConflicts) != (len(output.Conflicts) > 0) {
		s.Failf("the exit code contradicts the conflicts: %s", result)
	}
	reasons := map[unitID]string{}
	s.attemptConflicts = nil
	for _, listed := range output.Conflicts {
		if listed.IsMultiTag {
			s.attemptConflicts = append(s.attemptConflicts, listed.unitID)
			s.counts["conflict "+listed.Reason+" of a transfer"]++
		} else {
			reasons[listed.unitID] = listed.Reason
		}
	}
	return reasons
}

// applyUnit verifies the listed reason of a unit's conflict. If that is empty, it applies the unit to expected.
func (s *scenario) applyUnit(u *unit, reason string, expected map[*account]state) {
	p := s.promotion
	if u.isMerged {
		s.counts["merged transaction"]++
	} else if slices.ContainsFunc(u.executions, p.isRemovedReapplication) {
		s.counts["removed epoch of an apply"]++
	} else if slices.ContainsFunc(u.executions, func(e *lostExecution) bool { return e.account != u.executions[0].account }) {
		s.Failf("one conflict would discard transactions that share no key: %v", u)
	}
	permitted, requirement := s.predictConflicts(u, expected)
	if p.findRetry(u) != nil && reason == "" {
		s.counts["transaction passed after its retry"]++
		return
	}
	if reason == "" && p.hasRestoredExecution(u, expected) {
		s.counts["transaction passed after its restore"]++
		return
	}
	if reason == "" && requirement != "" {
		s.Failf("I14: no conflict is listed, although %s: %v", requirement, u)
	}
	if reason != "" && !permitted[reason] && len(u.ledgerKeys) == 0 {
		s.Failf("unpredicted conflict=%s, expected one of %v: %v", reason, permitted, u)
	}
	if reason != "" {
		s.counts["conflict "+reason]++
		p.blockKeys(u)
		return
	}
	for _, e := range u.executions {
		if slices.ContainsFunc(u.keys, func(key string) bool { return u.isCommutative(key) && (p.changedKeys[key] || p.skippedCounters[key]) }) {
			s.counts["rebased addition"]++
		}
		p.reapplyExecution(u, e, getExpectedState(expected, e.account))
		s.counts["reconciled transaction"]++
	}
	if slices.ContainsFunc(u.lines, func(line exportLine) bool { return command.IsRewindRequestID([]byte(line.RequestID)) }) {
		s.reapplyRevert(u, expected)
	}
}

// findRetry returns nil unless u is one transaction that a client has executed again since the promotion.
func (p *promotion) findRetry(u *unit) *execution {
	if len(u.executions) != 1 || !u.lines[0].Command {
		return nil
	}
	executions := u.executions[0].transaction.executions
	for _, later := range executions[slices.Index(executions, u.executions[0].execution)+1:] {
		isAfterApply := later.sentAt >= u.executions[0].reappliedAt // The first promotion took back an earlier one.
		if later.isApplied() && isAfterApply && !slices.ContainsFunc(p.lost, func(lost *lostExecution) bool { return lost.execution == later }) {
			return later
		}
	}
	return nil
}

// hasRestoredExecution reports whether u is one transaction of which a restore or a revert has brought back an earlier execution.
func (p *promotion) hasRestoredExecution(u *unit, expected map[*account]state) bool {
	if len(u.executions) != 1 || !u.lines[0].Command {
		return false
	}
	e := u.executions[0]
	receiptKey := e.transaction.receiptKey
	return p.replacedKeys[receiptKey] && getCurrentState(expected, e.account).values[receiptKey] != "" &&
		slices.ContainsFunc(e.transaction.executions[:slices.Index(e.transaction.executions, e.execution)], (*execution).isApplied)
}

// reapplyRevert applies the lines of u, which has writes of a finished revert, to expected.
func (s *scenario) reapplyRevert(u *unit, expected map[*account]state) {
	for _, a := range s.accounts {
		for _, line := range u.lines {
			if !strings.HasPrefix(line.Key, a.prefix) {
				continue
			}
			next := getExpectedState(expected, a)
			if next.isPartlyRewound = true; !strings.HasSuffix(line.Key, expiringSuffix) {
				next.setKey(line.Key, line.Value, line.Version)
			}
			expected[a] = next
			s.counts["reapplied write of a revert"]++
		}
	}
}

func (p *promotion) isRemovedReapplication(e *lostExecution) bool {
	return e.reappliedAt != 0 && e.unit.Transaction <= p.report.findShard(e.unit.Shard).RemovedVersions.Last
}

// getExpectedState adds a copy of the current state of a to expected, unless that has one.
func getExpectedState(expected map[*account]state, a *account) state {
	if _, exists := expected[a]; !exists {
		expected[a] = a.getState().cloneState()
	}
	return expected[a]
}

// reapplyExecution takes an execution of u, and returns the values that it writes.
func (r *reconciliation) reapplyExecution(u *unit, e *lostExecution, next state) (writes map[string]string) {
	if writes = maps.Clone(e.reappliedWrites); writes == nil {
		writes = maps.Clone(e.writes)
	}
	for _, key := range slices.Sorted(maps.Keys(writes)) {
		if sum, isRebased := r.rebaseAddition(u, key, next); isRebased {
			writes[key] = strconv.FormatInt(sum, 10)
		} else if r.changedKeys[key] { // The unit of e has no net effect on key, and precedes the change.
			continue
		}
		next.setKey(key, writes[key], e.result.Version)
	}
	next.deadlines[e.execution] = e.deadline
	return writes
}

// mayLackPresence reports whether the shard of e may be unable to tell if it has executed that request since p.
func (s *scenario) mayLackPresence(p *promotion, e *lostExecution) bool {
	isRewound := len(e.transaction.executions) > 1 && len(p.rewoundPrefixes) > 0
	mayHaveExpired := s.GetTime() > p.promotedAt+deduplicationWindow
	return isRewound || p.salvagedShards[e.unit.Shard] || mayHaveExpired && !slices.Contains(s.unacceptedPromotions, p)
}

// predictConflicts returns the documented reasons that apply to u, and why it must have a conflict, if it must.
func (s *scenario) predictConflicts(u *unit, expected map[*account]state) (permitted map[string]bool, requirement string) {
	p, permitted := s.promotion, map[string]bool{}
	addReason := func(reason, subject string, isPermitted, isRequired bool) {
		if isPermitted || isRequired {
			permitted[reason] = true
		}
		if isRequired {
			requirement = fmt.Sprint(reason, " applies to ", subject)
		}
	}
	_, isPartial := p.partialShards[u.lines[0].Shard]
	addReason("unproven", "", isPartial, false)
	addReason("writes_not_held", "", u.needsHeldWrites && !s.areWritesHeld, false)
	addReason("restore_dropped", "", p.mayDropRewind && (len(u.executions) == 0 || u.isMerged), false)
	for _, key := range u.keys {
		if u.isCommutative(key) && len(u.executions) == 1 {
			sum, isRebased := p.rebaseAddition(u, key, getCurrentState(expected, u.executions[0].account))
			// A restore can import the result of the transaction, and a salvage can drop what shows that a key was only added to.
			addReason("key_changed", key, p.changedKeys[key] && len(p.rewoundPrefixes)+len(p.salvagedShards) > 0, p.replacedKeys[key])
			addReason("earlier_conflict", key, p.skippedCounters[key] && len(p.rewoundPrefixes) > 0, false)
			addReason("out_of_bounds", key, false, isRebased && sum < 0)
		} else {
			addReason("key_changed", key, p.addressedKeys[key], p.changedKeys[key])
			addReason("earlier_conflict", key, false, p.skippedCounters[key])
		}
		addReason("key_diverged", key, p.unacknowledgedKeys[key], false)
		addReason("key_restored", key, slices.ContainsFunc(p.rewoundPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }), false)
		addReason("possibly_rejected", key, u.isMerged && p.rejectedKeys[key], false)
		addReason("earlier_conflict", key, false, p.conflictKeys[key])
		addReason("key_in_condition", key, p.conditionKeys[key], p.conditionKeys[key] && len(p.salvagedShards) == 0)
	}
	lastValues := map[string]string{}
	for _, e := range u.executions {
		t := e.transaction
		addReason("request_repeated", string(t.RequestID), len(t.executions) > 1, t.answeredAt > p.promotedAt)
		addReason("key_changed", "", t.ttl > 0 && len(t.executions) > 1, false) // The retry has put the expiring key, which the model omits.
		addReason("key_diverged", "", u.isMerged && p.undecidedShards[e.unit.Shard], false)
		addReason("possibly_applied", "", s.mayLackPresence(p, e), false)
		addReason("possibly_deleted", "", p.salvagedShards[e.unit.Shard], false)
		addReason("possibly_rejected", "", p.salvagedShards[e.unit.Shard], false)
		for _, condition := range t.Conditions {
			key := string(condition.Key)
			_, isWritten := e.writes[key]
			if _, isWrittenBefore := lastValues[key]; !isWritten && !isWrittenBefore {
				addReason("key_changed", key, p.addressedKeys[key], p.changedKeys[key])
				addReason("key_diverged", key, p.unacknowledgedKeys[key], false)
				addReason("earlier_conflict", key, false, p.conflictKeys[key])
				s.counts["condition on an unwritten key"]++
			}
		}
		maps.Copy(lastValues, e.writes)
	}
	for _, key := range slices.Sorted(maps.Keys(lastValues)) {
		addReason("key_changed", key, false, p.changedKeys[key] && lastValues[key] != "" && !u.isCommutative(key))
	}
	return permitted, requirement
}

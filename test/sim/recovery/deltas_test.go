package recovery

import (
	"slices"
	"strconv"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// findAddition returns nil unless t adds to key.
func (t *transaction) findAddition(key string) *command.Addition {
	if write := command.FindLastWrite(t.Writes, []byte(key)); write != nil {
		return write.Add
	}
	return nil
}

func (u *unit) findLine(key string) exportLine {
	if index := slices.IndexFunc(u.lines, func(line exportLine) bool { return line.Key == key }); index >= 0 {
		return u.lines[index]
	}
	return exportLine{}
}

// isCommutative reports whether the write of key can return on top of other additions.
func (u *unit) isCommutative(key string) bool {
	line := u.findLine(key)
	return line.Command && line.Commutative
}

// rebaseAddition returns the sum that u gives key in current, unless it writes the exported value.
func (r *reconciliation) rebaseAddition(u *unit, key string, current state) (sum int64, isRebased bool) {
	if !u.isCommutative(key) || current.values[key] == "" && !r.skippedCounters[key] {
		return 0, false
	}
	sum, _ = strconv.ParseInt(current.values[key], 10, 64) // An absent key counts as zero.
	return sum + *u.findLine(key).Add, true
}

// blockKeys follows the conflict of u.
func (r *reconciliation) blockKeys(u *unit) {
	for _, key := range u.keys {
		if u.findLine(key).Add != nil {
			r.skippedCounters[key] = true
		} else {
			r.conflictKeys[key] = true
		}
	}
}

// getCurrentState is getExpectedState without a change of expected.
func getCurrentState(expected map[*account]state, a *account) state {
	if current, exists := expected[a]; exists {
		return current
	}
	return a.getState()
}

// postponedReasons are those of the conflicts that no work list has.
var postponedReasons = []string{"", "shard_unavailable", "export_outdated", "later_promotion", "progress_lost"}

// checkWorkList follows a run of `dr reconcile apply` with units. The shards must have stored each of its conflicts with its writes.
func (s *scenario) checkWorkList(units map[unitID]*unit) {
	ids := slices.DeleteFunc(listUnitIDs(units), func(id unitID) bool { return slices.Contains(postponedReasons, s.promotion.reasons[id]) })
	if len(ids) == 0 || len(s.promotion.salvagedShards) > 0 {
		return
	}
	result := s.runCommand("dr", "conflicts", "list")
	s.requireSuccess(result, nil)
	type listedConflict struct {
		Shard       base.ShardID
		Transaction base.Version
		WriteCount  int `json:"write_count"`
	}
	var output struct{ Conflicts []listedConflict }
	s.decodeJSON(result.stdout, &output)
	for _, id := range ids {
		if !slices.Contains(output.Conflicts, listedConflict{id.Shard, id.Transaction, len(units[id].keys) + len(units[id].ledgerKeys)}) {
			s.Failf("I14: the work list lacks the conflict %v of %v: %s", id, units[id], result)
		}
		s.counts["conflict on the work list"]++
	}
}

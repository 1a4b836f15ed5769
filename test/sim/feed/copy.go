package feed

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/feed"
	"github.com/puvela/twinkv/internal/net/feedreader"
)

// storeCopy is the output of a consumer.
type storeCopy struct {
	contents contents
	// versions has that of each key's last write by a client. unsummedKeys have a delta that no value has followed.
	versions     map[string]base.Version
	unsummedKeys map[string]bool
	// changes are those since the start, in order.
	changes []*feedreader.Change
	// contradiction describes the first write that does not follow from the earlier ones. Only a reset may follow it.
	contradiction error
}

func makeCopy(start contents, prefix string) storeCopy {
	return storeCopy{contents: selectPrefix(start, prefix), versions: map[string]base.Version{}, unsummedKeys: map[string]bool{}}
}

func selectPrefix(all contents, prefix string) contents {
	selected := maps.Clone(all)
	maps.DeleteFunc(selected, func(key string, _ storedValue) bool { return !strings.HasPrefix(key, prefix) })
	return selected
}

func (s *storeCopy) clone() storeCopy {
	return storeCopy{maps.Clone(s.contents), maps.Clone(s.versions), maps.Clone(s.unsummedKeys), slices.Clip(s.changes), s.contradiction}
}

func (s *storeCopy) applyChange(change *feedreader.Change) {
	s.changes = append(s.changes, change)
	for _, write := range change.Writes {
		if err := s.applyWrite(change.Cause, write); err != nil && s.contradiction == nil {
			s.contradiction = fmt.Errorf("key=%q in change ID=%s with cause=%s: %w", write.Key, change.ID, change.Cause, err)
		}
	}
}

func (s *storeCopy) applyWrite(cause feedreader.Cause, write feed.Write) error {
	key, next := string(write.Key), storedValue{describeValue(write.Value), write.ExpiresAt}
	previous, exists := s.contents[key]
	counter, _ := command.ParseCounter([]byte(previous.text))
	sum := strconv.FormatInt(counter+write.Amount, 10)
	switch {
	case cause == feedreader.CauseExpiry && (!exists || previous.expiresAt == 0 || write.Operation != feed.OperationDelete):
		return fmt.Errorf("the expiry follows the value %+v", previous)
	case cause == feedreader.CauseSums && !s.unsummedKeys[key]:
		return fmt.Errorf("the sum=%s follows no delta", next.text)
	case (cause == feedreader.CauseSums || write.Operation == feed.OperationAdd) && next.text != sum:
		return fmt.Errorf("the sum is %s, but the previous value and the additions make %s", next.text, sum)
	case cause == feedreader.CauseRequest && write.Version != 0 && write.Version < s.versions[key]:
		return fmt.Errorf("version=%d follows version=%d", write.Version, s.versions[key])
	case cause == feedreader.CauseRequest && write.Version != 0:
		s.versions[key] = write.Version
	}
	switch delete(s.unsummedKeys, key); write.Operation {
	case feed.OperationDelete:
		delete(s.contents, key)
	case feed.OperationDelta:
		s.contents[key], s.unsummedKeys[key] = storedValue{sum, previous.expiresAt}, true
	default:
		s.contents[key] = next
	}
	return nil
}

// describeDifferences returns the empty string if actual equals expected.
func describeDifferences(actual, expected contents) (text string) {
	union := maps.Clone(actual)
	maps.Copy(union, expected)
	for _, key := range slices.Sorted(maps.Keys(union)) {
		actualValue, isCopied := actual[key]
		if expectedValue, exists := expected[key]; actualValue != expectedValue || isCopied != exists {
			text += fmt.Sprintf("\nkey=%q: the copy has %+v (exists=%t), the snapshot %+v (exists=%t)", key, actualValue, isCopied, expectedValue, exists)
		}
	}
	return text
}

// compareWithRequest requires that change has the effect of the writes of request that have prefix.
func compareWithRequest(change *feedreader.Change, request *command.Command, prefix string) error {
	type effect struct {
		// value is that of the last put or delete, and amount sums the later additions.
		value  string
		amount int64
	}
	addWrite := func(effects map[string]effect, key, value []byte, isDelete, isAddition bool, amount int64) {
		switch previous := effects[string(key)]; {
		case isAddition:
			effects[string(key)] = effect{previous.value, previous.amount + amount}
		case isDelete:
			effects[string(key)] = effect{value: "deleted"}
		default:
			effects[string(key)] = effect{value: "=" + describeValue(value)}
		}
	}
	actual, expected := map[string]effect{}, map[string]effect{}
	for _, write := range change.Writes {
		addWrite(actual, write.Key, write.Value, write.Operation == feed.OperationDelete, write.Operation >= feed.OperationAdd, write.Amount)
	}
	for _, write := range request.Writes {
		var amount int64
		if write.Add != nil {
			amount = write.Add.Amount
		}
		if strings.HasPrefix(string(write.Key), prefix) {
			addWrite(expected, write.Key, write.Value, write.Delete, write.Add != nil, amount)
		}
	}
	if !maps.Equal(actual, expected) {
		return fmt.Errorf("change ID=%s has %+v, but its request ID=%q has %+v", change.ID, actual, change.RequestID, expected)
	}
	return nil
}

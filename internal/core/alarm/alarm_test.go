package alarm

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestSetKeepsLatestDetailOfEachKind(t *testing.T) {
	var set Set
	set.Raise("c", "cleared")
	set.Raise("b", "first")
	set.Raise("a", "only")
	set.Raise("b", "second")
	set.Clear("c")
	set.Clear("absent")
	if actual, expected := set.List(), []Alarm{{"a", "only"}, {"b", "second"}}; !slices.Equal(actual, expected) {
		t.Fatalf("alarms=%v, expected %v", actual, expected)
	}
}

func TestDetailIsBoundedAndValid(t *testing.T) {
	var set Set
	set.Raise("a", "\xff"+strings.Repeat("é", maxDetailSize))
	if detail := set.List()[0].Detail; len(detail) > maxDetailSize || !utf8.ValidString(detail) {
		t.Fatalf("detail=%q, expected at most %d bytes of UTF-8", detail, maxDetailSize)
	}
}

package topology

import (
	"slices"
	"strings"
)

// ArbiterName is the default name of the arbiter's process and certificate.
const ArbiterName = "arbiter"

// NameList is a comparable list of names without a line feed.
type NameList string

// MakeNameList is the inverse of NameList.List.
func MakeNameList(names []string) NameList { return NameList(strings.Join(names, "\n")) }

// List returns the names in order.
func (l NameList) List() []string {
	if l == "" {
		return nil
	}
	return strings.Split(string(l), "\n")
}

// Contains reports whether l has name.
func (l NameList) Contains(name string) bool {
	return name != "" && strings.Contains("\n"+string(l)+"\n", "\n"+name+"\n")
}

// ListMissing returns those of names that l lacks, in order and once each.
func (l NameList) ListMissing(names []string) (missing []string) {
	if len(names) == 0 {
		return nil
	}
	isKnown := map[string]bool{"": true}
	for name := range strings.SplitSeq(string(l), "\n") {
		isKnown[name] = true
	}
	for _, name := range names {
		if !isKnown[name] {
			missing, isKnown[name] = append(missing, name), true
		}
	}
	return missing
}

// AddNames returns l, followed by those of names that it lacks.
func (l NameList) AddNames(names []string) NameList {
	if missing := l.ListMissing(names); len(missing) > 0 {
		return MakeNameList(append(l.List(), missing...))
	}
	return l
}

// IsNameInUse reports whether a member of t, or the arbiter of settings, has name. Its revocation would disconnect that process.
func (t *Topology) IsNameInUse(name string, settings *Settings) bool {
	return name != "" && name == settings.GetArbiterName() ||
		slices.ContainsFunc(t.Nodes, func(node Node) bool { return node.Name == name && node.State != NodeRemoved })
}

// ListUnusedNames returns those of names for which IsNameInUse is false.
func (t *Topology) ListUnusedNames(names []string, settings *Settings) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return t.IsNameInUse(name, settings) })
}

// ListRemovedNames returns the names of the removed nodes that no member of t has.
func (t *Topology) ListRemovedNames() (names []string) {
	for _, node := range t.Nodes {
		if node.State == NodeRemoved && !t.IsNameInUse(node.Name, &Settings{}) {
			names = append(names, node.Name)
		}
	}
	return names
}

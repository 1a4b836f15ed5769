package tomltable

import (
	"fmt"
	"strings"
)

// Diagnostic is one defect of a file.
type Diagnostic struct {
	// Key is the path of the key, such as `node[east-1].peer_address`.
	Key string `json:"key"`
	// Value is the offending value in TOML syntax, or empty if the key has none.
	Value  string `json:"value"`
	Reason string `json:"reason"`
}

func (m Diagnostic) String() string {
	if m.Value == "" {
		return fmt.Sprintf("%s: %s", m.Key, m.Reason)
	}
	return fmt.Sprintf("%s = %s: %s", m.Key, m.Value, m.Reason)
}

// Error lists every diagnostic of one file.
type Error struct {
	Path        string
	Diagnostics []Diagnostic
}

func (e *Error) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "invalid configuration file %s:", e.Path)
	for _, diagnostic := range e.Diagnostics {
		fmt.Fprintf(&text, "\n  %s", diagnostic)
	}
	return text.String()
}

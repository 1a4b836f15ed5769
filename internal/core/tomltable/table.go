// Package tomltable reads typed values from a TOML document, and collects every diagnostic with its key and value.
package tomltable

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/pelletier/go-toml/v2"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// document collects the diagnostics of one file.
type document struct {
	path        string
	diagnostics []Diagnostic
}

// GetError returns an *Error with the diagnostics of the whole document, or nil.
func (t *Table) GetError() error {
	d := t.document
	if len(d.diagnostics) == 0 {
		return nil
	}
	return &Error{Path: d.path, Diagnostics: d.diagnostics}
}

// Table reads typed values from one TOML table. A read that finds an error records it and returns
// the default, so that parsing continues.
type Table struct {
	document  *document
	prefix    string
	values    map[string]any
	knownKeys []string
}

// ParseDocument returns the root table of content, which was read from path.
func ParseDocument(path string, content []byte) (*Table, error) {
	text, _, err := transform.Bytes(textunicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	root := &Table{document: &document{path: path}}
	if err := toml.Unmarshal(text, &root.values); err != nil {
		return nil, &Error{Path: path, Diagnostics: []Diagnostic{describeSyntaxError(text, err)}}
	}
	return root, nil
}

func describeSyntaxError(text []byte, err error) Diagnostic {
	// Display only: the message names the file instead of the library.
	reason := strings.TrimPrefix(err.Error(), "toml: ")
	decodeError, hasPosition := errors.AsType[*toml.DecodeError](err)
	if !hasPosition {
		return Diagnostic{Key: "TOML syntax", Reason: reason}
	}
	row, _ := decodeError.Position()
	lines := strings.Split(string(text), "\n")
	line := strings.TrimSpace(lines[min(max(row, 1), len(lines))-1])
	return Diagnostic{Key: fmt.Sprintf("line %d (%.120q)", row, line), Reason: "invalid TOML: " + reason}
}

// ReportError records an error in the value of key, unless that key already has one.
func (t *Table) ReportError(key, format string, arguments ...any) {
	diagnostic := Diagnostic{Key: t.prefix + key, Value: formatValue(t.values[key]), Reason: fmt.Sprintf(format, arguments...)}
	if !t.HasError(key) {
		t.document.diagnostics = append(t.document.diagnostics, diagnostic)
	}
}

// HasError reports whether a diagnostic has been recorded for key.
func (t *Table) HasError(key string) bool {
	return slices.ContainsFunc(t.document.diagnostics, func(diagnostic Diagnostic) bool { return diagnostic.Key == t.prefix+key })
}

func formatValue(value any) string {
	switch value := value.(type) {
	case nil, map[string]any:
		return ""
	case string:
		return strconv.Quote(value)
	case []any:
		items := make([]string, len(value))
		for i, item := range value {
			if items[i] = formatValue(item); items[i] == "" {
				return ""
			}
		}
		return "[" + strings.Join(items, ", ") + "]"
	default:
		return fmt.Sprint(value)
	}
}

// HasKey reports whether key is present.
func (t *Table) HasKey(key string) bool { return t.values[key] != nil }

// RequireKeys records a diagnostic for each of keys that is absent.
func (t *Table) RequireKeys(keys ...string) {
	for _, key := range keys {
		if !t.HasKey(key) {
			t.ReportError(key, "this key is required")
		}
	}
}

// readValue returns the value of key if it is present and has type T, which expectedType describes.
func readValue[T any](t *Table, key, expectedType string) (value T, valid bool) {
	t.knownKeys = append(t.knownKeys, key)
	value, valid = t.values[key].(T)
	if !valid && t.HasKey(key) {
		t.ReportError(key, "expected %s", expectedType)
	}
	return value, valid
}

// ReadBool returns false if key is absent.
func (t *Table) ReadBool(key string) bool {
	value, _ := readValue[bool](t, key, "true or false, without quotes")
	return value
}

// ReadString reads a string that is not empty.
func (t *Table) ReadString(key, defaultValue string) string {
	value, valid := readValue[string](t, key, "a quoted string")
	if valid && value == "" {
		t.ReportError(key, "must not be empty")
	}
	if value == "" {
		return defaultValue
	}
	return value
}

// ReadPath resolves a relative path against the directory of the file.
func (t *Table) ReadPath(key, defaultValue string) string {
	path := t.ReadString(key, "")
	switch {
	case path == "":
		return defaultValue
	case filepath.IsAbs(path):
		return filepath.Clean(path)
	default:
		return filepath.Join(filepath.Dir(t.document.path), path)
	}
}

// ReadStrings reads an array of strings.
func (t *Table) ReadStrings(key string) []string {
	const expectedType = "an array of quoted strings"
	items, _ := readValue[[]any](t, key, expectedType)
	var values []string
	for _, item := range items {
		value, valid := item.(string)
		if !valid {
			t.ReportError(key, "expected %s", expectedType)
			return nil
		}
		values = append(values, value)
	}
	return values
}

// ReadInteger reads an integer from minimum to maximum.
func (t *Table) ReadInteger(key string, defaultValue, minimum, maximum int) int {
	value, valid := readValue[int64](t, key, "an integer, without quotes")
	if !valid {
		return defaultValue
	}
	if value < int64(minimum) || value > int64(maximum) {
		t.ReportError(key, "must be between %d and %d", minimum, maximum)
		return defaultValue
	}
	return int(value)
}

// ReadDuration reads a positive duration with a unit.
func (t *Table) ReadDuration(key string, defaultValue time.Duration) time.Duration {
	const expectedType = `a quoted duration with a unit (ms, s, m or h), such as "10s"`
	text, valid := readValue[string](t, key, expectedType)
	if !valid {
		return defaultValue
	}
	value, err := time.ParseDuration(text)
	switch {
	case err != nil:
		t.ReportError(key, "expected %s", expectedType)
	case value <= 0:
		t.ReportError(key, "must be positive")
	default:
		return value
	}
	return defaultValue
}

// ReadSize reads a size with a unit, from minimum to maximum bytes.
func (t *Table) ReadSize(key string, defaultValue, minimum, maximum int64) int64 {
	const expectedType = `a quoted size with a unit (MiB or GiB), such as "512MiB"`
	text, valid := readValue[string](t, key, expectedType)
	if !valid {
		return defaultValue
	}
	// ParseBytes ignores commas, which would turn "1,5GiB" into 15 GiB.
	value, err := humanize.ParseBytes(text)
	switch {
	case err != nil || !strings.ContainsFunc(text, unicode.IsLetter) || strings.Contains(text, ","):
		t.ReportError(key, "expected %s", expectedType)
	case value < uint64(minimum) || value > uint64(maximum):
		t.ReportError(key, "must be between %s and %s", humanize.IBytes(uint64(minimum)), humanize.IBytes(uint64(maximum)))
	default:
		return int64(value)
	}
	return defaultValue
}

// ReadTable returns the [key] table, which is empty if the file has none.
func (t *Table) ReadTable(key string) *Table {
	values, _ := readValue[map[string]any](t, key, "a ["+key+"] table")
	return &Table{document: t.document, prefix: key + ".", values: values}
}

// ReadTables returns the [[key]] tables. Each is identified by its name, or by its position from 1
// if the name is missing or repeated.
func (t *Table) ReadTables(key string) []*Table {
	expectedType := "[[" + key + "]] tables"
	items, _ := readValue[[]any](t, key, expectedType)
	var tables []*Table
	usedLabels := map[string]bool{}
	for i, item := range items {
		values, valid := item.(map[string]any)
		if !valid {
			t.ReportError(key, "expected %s", expectedType)
			return nil
		}
		label, _ := values["name"].(string)
		if !namePattern.MatchString(label) || usedLabels[label] {
			label = fmt.Sprintf("#%d", i+1)
		}
		usedLabels[label] = true
		tables = append(tables, &Table{document: t.document, prefix: key + "[" + label + "].", values: values})
	}
	return tables
}

// ReportUnknownKeys records every key that no read has asked for.
func (t *Table) ReportUnknownKeys() {
	for _, key := range slices.Sorted(maps.Keys(t.values)) {
		if !slices.Contains(t.knownKeys, key) {
			t.ReportError(key, "unknown key; the valid keys here are %s", strings.Join(t.knownKeys, ", "))
		}
	}
}

// ReportElementError records an error in one element of the array at key.
func (t *Table) ReportElementError(key, element string, reason error) {
	diagnostic := Diagnostic{Key: t.prefix + key, Value: formatValue(element), Reason: reason.Error()}
	t.document.diagnostics = append(t.document.diagnostics, diagnostic)
}

// MakeEmptyTable returns a Table for the diagnostics that belong to no table of the document.
func (t *Table) MakeEmptyTable(name string) *Table {
	return &Table{document: t.document, prefix: name + "."}
}

// QualifyKey returns the path of key from the root, as a Diagnostic names it.
func (t *Table) QualifyKey(key string) string { return t.prefix + key }

package cmdutil

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/server/pbjson"
)

// outputFormat is the value of --output.
type outputFormat string

const (
	OutputTable outputFormat = "table"
	OutputJSON  outputFormat = "json"
)

func (f *outputFormat) String() string { return string(*f) }

func (f *outputFormat) Type() string { return "format" }

func (f *outputFormat) Set(value string) error {
	if *f = outputFormat(value); *f != OutputTable && *f != OutputJSON {
		return errors.New("expected table or json")
	}
	return nil
}

// PrintResult is WriteResult for work that is done. A failure of stdout does not undo that work, so the command
// continues to its own outcome, and RunCommand reports OutputError afterwards.
func (g *Globals) PrintResult(command *cobra.Command, value any, fillTable func(*Table)) error {
	var output bytes.Buffer
	if err := g.WriteResult(&output, value, fillTable); err != nil {
		return err
	}
	if command.OutOrStdout() == os.Stdout { // A write to a closed pipe then fails instead of ending the process.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	}
	_, err := output.WriteTo(command.OutOrStdout())
	g.OutputError = cmp.Or(g.OutputError, err)
	return nil
}

// WriteResult writes value as JSON with --output=json, and otherwise the table that fillTable builds.
// value is a protobuf message or anything that encoding/json accepts.
func (g *Globals) WriteResult(writer io.Writer, value any, fillTable func(*Table)) error {
	if g.Output == OutputJSON {
		return printJSON(writer, value)
	}
	output := bufio.NewWriter(writer) // A tabwriter writes each cell and its padding separately.
	result := &Table{writer: tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	fillTable(result)
	return cmp.Or(result.writer.Flush(), output.Flush())
}

func printJSON(writer io.Writer, value any) error {
	if message, isMessage := value.(proto.Message); isMessage {
		value = pbjson.Wrap(message)
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	// This indents large values several times faster than encoding/json, and undoes its HTML escapes.
	var buffer bytes.Buffer
	if err := jsontext.NewEncoder(&buffer, jsontext.WithIndent("  ")).WriteValue(encoded); err != nil {
		return err
	}
	_, err = writer.Write(EscapeJSONControls(buffer.Bytes()))
	return err
}

// EscapeJSONControls escapes U+007F to U+009F, the control characters that JSON allows in a string.
func EscapeJSONControls(document []byte) []byte {
	if bytes.IndexByte(document, 0x7F) < 0 && bytes.IndexByte(document, 0xC2) < 0 { // 0xC2 starts U+0080 to U+00BF.
		return document
	}
	escaped := make([]byte, 0, len(document))
	for _, character := range string(document) {
		if character >= 0x7F && unicode.IsControl(character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, character)
		} else {
			escaped = utf8.AppendRune(escaped, character)
		}
	}
	return escaped
}

// Table aligns the cells of consecutive rows.
type Table struct{ writer *tabwriter.Writer }

// AddRow appends one row. A row without cells is a blank line, which starts a new alignment.
func (t *Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = QuoteUnprintable(fmt.Sprint(cell))
	}
	_, _ = fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// QuoteUnprintable keeps control characters and invalid UTF-8 away from the terminal.
func QuoteUnprintable(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return text
	}
	return strconv.Quote(text)
}

// EscapeControls is QuoteUnprintable for a message of several lines, which keeps its line ends and tabs.
func EscapeControls(message string) string {
	var escaped strings.Builder
	for _, character := range message { // An invalid byte becomes U+FFFD.
		if character == '\n' || character == '\t' || strconv.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

func FormatList[T any](items []T) string {
	texts := make([]string, len(items))
	for index, item := range items {
		texts[index] = fmt.Sprint(item)
	}
	return cmp.Or(strings.Join(texts, ", "), "none")
}

func FormatTimestamp(timestamp *timestamppb.Timestamp) string {
	if timestamp == nil {
		return "unknown"
	}
	return timestamp.AsTime().Format("2006-01-02T15:04:05.000Z07:00")
}

// AddMissingWritesRows prints twinkvv1.Status.MissingWrites.
func AddMissingWritesRows(t *Table, label string, list []*twinkvv1.MissingWrites) {
	for _, missing := range list {
		text := fmt.Sprintf("%s is %s: %s", missing.Id, missing.State, missing.Summary)
		if count := missing.GetExportedWriteCount(); count > 0 {
			text += fmt.Sprintf(" (%d exported)", count)
		}
		t.AddRow(label, text)
		if count := missing.OpenConflictCount; count > 0 {
			t.AddRow("Open conflicts"+label[len(strings.TrimSuffix(label, ":")):], count)
		}
		if acceptance := missing.Acceptance; acceptance != nil {
			t.AddRow("", fmt.Sprintf("accepted at %s by %s: %s", FormatTimestamp(acceptance.Time), acceptance.Actor, acceptance.Reason))
		}
	}
}

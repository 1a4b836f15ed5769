package cli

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

	"github.com/puvela/twinkv/internal/server/pbjson"
)

// outputFormat is the value of --output.
type outputFormat string

const (
	outputTable outputFormat = "table"
	outputJSON  outputFormat = "json"
)

func (f *outputFormat) String() string { return string(*f) }

func (f *outputFormat) Type() string { return "format" }

func (f *outputFormat) Set(value string) error {
	if *f = outputFormat(value); *f != outputTable && *f != outputJSON {
		return errors.New("expected table or json")
	}
	return nil
}

// printResult is writeResult for work that is done. A failure of stdout does not undo that work, so the command
// continues to its own outcome, and RunCommand reports outputError afterwards.
func (g *globalFlags) printResult(command *cobra.Command, value any, fillTable func(*table)) error {
	var output bytes.Buffer
	if err := g.writeResult(&output, value, fillTable); err != nil {
		return err
	}
	if command.OutOrStdout() == os.Stdout { // A write to a closed pipe then fails instead of ending the process.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	}
	_, err := output.WriteTo(command.OutOrStdout())
	g.outputError = cmp.Or(g.outputError, err)
	return nil
}

// writeResult writes value as JSON with --output=json, and otherwise the table that fillTable builds.
// value is a protobuf message or anything that encoding/json accepts.
func (g *globalFlags) writeResult(writer io.Writer, value any, fillTable func(*table)) error {
	if g.output == outputJSON {
		return printJSON(writer, value)
	}
	output := bufio.NewWriter(writer) // A tabwriter writes each cell and its padding separately.
	result := &table{writer: tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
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
	_, err = writer.Write(escapeJSONControls(buffer.Bytes()))
	return err
}

// escapeJSONControls escapes U+007F to U+009F, the control characters that JSON allows in a string.
func escapeJSONControls(document []byte) []byte {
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

// table aligns the cells of consecutive rows.
type table struct{ writer *tabwriter.Writer }

// addRow appends one row. A row without cells is a blank line, which starts a new alignment.
func (t *table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = quoteUnprintable(fmt.Sprint(cell))
	}
	_, _ = fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// quoteUnprintable keeps control characters and invalid UTF-8 away from the terminal.
func quoteUnprintable(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return text
	}
	return strconv.Quote(text)
}

// escapeControls is quoteUnprintable for a message of several lines, which keeps its line ends and tabs.
func escapeControls(message string) string {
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

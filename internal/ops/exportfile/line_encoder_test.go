package exportfile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

// encodeWithLibrary is the encoder of cluster version 5.
func encodeWithLibrary(l *line) (string, error) {
	var output strings.Builder
	encoder := json.NewEncoder(&output)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(l)
	return output.String(), err
}

// requireLibraryEncoding encodes all lines before it compares the first, because they share blocks of memory.
func requireLibraryEncoding(t require.TestingT, origin Origin, lines ...line) {
	encoder, hasError := lineEncoder{origin: origin}, false
	for index := range lines {
		encoder.addLine(lines[index].Shard, lines[index].Transaction, &lines[index])
	}
	for index, encoded := range encoder.lines {
		l := &lines[index]
		l.Origin = origin
		expected, err := encodeWithLibrary(l)
		if hasError = hasError || err != nil; err == nil {
			position := appendPosition(nil, l.LineCount, l.Continued, l.Previous)
			require.Equal(t, expected, string(encoded.text[:encoded.positionOffset])+string(position)+string(encoded.text[encoded.positionOffset:]))
		}
	}
	require.Equal(t, hasError, encoder.err != nil, "error=%v", encoder.err)
}

var textGenerator = rapid.Custom(func(t *rapid.T) string {
	fragments := rapid.OneOf(rapid.String(), rapid.SampledFrom([]string{"12345678", `"`, `\`, "\x00", "\x7f", "\u2028", "\u2029", "\ufffd", "€", "<", "\xff", "\xe2\x80"}))
	return strings.Join(rapid.SliceOf(fragments).Draw(t, "fragments"), "")
})

// drawFields reaches every field by reflection, so the test fails for a new one that the encoder omits.
func drawFields(t *rapid.T, value reflect.Value) {
	switch {
	case value.Type() == reflect.TypeFor[time.Time]():
		if rapid.Bool().Draw(t, "hasTime") { // The year can exceed 9999.
			value.Set(reflect.ValueOf(time.UnixMilli(rapid.Int64Range(0, 1<<48).Draw(t, "unixMilli")).UTC()))
		}
	case value.Kind() == reflect.Struct:
		for _, field := range value.Fields() {
			drawFields(t, field)
		}
	case rapid.Bool().Draw(t, "isZero"):
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		drawFields(t, value.Elem())
	case value.Kind() == reflect.Slice:
		length := rapid.IntRange(0, 4).Draw(t, "length")
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		for index := range length {
			drawFields(t, value.Index(index))
		}
	case value.Kind() == reflect.String:
		value.SetString(textGenerator.Draw(t, "text"))
	case value.CanInt():
		value.SetInt(rapid.Int64().Draw(t, "int"))
	case value.CanUint():
		value.SetUint(rapid.Uint64().Draw(t, "uint"))
	default:
		value.SetBool(true)
	}
}

func checkRandomLines(t *rapid.T) {
	var origin Origin
	drawFields(t, reflect.ValueOf(&origin).Elem())
	lines := make([]line, rapid.IntRange(1, 4).Draw(t, "lineCount"))
	for index := range lines {
		l := &lines[index]
		drawFields(t, reflect.ValueOf(l).Elem())
		for _, text := range []*string{l.Key.Text, l.Value.Text, l.ConditionKey, l.RequestID} {
			if text != nil { // jsonapi.EncodeBytes returns only valid text.
				*text = strings.ToValidUTF8(*text, "")
			}
		}
	}
	requireLibraryEncoding(t, origin, lines...)
}

func TestLinesHaveEncodingOfLibrary(t *testing.T) { rapid.Check(t, checkRandomLines) }

func FuzzLineFields(f *testing.F) { f.Fuzz(rapid.MakeFuzz(checkRandomLines)) }

func FuzzLineText(f *testing.F) {
	for character := range 256 {
		f.Add(append(bytes.Repeat([]byte{'a'}, character%17), byte(character), '!', '#', '[', ']', ' ', 'a', 'b', 'c'))
	}
	f.Add([]byte("1234567\u2028\u2029\u2027\ufffd€ä\U0001F600"))
	f.Add(bytes.Repeat([]byte{0}, maxTextBlockSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		l := line{Discard: &discard{Reason: string(data)}}
		l.Value.Text, l.Value.Binary = jsonapi.EncodeBytes(data)
		requireLibraryEncoding(t, testOrigin, line{}, l, line{}, l)
	})
}

// The pieces are encoded in reverse, and without their neighbors. The second transaction exceeds maxResidentSize.
func TestSeparatelyEncodedPiecesFormTransactions(t *testing.T) {
	var output strings.Builder
	writer, versions := NewWriter(&output, testOrigin), []base.Version{3, 3, 5, 5, 5, 5, 8}
	value := bytes.Repeat([]byte{'v'}, maxResidentSize/3)
	appenders := make([]func() error, len(versions))
	for index := len(versions) - 1; index >= 0; index-- {
		write := command.ExportedWrite{Write: command.Write{Key: []byte("k"), Value: value}, Version: versions[index]}
		appenders[index] = writer.EncodePieces(1, []*command.Reapplication{{Version: versions[index], Writes: []command.ExportedWrite{write}}})
	}
	for _, appendPieces := range appenders {
		require.NoError(t, appendPieces())
	}
	require.NoError(t, writer.Flush())
	var positions []string
	for text := range strings.Lines(output.String()) {
		var l line
		require.NoError(t, json.Unmarshal([]byte(text), &l))
		positions = append(positions, fmt.Sprint(l.Transaction, l.LineCount, l.Continued, l.Previous))
	}
	require.Equal(t, []string{"3 2 false 0", "3 2 false 0", "5 3 true 3", "5 3 true 3", "5 3 true 3", "5 1 false 3", "8 1 false 5"}, positions)
}

func BenchmarkWriteRemoval(b *testing.B) {
	for name, value := range map[string][]byte{
		"text-100B": bytes.Repeat([]byte("0123456789"), 10), "json-1KB": bytes.Repeat([]byte(`"amount":"12345.67",`), 50),
		"binary-1KB": bytes.Repeat([]byte{0xff}, 1000),
	} {
		b.Run(name, func(b *testing.B) {
			writer, piece := NewWriter(io.Discard, testOrigin), testRemoval
			piece.Writes = []command.ExportedWrite{{Write: command.Write{Key: []byte("payment/0123456789"), Value: value}, Version: 7}}
			piece.Requests = piece.Requests[:1]
			for b.Loop() {
				piece.Version++
				if err := writer.WriteRemoval(0, &piece); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

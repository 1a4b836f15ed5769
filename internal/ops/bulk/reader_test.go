package bulk

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

const validLine = `{"key":"a","value":""}`

func readLines(input string) (lines []Line, err error) {
	err = VisitLines(strings.NewReader(input), func(line Line) error {
		lines = append(lines, line)
		return nil
	})
	return lines, err
}

func TestAcceptedFormats(t *testing.T) {
	const binaryLine = `{"key_base64":"/wA=","value":"x\r\n","version":7}`
	expected := []Line{{Number: 2, Key: []byte("a"), Value: []byte{}}, {Number: 4, Key: []byte{0xff, 0}, Value: []byte("x\r\n")}}
	for _, input := range []string{
		"\ufeff\r\n" + validLine + "\r\n \t\r\n" + binaryLine,
		ScanHeader + "\n" + validLine + ",\n\n" + binaryLine + "\n" + ScanFooter + "\"\"}\n",
	} {
		lines, err := readLines(input)
		require.NoError(t, err)
		require.Equal(t, expected, lines)
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for _, test := range []struct{ text, expected string }{
		{`{"key":"a"}`, `line 3: .*"value"`},
		{`{"key":"","value":""}`, "line 3: .*key size=0"},
		{`{"key":"a","value":1}`, `line 3: .*"/value"`},
		{`{"key":"a","value":null}`, "line 3: .*null"},
		{`{"key":"a","value":"","delete":true}`, `line 3: .*"/delete"`},
		{`{"key":"a","value":"","expires_at":"2100-01-01T00:00:00Z"}`, "line 3: .*but no ttl"},
		{`{"key":"a","value":"","ttl":"0s"}`, `line 3: .*ttl="0s"`},
		{`{"key":"a","value_base64":"?"}`, "line 3: .*base64"},
		{`{"key":"a","value":"` + "\xff" + `"}`, "line 3: .*UTF-8"},
		{"\xff\xfe{\x00", "line 3: .*UTF-16"},
		{validLine[:15], "line 3: .*EOF"},
		{validLine + validLine, "line 3: invalid JSON"},
		{`{"key":"a","value":"` + strings.Repeat("x", client.MaxValueSize+1) + `"}`, "line 3: .*value size=1048577"},
		{strings.Repeat("x", jsonapi.MaxDocumentSize+1), "line 3: its size exceeds"},
		{ScanHeader + "\n" + validLine, "line 5: .*ends before its cursor"},
	} {
		lines, err := readLines(validLine + "\n\n" + test.text)
		require.ErrorIs(t, err, ErrInvalidInput)
		require.Regexp(t, test.expected, err.Error())
		require.NotEmpty(t, lines)
	}
}

func FuzzVisitLines(f *testing.F) {
	f.Add("\ufeff" + validLine + "\r\n\n" + `{"key_base64":"/w==","value_base64":"AA==","version":1}`)
	f.Add(ScanHeader + "\n" + validLine + ",\n" + ScanFooter)
	f.Fuzz(func(t *testing.T, input string) {
		lines, err := readLines(input)
		if err != nil {
			require.Regexp(t, `^invalid input: line \d+: `, err.Error())
		}
		if len(input) > 0 && len(input) <= client.MaxKeySize {
			lines = append(lines, Line{Key: []byte(input), Value: []byte(input)})
		}
		for _, line := range lines {
			printed, err := json.Marshal(jsonapi.MakeItem(client.Item{Key: line.Key, Value: line.Value}))
			require.NoError(t, err)
			parsed, err := readLines(string(printed))
			require.NoError(t, err)
			require.Equal(t, []Line{{Number: 1, Key: line.Key, Value: line.Value}}, parsed)
		}
	})
}

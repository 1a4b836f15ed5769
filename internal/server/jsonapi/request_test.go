package jsonapi

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/puvela/twinkv/client"
)

func TestInvalidDocumentsNameTheCause(t *testing.T) {
	for document, expected := range map[string]string{
		``:                             "EOF",
		`{"writes": []} {}`:            "after top-level value",
		`{"condition": []}`:            `"/condition": unknown`,
		`{"Writes": []}`:               `"/Writes": unknown`,
		`{"writes": [], "writes": []}`: "duplicate",
		`{"writes": [{"key": 1}]}`:     `"/writes/0/key": unexpected JSON kind=number`,
		"{\"request_id\":\"\xff\"}":    "invalid UTF-8",
		`{"writes": [{"key": "\ud800", "value": ""}]}`:                  "surrogate",
		`{"writes": [{"key": "\udc00\ud800", "value": ""}]}`:            "surrogate",
		`{"require_both_sites": null}`:                                  `"/require_both_sites": unexpected null`,
		"\xff\xfe{\x00}\x00":                                            "UTF-16",
		`{"writes": [{"key": "a"}]}`:                                    `writes[0]: expected exactly one of "value"`,
		`{"writes": [{"key": "a", "key_base64": "YQ==", "value": ""}]}`: `writes[0]: expected exactly one of "key"`,
		`{"writes": [{"key": "a", "value": "", "delete": true}]}`:       "a delete takes no value",
		`{"conditions": [{"key": "a"}]}`:                                "conditions[0]: expected either",
		`{"conditions": [{"key": "a", "version": 1, "absent": true}]}`:  "conditions[0]: expected either",
		`{"writes": [` + strings.Repeat("{},", 1<<20) + `{}]}`:          "element count",
	} {
		_, err := DecodeTransaction([]byte(document))
		require.ErrorContains(t, err, expected)
	}
	for _, operation := range []string{`{}`, `{"get": {"key": "a"}, "delete": {"key": "a"}}`} {
		_, err := DecodeBatch([]byte(`{"operations": [` + operation + `]}`))
		require.ErrorContains(t, err, `operations[0]: expected exactly one of "get"`)
	}
}

func TestNullOptionsAreRefused(t *testing.T) {
	for _, name := range []string{"if_version", "if_absent", "request_id", "require_both_sites"} {
		_, err := DecodeBatch([]byte(`{"operations": [{"put": {"key": "a", "value": "1", "` + name + `": null}}]}`))
		require.ErrorContains(t, err, `"/operations/0/put/`+name+`": unexpected null`)
	}
}

func TestEscapesAndByteOrderMarkAreDecoded(t *testing.T) {
	transaction, err := DecodeTransaction([]byte("\ufeff" + `{"writes": [{"key": "\ud83d\ude00\\ud800\",", "value_base64": ""}]}`))
	require.NoError(t, err)
	require.Equal(t, []client.Write{{Key: []byte("\U0001F600\\ud800\","), Value: []byte{}}}, transaction.Writes)
}

func TestEstimateBoundsTheEncodedSize(t *testing.T) {
	text := rapid.OneOf(rapid.String(), rapid.StringOf(rapid.SampledFrom([]rune("a\"\\\n\t\x00\x7f<>&\u2028\u2029"))))
	rapid.Check(t, func(t *rapid.T) {
		data := append([]byte(text.Draw(t, "text")), rapid.SliceOfN(rapid.Byte(), 0, 1).Draw(t, "suffix")...)
		encoded, err := json.Marshal(MakeItem(client.Item{Value: data}).Value)
		require.NoError(t, err)
		_, value, _ := strings.Cut(string(encoded), ":")
		require.LessOrEqual(t, len(value)-len(`""}`), EstimateEncodedSize(data))
	})
}

func TestPrintedKeysAndValuesAreValidInput(t *testing.T) {
	data := rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.Map(rapid.String(), func(text string) []byte { return []byte(text) }))
	rapid.Check(t, func(t *rapid.T) {
		expected := client.Write{Key: data.Draw(t, "key"), Value: data.Draw(t, "value")}
		item := MakeItem(client.Item{Key: expected.Key, Value: expected.Value})
		document, err := json.Marshal(transaction{Writes: []write{{Key: item.Key, Value: item.Value}}})
		require.NoError(t, err)
		decoded, err := DecodeTransaction(document)
		require.NoError(t, err)
		require.Equal(t, []client.Write{expected}, decoded.Writes)
	})
}

func FuzzDecodeBatch(f *testing.F) {
	f.Add([]byte(`{"operations": [{"put": {"key": "\ud83d\ude00", "value": "", "if_version": 1}}, {"transaction": {"writes": [{"key_base64": "/w==", "delete": true}]}}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		operations, err := DecodeBatch(data)
		require.True(t, err != nil || json.Valid(data))
		for _, operation := range operations {
			require.NotEqual(t, operation.GetKey == nil, operation.Transaction == nil)
		}
	})
}

package exportfile

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/bits"
	"strconv"
	"strings"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
)

// This file encodes a line exactly as encoding/json does without its HTML escapes. That package takes several times as long,
// and needs the fields of appendPosition first, which only a sequential pass knows.

// maxTextBlockSize bounds the memory that a lineEncoder allocates ahead.
const maxTextBlockSize = 64 << 10

// encodedLine lacks the result of appendPosition, which belongs at positionOffset in text.
type encodedLine struct {
	text           []byte
	positionOffset int
	// estimatedSize is the result of line.estimateSize.
	estimatedSize int
	shard         base.ShardID
	transaction   base.Version
	part          part
}

// lineEncoder collects lines, or else the first error.
type lineEncoder struct {
	origin Origin
	lines  []encodedLine
	err    error
	// block ends with the text of the last lines.
	block []byte
}

// addLine keeps no reference to l, and ignores its Shard, Transaction and Origin.
func (e *lineEncoder) addLine(shard base.ShardID, transaction base.Version, l *line) {
	size := l.estimateSize()
	if likelySize := lineOverhead + size + size/3; cap(e.block)-len(e.block) < likelySize {
		e.block = make([]byte, 0, max(min(2*cap(e.block), maxTextBlockSize), likelySize))
	}
	text := jsonText{data: e.block[len(e.block):]}
	text.addContents(l, shard)
	text.addUint(`"transaction":`, uint64(transaction))
	positionOffset := len(text.data)
	text.addRules(&l.transactionRules)
	text.addString(`"cluster_id":`, e.origin.ClusterID)
	text.addUint(`"generation":`, uint64(e.origin.Generation))
	text.data = append(text.data, "}\n"...)
	text.data[0] = '{'
	if len(text.data) <= cap(e.block)-len(e.block) { // Otherwise the text has moved to memory of its own.
		e.block = e.block[:len(e.block)+len(text.data)]
	}
	e.lines, e.err = append(e.lines, encodedLine{text.data, positionOffset, size, shard, transaction, l.Part}), cmp.Or(e.err, text.err)
}

// appendPosition appends the fields of a line that depend on other lines.
func appendPosition(buffer []byte, lineCount int, isContinued bool, previous base.Version) []byte {
	text := jsonText{data: buffer}
	text.addInt(`"line_count":`, int64(lineCount))
	text.addFlag(`"continued":`, isContinued)
	text.addNonzeroUint(`"previous":`, uint64(previous))
	return text.data
}

// jsonText consists of fields that each start with a comma, which the first one of an object must replace. Each name
// parameter includes its quotes and its colon.
type jsonText struct {
	data []byte
	err  error
}

// addContents adds the fields of l that precede its transaction.
func (t *jsonText) addContents(l *line, shard base.ShardID) {
	t.addBytes(`"key":`, `"key_base64":`, l.Key.Text, l.Key.Binary)
	t.addBytes(`"value":`, `"value_base64":`, l.Value.Text, l.Value.Binary)
	t.addBytes(`"condition_key":`, `"condition_key_base64":`, l.ConditionKey, l.BinaryConditionKey)
	t.addFlag(`"absent":`, l.Absent)
	t.addBool(`"delete":`, l.Delete)
	t.addUint(`"version":`, uint64(l.Version))
	t.addUint(`"shard":`, uint64(shard))
	t.addBytes(`"request_id":`, `"request_id_base64":`, l.RequestID, l.BinaryRequestID)
	t.addQuotedUint(`"request_fingerprint":`, l.Fingerprint)
	t.addIntList(`"request_counters":`, l.Counters)
	if l.PastEpochs != "" {
		t.addString(`"request_epochs":`, l.PastEpochs)
	}
	t.addNonzeroTime(`"time":`, l.Time)
	t.addBool(`"committed":`, l.Committed)
	t.addNonzeroTime(`"expires_at":`, l.ExpiresAt)
	t.addNonzeroInt(`"ttl_ms":`, l.TTL)
	t.addOptionalInt(`"add":`, l.Add)
	t.addOptionalInt(`"min":`, l.Min)
	t.addOptionalInt(`"max":`, l.Max)
	t.addFlag(`"commutative":`, l.Commutative)
	t.addFlag(`"had_ttl":`, l.HadTTL)
	if l.ExpiryOf != "" {
		t.addString(`"expiry_of":`, l.ExpiryOf)
	}
	t.addFlag(`"value_unknown":`, l.ValueUnknown)
	t.addNonzeroUint(`"sum_after":`, uint64(l.SumAfter))
	t.addFlag(`"sum_of_absent_key":`, l.SumOfAbsentKey)
	t.addFlag(`"update":`, l.Update)
	t.addNonzeroUint(`"original_position":`, uint64(l.OriginalPosition))
	if l.Discard != nil {
		start := t.startObject(`"discard":`)
		t.addTime(`"time":`, l.Discard.Time)
		t.addString(`"actor":`, l.Discard.Actor)
		t.addString(`"reason":`, l.Discard.Reason)
		t.endObject(start)
	}
}

func (t *jsonText) addRules(r *transactionRules) {
	t.addFlag(`"unproven":`, r.Unproven)
	t.addFlag(`"merged":`, r.Merged)
	t.addFlag(`"lacks_rejections":`, r.LacksRejections)
	t.addFlag(`"follows_restore":`, r.FollowsRestore)
	t.addFlag(`"unconditional":`, r.Unconditional)
	t.addFlag(`"lists_conditions":`, r.ListsConditions)
	t.addNonzeroUint(`"after":`, uint64(r.After))
	t.addNonzeroUint(`"resumed_at":`, uint64(r.ResumedAt))
	t.addNonzeroUint(`"compared_at":`, uint64(r.ComparedAt))
	t.addNonzeroUint(`"first_diverged":`, uint64(r.FirstDiverged))
	t.addNonzeroUint(`"last_diverged":`, uint64(r.LastDiverged))
	t.addQuotedUint(`"epoch":`, uint64(r.Epoch))
	t.addFlag(`"command":`, r.Command)
	t.addFlag(`"rejected":`, r.Rejected)
	t.addFlag(`"resolved":`, r.Resolved)
	t.addNonzeroUint(`"original_generation":`, uint64(r.OriginalGeneration))
	t.addNonzeroUint(`"original_transaction":`, uint64(r.OriginalTransaction))
	t.addNonzeroUint(`"original_sequence":`, r.OriginalSequence)
	if p := &r.Part; *p != (part{}) {
		start := t.startObject(`"part":`)
		t.addUint(`"home":`, uint64(p.Home))
		t.addUint(`"term":`, uint64(p.Term))
		t.addUint(`"sequence":`, p.Sequence)
		t.addNonzeroInt(`"shard_count":`, int64(p.ShardCount))
		t.addUint(`"vote_version":`, uint64(p.VoteVersion))
		t.addNonzeroInt(`"vote_step":`, int64(p.VoteStep))
		t.addNonzeroInt(`"write_step":`, int64(p.WriteStep))
		t.addQuotedUint(`"commit_epoch":`, uint64(p.CommitEpoch))
		t.addQuotedUint(`"fingerprint":`, p.Fingerprint)
		t.endObject(start)
	}
}

func (t *jsonText) appendName(name string) []byte { return append(append(t.data, ','), name...) }

// startObject returns the argument of endObject. At least one field must follow.
func (t *jsonText) startObject(name string) (start int) {
	t.data = t.appendName(name)
	return len(t.data)
}

func (t *jsonText) endObject(start int) {
	t.data = append(t.data, '}')
	t.data[start] = '{'
}

func (t *jsonText) addBool(name string, value bool) {
	t.data = strconv.AppendBool(t.appendName(name), value)
}

// addFlag omits false.
func (t *jsonText) addFlag(name string, value bool) {
	if value {
		t.addBool(name, value)
	}
}

func (t *jsonText) addUint(name string, value uint64) {
	t.data = strconv.AppendUint(t.appendName(name), value, 10)
}

func (t *jsonText) addNonzeroUint(name string, value uint64) {
	if value != 0 {
		t.addUint(name, value)
	}
}

// addQuotedUint omits zero.
func (t *jsonText) addQuotedUint(name string, value uint64) {
	if value != 0 {
		t.data = append(strconv.AppendUint(append(t.appendName(name), '"'), value, 10), '"')
	}
}

func (t *jsonText) addInt(name string, value int64) {
	t.data = strconv.AppendInt(t.appendName(name), value, 10)
}

func (t *jsonText) addNonzeroInt(name string, value int64) {
	if value != 0 {
		t.addInt(name, value)
	}
}

func (t *jsonText) addOptionalInt(name string, value *int64) {
	if value != nil {
		t.addInt(name, *value)
	}
}

// addIntList omits an empty list.
func (t *jsonText) addIntList(name string, values []int64) {
	if len(values) == 0 {
		return
	}
	t.data = append(t.appendName(name), '[')
	for _, value := range values {
		t.data = append(strconv.AppendInt(t.data, value, 10), ',')
	}
	t.data[len(t.data)-1] = ']'
}

func (t *jsonText) addTime(name string, value time.Time) {
	data, err := value.AppendText(append(t.appendName(name), '"'))
	if err != nil {
		t.err = fmt.Errorf("encode the field %s %w", name, err)
		return
	}
	t.data = append(data, '"')
}

func (t *jsonText) addNonzeroTime(name string, value time.Time) {
	if !value.IsZero() {
		t.addTime(name, value)
	}
}

// addBytes takes the results of jsonapi.EncodeBytes, or neither.
func (t *jsonText) addBytes(textName, binaryName string, text *string, data []byte) {
	if text != nil {
		t.data = appendQuotedText(t.appendName(textName), *text)
	}
	if len(data) > 0 {
		t.data = append(base64.StdEncoding.AppendEncode(append(t.appendName(binaryName), '"'), data), '"')
	}
}

// addString replaces each byte of value that is invalid in UTF-8.
func (t *jsonText) addString(name, value string) {
	t.data = append(t.appendName(name), '"')
	start := 0
	for index, character := range value {
		if character == '\ufffd' && !strings.HasPrefix(value[index:], "\ufffd") {
			t.data, start = append(appendEscapedText(t.data, value[start:index]), `\ufffd`...), index+1
		}
	}
	t.data = append(appendEscapedText(t.data, value[start:]), '"')
}

func appendQuotedText(buffer []byte, text string) []byte {
	return append(appendEscapedText(append(buffer, '"'), text), '"')
}

// separatorStart is the first byte of U+2028 and U+2029, which JavaScript treats as line ends.
const separatorStart = 0xE2

// escapesByByte has the escape of each ASCII character that needs one.
var escapesByByte = func() (escapes [256]string) {
	for character := range ' ' {
		escapes[character] = fmt.Sprintf(`\u%04x`, character)
	}
	escapes['"'], escapes['\\'] = `\"`, `\\`
	escapes['\b'], escapes['\f'], escapes['\n'], escapes['\r'], escapes['\t'] = `\b`, `\f`, `\n`, `\r`, `\t`
	return escapes
}()

// appendEscapedText takes valid UTF-8.
func appendEscapedText(buffer []byte, text string) []byte {
	for {
		plainSize := countPlainBytes(text)
		if buffer, text = append(buffer, text[:plainSize]...), text[plainSize:]; text == "" {
			return buffer
		}
		replacement, size := cmp.Or(escapesByByte[text[0]], text[:1]), 1
		if strings.HasPrefix(text, "\u2028") {
			replacement, size = `\u2028`, len("\u2028")
		} else if strings.HasPrefix(text, "\u2029") {
			replacement, size = `\u2029`, len("\u2029")
		}
		buffer, text = append(buffer, replacement...), text[size:]
	}
}

// countPlainBytes returns the index of the first byte that has an escape or is separatorStart, or else len(text).
func countPlainBytes(text string) (count int) {
	const wordSize, lowBits, highBits = 8, 0x0101010101010101, 0x8080808080808080
	// The lowest of the highBits in the result is in the first byte of word that is below limit.
	findBelow := func(word, limit uint64) uint64 { return (word - limit*lowBits) &^ word }
	for ; count+wordSize <= len(text); count += wordSize {
		word := binary.LittleEndian.Uint64([]byte(text[count : count+wordSize]))
		matches := findBelow(word, ' ') | findBelow(word^'"'*lowBits, 1) | findBelow(word^'\\'*lowBits, 1) | findBelow(word^separatorStart*lowBits, 1)
		if matches &= highBits; matches != 0 {
			return count + bits.TrailingZeros64(matches)/wordSize
		}
	}
	for count < len(text) && escapesByByte[text[count]] == "" && text[count] != separatorStart {
		count++
	}
	return count
}

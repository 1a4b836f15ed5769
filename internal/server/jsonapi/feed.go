package jsonapi

import (
	"encoding/base64"
	"fmt"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/puvela/twinkv/client"
)

// AppendFeedLines appends one line for each event. It uses no reflection, because one consumer encodes the writes of all nodes.
func AppendFeedLines(buffer []byte, events []client.FeedEvent) []byte {
	for index := range events {
		switch event := &events[index]; event.Kind {
		case client.FeedChange:
			buffer = appendChange(buffer, &event.Change)
		case client.FeedCursor:
			buffer = appendFeedPosition(fmt.Appendf(buffer, `{"cursor":%q`, event.Cursor), event.Snapshot)
		case client.FeedRollback:
			buffer = appendFeedPosition(fmt.Appendf(buffer, `{"rollback":%q`, event.Cursor), event.Snapshot)
		case client.FeedReset:
			buffer = appendFeedPosition(appendBytesField(append(buffer, `{"reset":true,`...), "prefix", event.Prefix), event.Snapshot)
		}
		buffer = append(buffer, "}\n"...)
	}
	return buffer
}

// AppendFeedError appends the last line of a response that has failed after its status was sent.
func AppendFeedError(buffer []byte, failure *client.Error) []byte {
	line, err := json.Marshal(map[string]Error{"error": MakeError(failure)}, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		panic(fmt.Sprintf("encode error=%v: %v", failure, err))
	}
	return append(append(buffer, line...), '\n')
}

func appendFeedPosition(buffer []byte, snapshot client.Snapshot) []byte {
	return fmt.Appendf(buffer, `,"snapshot":%q,"time":%q`, snapshot, snapshot.GetTime().Format(time.RFC3339Nano))
}

func appendChange(buffer []byte, change *client.Change) []byte {
	buffer = append(buffer, `{"writes":[`...)
	for index := range change.Writes {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendFeedWrite(buffer, &change.Writes[index])
	}
	buffer = append(append(buffer, `],"id":"`...), change.ID...)
	buffer = append(append(append(buffer, `","cause":"`...), change.Cause...), '"')
	if change.IsPartial {
		buffer = append(buffer, `,"partial":true`...)
	}
	if len(change.RequestID) > 0 {
		buffer = appendBytesField(append(buffer, ','), "request_id", change.RequestID)
	}
	if change.StateID != 0 {
		buffer = strconv.AppendUint(append(buffer, `,"state_id":`...), change.StateID, 10)
	}
	return buffer
}

func appendFeedWrite(buffer []byte, write *client.FeedWrite) []byte {
	buffer = appendBytesField(append(buffer, '{'), "key", write.Key)
	if write.Delete {
		return append(buffer, `,"delete":true}`...)
	}
	if !write.IsDelta() {
		buffer = appendBytesField(append(buffer, ','), "value", write.Value)
	}
	if write.Add != nil {
		buffer = strconv.AppendInt(append(buffer, `,"add":`...), *write.Add, 10)
	}
	if write.Version != 0 {
		buffer = strconv.AppendUint(append(buffer, `,"version":`...), write.Version, 10)
	}
	if !write.ExpiresAt.IsZero() {
		buffer = append(write.ExpiresAt.AppendFormat(append(buffer, `,"expires_at":"`...), time.RFC3339Nano), '"')
	}
	return append(buffer, '}')
}

// appendBytesField follows the rule of EncodeBytes.
func appendBytesField(buffer []byte, name string, data []byte) []byte {
	buffer = append(append(buffer, '"'), name...)
	if !utf8.Valid(data) {
		return append(base64.StdEncoding.AppendEncode(append(buffer, `_base64":"`...), data), '"')
	}
	buffer, _ = jsontext.AppendQuote(append(buffer, `":`...), data) // It fails only for invalid UTF-8.
	return buffer
}

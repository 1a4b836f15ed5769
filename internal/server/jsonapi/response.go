package jsonapi

import (
	"encoding/base64"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/puvela/twinkv/client"
)

// Item is a client.Item.
type Item struct {
	Key
	Value
	Version       uint64    `json:"version"`
	ExpiresAt     time.Time `json:"expires_at,omitzero"`
	TTL           *string   `json:"ttl,omitempty"`
	RecoveryToken uint64    `json:"recovery_token,omitzero"`
}

// WriteResult is a client.WriteResult.
type WriteResult struct {
	StateID   uint64      `json:"state_id"`
	Mode      client.Mode `json:"mode"`
	BothSites bool        `json:"both_sites"`
	Shard     uint32      `json:"shard"`
	Version   uint64      `json:"version,omitzero"`
	// Replayed is left out, so that a retry returns the same document as the first attempt.
	Replayed      bool          `json:"-"`
	Counters      []int64       `json:"counters,omitempty"`
	Parts         []client.Part `json:"parts,omitempty"`
	RecoveryToken uint64        `json:"recovery_token,omitzero"`
}

// Error is a client.Error.
type Error struct {
	Code            client.Code    `json:"code"`
	Outcome         client.Outcome `json:"outcome"`
	CallNotApplied  bool           `json:"call_not_applied,omitzero"`
	ReliesOnToken   bool           `json:"relies_on_token,omitzero"`
	Message         string         `json:"message"`
	RequestID       string         `json:"request_id,omitempty"`
	FailedCondition *int           `json:"failed_condition,omitempty"`
	CurrentVersion  *uint64        `json:"current_version,omitempty"`
	FailedWrite     *int           `json:"failed_write,omitempty"`
	CurrentValue    *int64         `json:"current_value,omitempty"`
	StateID         uint64         `json:"state_id,omitzero"`
	BothSites       *bool          `json:"both_sites,omitempty"`
	RecoveryToken   uint64         `json:"recovery_token,omitzero"`
}

// OperationResult has exactly one of its fields.
type OperationResult struct {
	Item  *Item             `json:"item,omitempty"`
	Write *BatchWriteResult `json:"write,omitempty"`
	Error *BatchError       `json:"error,omitempty"`
}

// BatchWriteResult adds the flag that a single write has in a header.
type BatchWriteResult struct {
	WriteResult
	Replayed bool `json:"replayed,omitzero"`
}

// BatchError adds the flag that a single rejection has in a header.
type BatchError struct {
	Error
	Replayed bool `json:"replayed,omitzero"`
}

// BatchResult answers a batch document.
type BatchResult struct {
	Results []OperationResult `json:"results"`
}

// ScanPage is a client.ScanPage. Cursor is empty after the last page.
type ScanPage struct {
	Items  []Item `json:"items"`
	Cursor string `json:"cursor"`
}

// EncodeBytes returns data as text if it is valid UTF-8, and otherwise as binary.
func EncodeBytes(data []byte) (text *string, binary []byte) {
	if utf8.Valid(data) {
		return new(string(data)), nil
	}
	return nil, data
}

// EstimateEncodedSize returns an upper bound of the size of data as a JSON string. Escapes can make text six
// times as long.
func EstimateEncodedSize(data []byte) int {
	if !utf8.Valid(data) {
		return base64.StdEncoding.EncodedLen(len(data))
	}
	size := len(data)
	for _, character := range data {
		switch {
		case character == '"' || character == '\\' || character == '\n':
			size++
		case character < ' ' || character == '<' || character == '>' || character == '&':
			size += len(`\u0000`) - 1
		case character == 0xE2: // The first of the three bytes of U+2028 and U+2029.
			size += len(`\u2028`) - 3
		}
	}
	return size
}

// MakeItem converts item.
func MakeItem(item client.Item) Item {
	result := Item{Version: item.Version, ExpiresAt: item.ExpiresAt, RecoveryToken: item.RecoveryToken}
	if item.TTL != 0 {
		result.TTL = new(item.TTL.String())
	}
	result.Key.Text, result.Key.Binary = EncodeBytes(item.Key)
	result.Value.Text, result.Value.Binary = EncodeBytes(item.Value)
	return result
}

// MakeError converts failure.
func MakeError(failure *client.Error) Error {
	result := Error{Code: failure.Code, Outcome: failure.Outcome, Message: failure.Message, RequestID: string(failure.RequestID)}
	result.RecoveryToken, result.CallNotApplied, result.ReliesOnToken = failure.RecoveryToken, failure.IsCallNotApplied, failure.ReliesOnToken
	if failure.IsRejection {
		result.StateID, result.BothSites = failure.StateID, &failure.BothSites
	}
	switch failure.Code {
	case client.CodeConditionFailed:
		result.FailedCondition, result.CurrentVersion = &failure.FailedCondition, &failure.CurrentVersion
	case client.CodeOutOfBounds, client.CodeOverflow:
		if result.FailedWrite = &failure.FailedWrite; !failure.IsCurrentValueUnknown {
			result.CurrentValue = &failure.CurrentValue
		}
	case client.CodeNotInteger:
		result.FailedWrite = &failure.FailedWrite
	default:
	}
	return result
}

// MakeBatchResult converts the results of operations.
func MakeBatchResult(operations []client.Operation, results []client.OperationResult) BatchResult {
	document := BatchResult{Results: make([]OperationResult, len(results))}
	for index, result := range results {
		if failure, failed := errors.AsType[*client.Error](result.Err); failed {
			document.Results[index].Error = &BatchError{MakeError(failure), failure.Replayed}
		} else if operations[index].Transaction != nil {
			document.Results[index].Write = &BatchWriteResult{WriteResult(result.Write), result.Write.Replayed}
		} else {
			document.Results[index].Item = new(MakeItem(result.Item))
		}
	}
	return document
}

// MakeScanPage converts page.
func MakeScanPage(page client.ScanPage) ScanPage {
	document := ScanPage{Items: make([]Item, len(page.Items)), Cursor: EncodeCursor(page.Cursor)}
	for index, item := range page.Items {
		document.Items[index] = MakeItem(item)
	}
	return document
}

// EncodeCursor returns the Cursor of a ScanPage.
func EncodeCursor(cursor []byte) string { return base64.RawURLEncoding.EncodeToString(cursor) }

// DecodeCursor parses the Cursor of a ScanPage.
func DecodeCursor(text string) ([]byte, error) {
	cursor, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, fmt.Errorf("cursor=%.64q: %w", text, err)
	}
	return cursor, nil
}

// Package jsonapi defines the JSON documents that the HTTP API and the CLI share.
//
// A key or a value that is valid UTF-8 appears as a string under "key" or "value". Any other appears
// under "key_base64" or "value_base64". Decoding is strict: it never ignores or alters input.
package jsonapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/recoverytoken"
)

// MaxDocumentSize bounds a request document. It holds client.MaxRequestSize bytes in base64.
const MaxDocumentSize = 2 * client.MaxRequestSize

// Key has exactly one of its fields.
type Key struct {
	Text   *string `json:"key,omitempty"`
	Binary []byte  `json:"key_base64,omitempty"`
}

// Value has exactly one of its fields.
type Value struct {
	Text   *string `json:"value,omitempty"`
	Binary []byte  `json:"value_base64,omitempty"`
}

type condition struct {
	Key
	Version uint64 `json:"version"`
	Absent  bool   `json:"absent"`
}

type write struct {
	Key
	Value
	Delete bool    `json:"delete"`
	Add    *int64  `json:"add,omitempty"`
	Min    *int64  `json:"min,omitempty"`
	Max    *int64  `json:"max,omitempty"`
	TTL    *string `json:"ttl,omitempty"`
}

type writeOptions struct {
	IfRecoveryToken  uint64 `json:"if_recovery_token"`
	RequestID        string `json:"request_id"`
	RequireBothSites bool   `json:"require_both_sites"`
}

type transaction struct {
	Conditions []condition `json:"conditions"`
	Writes     []write     `json:"writes"`
	writeOptions
}

type singleWrite struct {
	Key
	Value
	IfVersion *uint64 `json:"if_version"`
	IfAbsent  bool    `json:"if_absent"`
	TTL       *string `json:"ttl"`
	writeOptions
}

type get struct {
	Key
	RequireBothSites bool `json:"require_both_sites"`
}

type operation struct {
	Get         *get         `json:"get"`
	Put         *singleWrite `json:"put"`
	Delete      *singleWrite `json:"delete"`
	Transaction *transaction `json:"transaction"`
}

// DecodeTransaction parses a transaction document.
func DecodeTransaction(data []byte) (*client.Transaction, error) {
	var document transaction
	if err := decodeDocument(data, &document, maxTransactionElementCount, ignoreSize); err != nil {
		return nil, err
	}
	return document.convert()
}

// SetRecoveryCondition sets transaction.IfRecoveryToken from the text of a header or a flag, which must agree with a document.
func SetRecoveryCondition(transaction *client.Transaction, text string) error {
	token, err := recoverytoken.ParseToken(text)
	if err != nil {
		return err
	}
	if transaction.IfRecoveryToken != 0 && transaction.IfRecoveryToken != uint64(token) {
		return fmt.Errorf("recovery token=%d differs from the document's if_recovery_token=%d", token, transaction.IfRecoveryToken)
	}
	transaction.IfRecoveryToken = uint64(token)
	return nil
}

// DecodeBatch parses a batch document.
func DecodeBatch(data []byte) ([]client.Operation, error) {
	return DecodeMeteredBatch(data, ignoreSize)
}

func ignoreSize(int64) error { return nil }

// DecodeMeteredBatch is DecodeBatch that calls reserveMemory before it decodes each element of a list.
func DecodeMeteredBatch(data []byte, reserveMemory func(size int64) error) ([]client.Operation, error) {
	var document struct {
		Operations []operation `json:"operations"`
	}
	if err := decodeDocument(data, &document, MaxBatchElementCount, reserveMemory); err != nil {
		return nil, err
	}
	operations := make([]client.Operation, len(document.Operations))
	for index, element := range document.Operations {
		var err error
		if operations[index], err = element.convert(); err != nil {
			return nil, fmt.Errorf("operations[%d]: %w", index, err)
		}
	}
	return operations, nil
}

// An element is an operation, a condition or a write. It is far larger in memory than its shortest encoding.
const (
	// DecodedElementSize estimates that memory.
	DecodedElementSize = 300
	// MaxBatchElementCount elements fit in the buffer memory of a server.
	MaxBatchElementCount       = 850_000
	maxTransactionElementCount = 4 * client.MaxOperationCount
)

// nullRejection is shared, because it caches its lookups by type.
var nullRejection = json.UnmarshalFromFunc(rejectNull)

// decodeDocument is decodeStrictly for a document with lists.
func decodeDocument(data []byte, document any, maxElementCount int, reserveMemory func(size int64) error) error {
	elementCount := 0
	countElement := json.UnmarshalFromFunc(func(*jsontext.Decoder, listElement) error {
		elementCount++
		// ErrUnsupported continues with the default decoding.
		return cmp.Or(command.CheckLimit("element count", elementCount, maxElementCount), reserveMemory(DecodedElementSize), errors.ErrUnsupported)
	})
	return decodeStrictly(data, document, json.JoinUnmarshalers(nullRejection, countElement))
}

// decodeStrictly does not use encoding/json, which is several times slower on large values, replaces
// invalid UTF-8, and accepts duplicate and wrongly capitalized names.
func decodeStrictly(data []byte, document any, unmarshalers *json.Unmarshalers) error {
	if err := command.CheckLimit("document size", len(data), MaxDocumentSize); err != nil {
		return err
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff")) // Windows tools write a byte order mark.
	if bytes.HasPrefix(data, []byte("\xff\xfe")) || bytes.HasPrefix(data, []byte("\xfe\xff")) {
		return errors.New("invalid JSON document: it has the byte order mark of UTF-16, expected UTF-8")
	}
	err := json.Unmarshal(data, document, json.RejectUnknownMembers(true), json.WithUnmarshalers(unmarshalers))
	if failure, found := errors.AsType[*json.SemanticError](err); found {
		// Its own text names Go types, and can quote a value.
		cause := cmp.Or(failure.Err, fmt.Errorf("unexpected JSON kind=%s", failure.JSONKind))
		return fmt.Errorf("invalid JSON document at %.128q: %w", failure.JSONPointer, cause)
	}
	if err != nil {
		return fmt.Errorf("invalid JSON document: %w", err)
	}
	return nil
}

// rejectNull keeps a missing variable, as in "if_version": null, from making a write unconditional. A list
// of conditions may be null, which is how Go encodes a nil slice.
func rejectNull(decoder *jsontext.Decoder, target any) error {
	if _, isList := target.(*[]condition); !isList && decoder.PeekKind() == 'n' {
		return errors.New("unexpected null, expected a value or no such field")
	}
	return errors.ErrUnsupported
}

// listElement marks the types that maxElementCount counts.
type listElement interface{ markListElement() }

func (*condition) markListElement() {}
func (*write) markListElement()     {}
func (*operation) markListElement() {}

// DecodeBytes returns the field called name, which a document has either as text or as binary.
func DecodeBytes(name string, text *string, binary []byte) ([]byte, error) {
	if (text == nil) == (binary == nil) {
		return nil, fmt.Errorf("expected exactly one of %q and %q", name, name+"_base64")
	}
	if text != nil {
		return []byte(*text), nil
	}
	return binary, nil
}

func (k Key) decodeKey() ([]byte, error) { return DecodeBytes("key", k.Text, k.Binary) }

// MakeAddition converts the optional fields add, min and max of a write. It returns nil if there is none.
func MakeAddition(amount, minimum, maximum *int64) (addition *client.Addition, err error) {
	if amount != nil {
		addition = &client.Addition{Amount: *amount, Min: minimum, Max: maximum}
	} else if minimum != nil || maximum != nil {
		err = errors.New(`"min" and "max" require "add"`)
	}
	return addition, err
}

func (w write) convert() (client.Write, error) {
	converted, err := w.convertContents()
	if err == nil && w.TTL != nil {
		converted.TTL, err = command.ParseTTL(*w.TTL)
	}
	return converted, err
}

func (w write) convertContents() (client.Write, error) {
	key, err := w.decodeKey()
	if err != nil {
		return client.Write{}, err
	}
	hasValue := w.Value.Text != nil || w.Value.Binary != nil
	addition, err := MakeAddition(w.Add, w.Min, w.Max)
	if addition != nil && (hasValue || w.Delete) {
		err = errors.New(`"add" takes no value and no "delete"`)
	}
	if addition != nil || err != nil {
		return client.Write{Key: key, Add: addition}, err
	}
	if w.Delete {
		if hasValue {
			return client.Write{}, errors.New("a delete takes no value")
		}
		return client.Write{Key: key, Delete: true}, nil
	}
	value, err := DecodeBytes("value", w.Value.Text, w.Value.Binary)
	return client.Write{Key: key, Value: value}, err
}

func (o writeOptions) newTransaction() *client.Transaction {
	return &client.Transaction{RequestID: []byte(o.RequestID), RequireBothSites: o.RequireBothSites, IfRecoveryToken: o.IfRecoveryToken}
}

func (t *transaction) convert() (*client.Transaction, error) {
	result := t.newTransaction()
	for index, element := range t.Conditions {
		key, err := element.decodeKey()
		if err == nil && element.Absent == (element.Version != 0) {
			err = errors.New(`expected either a positive "version" or "absent": true`)
		}
		if err != nil {
			return nil, fmt.Errorf("conditions[%d]: %w", index, err)
		}
		result.Conditions = append(result.Conditions, client.Condition{Key: key, Version: element.Version})
	}
	for index, element := range t.Writes {
		converted, err := element.convert()
		if err != nil {
			return nil, fmt.Errorf("writes[%d]: %w", index, err)
		}
		result.Writes = append(result.Writes, converted)
	}
	return result, nil
}

func (w *singleWrite) convert(isDelete bool) (*client.Transaction, error) {
	converted, err := write{Key: w.Key, Value: w.Value, Delete: isDelete, TTL: w.TTL}.convert()
	result := w.newTransaction()
	result.Writes = []client.Write{converted}
	if w.IfVersion != nil {
		client.IfVersion(*w.IfVersion)(result)
	}
	if w.IfAbsent {
		client.IfAbsent()(result)
	}
	return result, err
}

func (o operation) convert() (result client.Operation, err error) {
	switch o {
	case operation{}:
	case operation{Get: o.Get}:
		result.RequireBothSites = o.Get.RequireBothSites
		result.GetKey, err = o.Get.decodeKey()
		return result, err
	case operation{Put: o.Put}, operation{Delete: o.Delete}:
		result.Transaction, err = cmp.Or(o.Put, o.Delete).convert(o.Delete != nil)
		return result, err
	case operation{Transaction: o.Transaction}:
		result.Transaction, err = o.Transaction.convert()
		return result, err
	}
	return result, errors.New(`expected exactly one of "get", "put", "delete" and "transaction"`)
}

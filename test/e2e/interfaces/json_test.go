package interfaces_test

import (
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"github.com/puvela/twinkv/client"
)

// This file spells out the JSON documents independently of the product's own types, so that a renamed
// field fails a test.

type object = map[string]any

func setBytes(document object, name string, data []byte) object {
	if utf8.Valid(data) {
		document[name] = string(data)
	} else {
		document[name+"_base64"] = data
	}
	return document
}

func makeWriteObject(write client.Write) object {
	document := setBytes(object{}, "key", write.Key)
	if write.TTL != 0 {
		document["ttl"] = formatTTL(write)
	}
	if write.Add != nil {
		document["add"] = write.Add.Amount
		for name, bound := range map[string]*int64{"min": write.Add.Min, "max": write.Add.Max} {
			if bound != nil {
				document[name] = bound
			}
		}
	} else if !write.Delete {
		setBytes(document, "value", write.Value)
	}
	return document
}

func makeTransactionObject(transaction *client.Transaction) object {
	var conditions, writes []object
	for _, condition := range transaction.Conditions {
		conditions = append(conditions, setBytes(object{"version": condition.Version, "absent": condition.Version == 0}, "key", condition.Key))
	}
	for _, write := range transaction.Writes {
		writes = append(writes, makeWriteObject(write))
		writes[len(writes)-1]["delete"] = write.Delete
	}
	return object{
		"conditions": conditions, "writes": writes, "request_id": string(transaction.RequestID),
		"require_both_sites": transaction.RequireBothSites, "if_recovery_token": transaction.IfRecoveryToken,
	}
}

func makeOperationObject(operation client.Operation) object {
	transaction := operation.Transaction
	if transaction == nil {
		return object{"get": setBytes(object{}, "key", operation.GetKey)}
	}
	if len(transaction.Writes) != 1 {
		return object{"transaction": makeTransactionObject(transaction)}
	}
	document := makeWriteObject(transaction.Writes[0])
	document["request_id"], document["require_both_sites"] = string(transaction.RequestID), transaction.RequireBothSites
	document["if_recovery_token"] = transaction.IfRecoveryToken
	for _, condition := range transaction.Conditions {
		if condition.Version == 0 {
			document["if_absent"] = true
		} else {
			document["if_version"] = condition.Version
		}
	}
	if transaction.Writes[0].Delete {
		return object{"delete": document}
	}
	return object{"put": document}
}

func encodeTransaction(transaction *client.Transaction) []byte {
	data, _ := json.Marshal(makeTransactionObject(transaction))
	return data
}

func encodeBatch(operations []client.Operation) []byte {
	var objects []object
	for _, operation := range operations {
		objects = append(objects, makeOperationObject(operation))
	}
	data, _ := json.Marshal(object{"operations": objects})
	return data
}

type itemDocument struct {
	Key           string    `json:"key"`
	KeyBase64     []byte    `json:"key_base64"`
	Value         string    `json:"value"`
	ValueBase64   []byte    `json:"value_base64"`
	ExpiresAt     time.Time `json:"expires_at"`
	Version       uint64    `json:"version"`
	RecoveryToken uint64    `json:"recovery_token"`
}

func (d itemDocument) convert() client.Item {
	return client.Item{
		Key: append(d.KeyBase64, d.Key...), Value: append(d.ValueBase64, d.Value...), Version: d.Version, ExpiresAt: d.ExpiresAt,
		RecoveryToken: d.RecoveryToken,
	}
}

type writeDocument struct {
	StateID       uint64        `json:"state_id"`
	Mode          client.Mode   `json:"mode"`
	BothSites     bool          `json:"both_sites"`
	Shard         uint32        `json:"shard"`
	Version       uint64        `json:"version"`
	Replayed      bool          `json:"-"`
	Counters      []int64       `json:"counters"`
	Parts         []client.Part `json:"parts"`
	RecoveryToken uint64        `json:"recovery_token"`
}

type errorDocument struct {
	Code            client.Code    `json:"code"`
	Outcome         client.Outcome `json:"outcome"`
	Message         string         `json:"message"`
	FailedCondition int            `json:"failed_condition"`
	CurrentVersion  uint64         `json:"current_version"`
	FailedWrite     int            `json:"failed_write"`
	CurrentValue    int64          `json:"current_value"`
	StateID         uint64         `json:"state_id"`
	BothSites       bool           `json:"both_sites"`
	RecoveryToken   uint64         `json:"recovery_token"`
}

func (d *errorDocument) convert() error {
	if d == nil {
		return nil
	}
	return &client.Error{
		Code: d.Code, Outcome: d.Outcome, Message: d.Message, FailedCondition: d.FailedCondition, CurrentVersion: d.CurrentVersion,
		FailedWrite: d.FailedWrite, CurrentValue: d.CurrentValue, StateID: d.StateID, BothSites: d.BothSites, RecoveryToken: d.RecoveryToken,
	}
}

func decodeDocument[T any](data []byte, err error) (document T, _ error) {
	if err != nil {
		return document, err
	}
	err = json.Unmarshal(data, &document)
	return document, err
}

func decodeWriteResult(data []byte, err error) (client.WriteResult, error) {
	document, err := decodeDocument[writeDocument](data, err)
	return client.WriteResult(document), err
}

func decodeBatchResult(data []byte, err error) (results []client.OperationResult, _ error) {
	document, err := decodeDocument[struct {
		Results []struct {
			Item  itemDocument   `json:"item"`
			Write writeDocument  `json:"write"`
			Error *errorDocument `json:"error"`
		} `json:"results"`
	}](data, err)
	for _, result := range document.Results {
		results = append(results, client.OperationResult{Item: result.Item.convert(), Write: client.WriteResult(result.Write), Err: result.Error.convert()})
	}
	return results, err
}

// decodeScanPage leaves the cursor as text.
func decodeScanPage(data []byte, err error) (client.ScanPage, error) {
	document, err := decodeDocument[struct {
		Items  []itemDocument `json:"items"`
		Cursor string         `json:"cursor"`
	}](data, err)
	page := client.ScanPage{Cursor: []byte(document.Cursor)}
	for _, item := range document.Items {
		page.Items = append(page.Items, item.convert())
	}
	return page, err
}

package recorder

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/puvela/twinkv/client"
)

// httpStore sends HTTP requests to one storage node or proxy.
type httpStore struct {
	client  *http.Client
	baseURL string
	view
}

func (s httpStore) selectView(options view) store {
	s.view = options
	return s
}

func (s httpStore) CreateSnapshot(ctx context.Context) (client.Snapshot, error) {
	body, _, err := s.sendRequest(ctx, http.MethodPost, "/v1/snapshot", nil, nil)
	var response struct {
		Snapshot string `json:"snapshot"`
	}
	if err == nil {
		err = json.Unmarshal(body, &response)
	}
	if err != nil {
		return client.Snapshot{}, err
	}
	return client.ParseSnapshot(response.Snapshot)
}

type jsonItem struct {
	Key         string `json:"key"`
	Value       string `json:"value"`
	ValueBase64 []byte `json:"value_base64"`
	Version     uint64 `json:"version"`
}

func (i jsonItem) convertItem() client.Item {
	return client.Item{Key: []byte(i.Key), Value: append(i.ValueBase64, i.Value...), Version: i.Version}
}

type jsonWriteResult struct {
	StateID       uint64        `json:"state_id"`
	Mode          client.Mode   `json:"mode"`
	BothSites     bool          `json:"both_sites"`
	Shard         uint32        `json:"shard"`
	Version       uint64        `json:"version"`
	Replayed      bool          `json:"replayed"`
	Counters      []int64       `json:"counters"`
	Parts         []client.Part `json:"parts"`
	RecoveryToken uint64        `json:"recovery_token"`
}

type jsonError struct {
	Code            client.Code    `json:"code"`
	Outcome         client.Outcome `json:"outcome"`
	CallNotApplied  bool           `json:"call_not_applied"`
	Message         string         `json:"message"`
	FailedCondition int            `json:"failed_condition"`
	CurrentVersion  uint64         `json:"current_version"`
	FailedWrite     int            `json:"failed_write"`
	CurrentValue    *int64         `json:"current_value"`
}

func (e jsonError) convertError() error {
	return &client.Error{
		Code: e.Code, Outcome: e.Outcome, IsCallNotApplied: e.CallNotApplied, Message: e.Message,
		FailedCondition: e.FailedCondition, CurrentVersion: e.CurrentVersion,
		FailedWrite: e.FailedWrite, CurrentValue: *cmp.Or(e.CurrentValue, new(int64)), IsCurrentValueUnknown: e.CurrentValue == nil,
	}
}

type jsonObject = map[string]any

// sendRequest returns the body and the header of a response with status 200.
func (s httpStore) sendRequest(ctx context.Context, method, path string, header http.Header, body []byte) ([]byte, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, method, s.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	// net/http resends a request that has an Idempotency-Key unless it cannot rewind the body. A hidden
	// attempt would make the outcome of the visible one incomplete.
	request.GetBody = nil
	if method == http.MethodDelete {
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(nil)), 0
	}
	if header != nil {
		request.Header = header
	}
	if token := s.snapshot.String(); token != "" {
		request.Header.Set("Twinkv-Snapshot", token)
	}
	if s.requireBothSites {
		request.Header.Set("Twinkv-Require-Both-Sites", "true")
	}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode == http.StatusOK {
		return body, response.Header, err
	}
	var failure jsonError
	if json.Unmarshal(body, &failure) != nil || failure.Code == "" {
		failure.Code = client.Code(fmt.Sprintf("status_%d", response.StatusCode))
	}
	return nil, nil, failure.convertError()
}

func (s httpStore) Get(ctx context.Context, key []byte) (client.Item, error) {
	body, header, err := s.sendRequest(ctx, http.MethodGet, "/v1/kv/"+url.PathEscape(string(key)), nil, nil)
	version, _ := strconv.ParseUint(strings.Trim(header.Get("ETag"), `"`), 10, 64) // The checker rejects version zero.
	return client.Item{Key: key, Value: body, Version: version}, err
}

func (s httpStore) Commit(ctx context.Context, transaction *client.Transaction) (client.WriteResult, error) {
	header := http.Header{}
	method, path := http.MethodPost, "/v1/txn"
	var body []byte
	if write, isSingle := findSingleWrite(transaction); isSingle {
		method, path, body = http.MethodPut, "/v1/kv/"+url.PathEscape(string(write.Key)), write.Value
		if write.Delete {
			method = http.MethodDelete
		}
		header.Set("Idempotency-Key", string(transaction.RequestID))
		s.requireBothSites = transaction.RequireBothSites
		for _, condition := range transaction.Conditions {
			if condition.Version == 0 {
				header.Set("If-None-Match", "*")
			} else {
				header.Set("If-Match", fmt.Sprintf(`"%d"`, condition.Version))
			}
		}
	} else {
		body, _ = json.Marshal(encodeTransactionDocument(transaction)) // The document has no unsupported type.
	}
	body, header, err := s.sendRequest(ctx, method, path, header, body)
	var result jsonWriteResult
	if err == nil {
		err = json.Unmarshal(body, &result)
	}
	result.Replayed = header.Get("Twinkv-Replayed") == "true"
	return client.WriteResult(result), err
}

func (s httpStore) RunBatch(ctx context.Context, operations []client.Operation) ([]client.OperationResult, error) {
	var documents []jsonObject
	for _, operation := range operations {
		if operation.Transaction == nil {
			get := jsonObject{"key": string(operation.GetKey), "require_both_sites": operation.RequireBothSites}
			documents = append(documents, jsonObject{"get": get})
		} else {
			documents = append(documents, jsonObject{"transaction": encodeTransactionDocument(operation.Transaction)})
		}
	}
	body, _ := json.Marshal(jsonObject{"operations": documents}) // The document has no unsupported type.
	body, _, err := s.sendRequest(ctx, http.MethodPost, "/v1/batch", nil, body)
	var response struct {
		Results []struct {
			Item  jsonItem        `json:"item"`
			Write jsonWriteResult `json:"write"`
			Error *jsonError      `json:"error"`
		} `json:"results"`
	}
	if err == nil {
		err = json.Unmarshal(body, &response)
	}
	results := make([]client.OperationResult, len(response.Results))
	for index, result := range response.Results {
		results[index] = client.OperationResult{Item: result.Item.convertItem(), Write: client.WriteResult(result.Write)}
		if result.Error != nil {
			results[index].Err = result.Error.convertError()
		}
	}
	return results, err
}

func (s httpStore) Scan(ctx context.Context, options client.ScanOptions) (client.ScanPage, error) {
	query := url.Values{"prefix": {string(options.Prefix)}, "limit": {strconv.Itoa(options.Limit)}}
	if len(options.Start) > 0 {
		query.Set("start", string(options.Start))
	}
	if options.Unordered {
		query.Set("unordered", "true")
	}
	if len(options.Cursor) > 0 {
		query.Set("cursor", string(options.Cursor))
	}
	body, _, err := s.sendRequest(ctx, http.MethodGet, "/v1/scan?"+query.Encode(), nil, nil)
	var response struct {
		Items  []jsonItem `json:"items"`
		Cursor string     `json:"cursor"`
	}
	if err == nil {
		err = json.Unmarshal(body, &response)
	}
	page := client.ScanPage{Cursor: []byte(response.Cursor)}
	for _, item := range response.Items {
		page.Items = append(page.Items, item.convertItem())
	}
	return page, err
}

func encodeTransactionDocument(transaction *client.Transaction) jsonObject {
	conditions, writes := []jsonObject{}, []jsonObject{}
	for _, condition := range transaction.Conditions {
		if condition.Version == 0 {
			conditions = append(conditions, jsonObject{"key": string(condition.Key), "absent": true})
		} else {
			conditions = append(conditions, jsonObject{"key": string(condition.Key), "version": condition.Version})
		}
	}
	for _, write := range transaction.Writes {
		if write.Delete {
			writes = append(writes, jsonObject{"key": string(write.Key), "delete": true})
		} else if add := write.Add; add != nil {
			addition := jsonObject{"key": string(write.Key), "add": add.Amount, "min": add.Min, "max": add.Max}
			maps.DeleteFunc(addition, func(_ string, value any) bool { return value == (*int64)(nil) })
			writes = append(writes, addition)
		} else {
			writes = append(writes, jsonObject{"key": string(write.Key), "value_base64": write.Value})
		}
	}
	return jsonObject{"conditions": conditions, "writes": writes, "request_id": string(transaction.RequestID), "require_both_sites": transaction.RequireBothSites}
}

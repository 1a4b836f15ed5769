package interfaces_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/puvela/twinkv/client"
)

type httpDriver struct{ baseURL string }

var httpStatusesByCode = map[client.Code]int{
	client.CodeNotFound: 404, client.CodeConditionFailed: 412, client.CodeLimitExceeded: 413, client.CodeInvalid: 400,
	client.CodeOutOfBounds: 412, client.CodeOverflow: 409, client.CodeNotInteger: 409, client.CodeRecoveryTokenChanged: 412,
	client.CodeRequestIDReused: 422, client.CodeSecondaryUnavailable: 503, client.CodeForbidden: 403,
}

// sendRequest sends header, and then copies the headers of the response into it.
func (d httpDriver) sendRequest(ctx context.Context, method, path string, header http.Header, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, d.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header.Clone()
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	maps.Copy(header, response.Header)
	data := make([]byte, response.ContentLength)
	if _, err = io.ReadFull(response.Body, data); err != nil || response.StatusCode == http.StatusOK {
		return data, err
	}
	failure, err := decodeDocument[errorDocument](data, nil)
	if err != nil || response.StatusCode != httpStatusesByCode[failure.Code] {
		return nil, fmt.Errorf("unexpected status=%d with body=%q", response.StatusCode, data)
	}
	return nil, failure.convert()
}

func (d httpDriver) Get(ctx context.Context, key []byte) (client.Item, error) {
	header := http.Header{}
	value, err := d.sendRequest(ctx, http.MethodGet, "/v1/kv/"+url.PathEscape(string(key)), header, nil)
	if err != nil {
		return client.Item{}, err
	}
	version, err := strconv.ParseUint(strings.Trim(header.Get("ETag"), `"`), 10, 64)
	token, _ := strconv.ParseUint(header.Get("Twinkv-Recovery-Token"), 10, 64) // An absent header counts as zero.
	return client.Item{Key: key, Value: value, Version: version, ExpiresAt: parseExpiry(header.Get("Twinkv-Expires-At")), RecoveryToken: token}, err
}

func (d httpDriver) WriteKey(ctx context.Context, transaction *client.Transaction) (client.WriteResult, error) {
	header, write, method := http.Header{}, transaction.Writes[0], http.MethodPut
	if write.Delete {
		method = http.MethodDelete
	}
	for _, condition := range transaction.Conditions {
		if condition.Version == 0 {
			header.Set("If-None-Match", "*")
		} else {
			header.Set("If-Match", fmt.Sprintf(`"%d"`, condition.Version))
		}
	}
	if write.TTL != 0 {
		header.Set("Twinkv-TTL", formatTTL(write))
	}
	if transaction.IfRecoveryToken != 0 {
		header.Set("Twinkv-If-Recovery-Token", fmt.Sprint(transaction.IfRecoveryToken))
	}
	if transaction.RequestID != nil {
		header.Set("Idempotency-Key", string(transaction.RequestID))
	}
	if transaction.RequireBothSites {
		header.Set("Twinkv-Require-Both-Sites", "true")
	}
	return decodeWriteResult(d.sendRequest(ctx, method, "/v1/kv/"+url.PathEscape(string(write.Key)), header, write.Value))
}

func (d httpDriver) Commit(ctx context.Context, transaction *client.Transaction) (client.WriteResult, error) {
	return decodeWriteResult(d.sendRequest(ctx, http.MethodPost, "/v1/txn", http.Header{}, encodeTransaction(transaction)))
}

func (d httpDriver) RunBatch(ctx context.Context, operations []client.Operation) ([]client.OperationResult, error) {
	return decodeBatchResult(d.sendRequest(ctx, http.MethodPost, "/v1/batch", http.Header{}, encodeBatch(operations)))
}

func (d httpDriver) Scan(ctx context.Context, options client.ScanOptions) (client.ScanPage, error) {
	query := url.Values{"prefix": {string(options.Prefix)}, "cursor": {string(options.Cursor)}, "limit": {strconv.Itoa(options.Limit)}}
	query.Set("start", string(options.Start))
	query.Set("end", string(options.End))
	query.Set("unordered", strconv.FormatBool(options.Unordered))
	return decodeScanPage(d.sendRequest(ctx, http.MethodGet, "/v1/scan?"+query.Encode(), http.Header{}, nil))
}

package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

// defaultHTTPConnectionCount bounds the connections to all servers together. Further calls wait for one. Without a
// bound, one delay makes the caller dial for every waiting call, and the dials prolong the delay (journal/design/proxy.md).
const defaultHTTPConnectionCount = 2048

// maxHTTPIdleDuration is below the time after which a server closes a connection that has sent no request.
const maxHTTPIdleDuration = 5 * time.Second

// httpCaller makes HTTP/1.1 calls, each on a connection of its own that later calls reuse. The client of net/http
// would cost more CPU time than the server under test.
type httpCaller struct{ pool *fasthttp.HostClient }

// keyDocument is a condition or a write in the body of /v1/txn.
type keyDocument struct {
	Key     []byte `json:"key_base64"`
	Version uint64 `json:"version,omitempty"`
	Absent  bool   `json:"absent,omitempty"`
	Value   []byte `json:"value_base64,omitzero"`
	Delete  bool   `json:"delete,omitempty"`
	Add     *int64 `json:"add,omitempty"`
	Min     *int64 `json:"min,omitempty"`
	TTL     string `json:"ttl,omitempty"`
}

func connectHTTP(endpoints rpc.Endpoints, address string, connectionCount int) (caller, error) {
	pool := &fasthttp.HostClient{
		Addr: address, MaxConns: connectionCount, MaxConnWaitTimeout: defaultCallTimeout, MaxIdleConnDuration: maxHTTPIdleDuration,
		Dial: func(address string) (net.Conn, error) { return net.DialTimeout("tcp", address, defaultCallTimeout) },
		// A hidden repetition of a PUT would apply it twice, and a key may contain "//" or "..".
		MaxIdemponentCallAttempts: 1, DisablePathNormalizing: true,
	}
	if endpoints.TLS != nil {
		pool.IsTLS, pool.TLSConfig = true, endpoints.TLS.MakeConfig(address)
	}
	return &httpCaller{pool}, nil
}

func (c *httpCaller) closeConnections() { c.pool.CloseIdleConnections() }

// sendRequest returns the body and the ETag of a response with status 200. ctx must have a deadline.
func (c *httpCaller) sendRequest(ctx context.Context, method, path string, header http.Header, body []byte) ([]byte, string, error) {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	scheme := "http://"
	if c.pool.IsTLS {
		scheme = "https://"
	}
	request.SetRequestURI(scheme + c.pool.Addr + path)
	request.Header.SetMethod(method)
	for name, values := range header {
		request.Header.Set(name, values[0])
	}
	request.SetBodyRaw(body)
	deadline, _ := ctx.Deadline()
	if err := c.pool.DoDeadline(request, response, deadline); err != nil {
		return nil, "", err
	}
	if body = bytes.Clone(response.Body()); response.StatusCode() == http.StatusOK {
		return body, string(response.Header.Peek("ETag")), nil
	}
	document := jsonapi.Error{CurrentVersion: new(uint64), CurrentValue: new(int64), FailedWrite: new(int)}
	if err := json.Unmarshal(body, &document); err != nil {
		return nil, "", fmt.Errorf("decode a response with status=%d: %w", response.StatusCode(), err)
	}
	return nil, "", &client.Error{
		Code: document.Code, Outcome: document.Outcome, Message: document.Message,
		CurrentVersion: *document.CurrentVersion, CurrentValue: *document.CurrentValue, FailedWrite: *document.FailedWrite,
	}
}

func formatKeyPath(key []byte) string { return "/v1/kv/" + url.PathEscape(string(key)) }

func (c *httpCaller) getItem(ctx context.Context, key []byte) (client.Item, error) {
	value, entityTag, err := c.sendRequest(ctx, http.MethodGet, formatKeyPath(key), http.Header{}, nil)
	if err != nil {
		return client.Item{}, err
	}
	version, err := strconv.ParseUint(strings.Trim(entityTag, `"`), 10, 64)
	return client.Item{Key: key, Value: value, Version: version}, err
}

func (c *httpCaller) commitTransaction(ctx context.Context, transaction *client.Transaction) (client.WriteResult, error) {
	body, err := c.sendTransaction(ctx, transaction)
	var result jsonapi.WriteResult
	if err == nil {
		err = json.Unmarshal(body, &result)
	}
	return client.WriteResult(result), err
}

// sendTransaction uses PUT for one unconditional put, and /v1/txn otherwise.
func (c *httpCaller) sendTransaction(ctx context.Context, transaction *client.Transaction) (body []byte, err error) {
	header := http.Header{}
	if transaction.RequireBothSites {
		header.Set("Twinkv-Require-Both-Sites", "true")
	}
	if len(transaction.RequestID) > 0 {
		header.Set("Idempotency-Key", string(transaction.RequestID))
	}
	isSingleWrite := len(transaction.Writes) == 1 && len(transaction.Conditions) == 0
	if write := transaction.Writes[0]; isSingleWrite && !write.Delete && write.Add == nil {
		if write.TTL != 0 {
			header.Set("Twinkv-TTL", formatTTL(write.TTL))
		}
		body, _, err = c.sendRequest(ctx, http.MethodPut, formatKeyPath(write.Key), header, write.Value)
		return body, err
	}
	document := map[string][]keyDocument{}
	for _, condition := range transaction.Conditions {
		document["conditions"] = append(document["conditions"], keyDocument{Key: condition.Key, Version: condition.Version, Absent: condition.Version == 0})
	}
	for _, write := range transaction.Writes {
		element := keyDocument{Key: write.Key, Value: write.Value, Delete: write.Delete, TTL: formatTTL(write.TTL)}
		if write.Add != nil {
			element.Add, element.Min = &write.Add.Amount, write.Add.Min
		}
		document["writes"] = append(document["writes"], element)
	}
	if body, err = json.Marshal(document); err == nil {
		body, _, err = c.sendRequest(ctx, http.MethodPost, "/v1/txn", header, body)
	}
	return body, err
}

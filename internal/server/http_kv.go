package server

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/net/inputage"
	"github.com/puvela/twinkv/internal/net/router"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

const (
	headerPrefix           = "Twinkv-"
	headerIfMatch          = "If-Match"
	headerIfNoneMatch      = "If-None-Match"
	headerIdempotencyKey   = "Idempotency-Key"
	headerRequireBothSites = "Twinkv-Require-Both-Sites"
	headerTimeout          = "Twinkv-Timeout"
	headerSnapshot         = "Twinkv-Snapshot"
	headerAsOf             = "Twinkv-As-Of"
	headerReplayed         = "Twinkv-Replayed"
	headerTTL              = "Twinkv-Ttl" // The canonical form of Twinkv-TTL.
	headerIfRecoveryToken  = "Twinkv-If-Recovery-Token"
	headerRecoveryToken    = "Twinkv-Recovery-Token"
	headerExpiresAt        = "Twinkv-Expires-At"
	headerClusterID        = "Twinkv-Cluster-Id"
	// headerIfClusterID lacks headerPrefix, so that the nodes of an earlier release ignore it during an upgrade.
	headerIfClusterID = "If-Twinkv-Cluster-Id"
)

// exchange is one HTTP request that the embedded client executes.
type exchange struct {
	writer  http.ResponseWriter
	request *http.Request
	client  guardedClient
	ctx     context.Context
	// memory holds the request and the response until the handler returns.
	memory *reservation
}

// forwardTo adapts a handler that needs the embedded client.
func (f *frontend) forwardTo(handle func(*exchange) error) handlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) (failure error) {
		if err := validateRequest(request); err != nil {
			return err
		}
		bothSitesText := cmp.Or(request.Header.Get(headerRequireBothSites), "false")
		requireBothSites, err := strconv.ParseBool(bothSitesText)
		if err != nil {
			return fmt.Errorf("header %s=%.64q, expected true or false", headerRequireBothSites, bothSitesText)
		}
		// The request's own context would end when a client half-closes its connection.
		ctx := context.WithoutCancel(request.Context())
		address := ctx.Value(http.LocalAddrContextKey).(net.Addr)
		ctx, cancel := inputage.LimitContext(inputage.AnnotateContext(ctx, address), address)
		defer cancel()
		expiry, _ := ctx.Deadline()
		expiring := expiringWriter{writer, expiry, f, address}
		defer func() { expiring.limitKeepAlive(failure != nil) }() // The caller writes an error.
		if text := request.Header.Get(headerTimeout); text != "" {
			timeout, err := time.ParseDuration(text)
			if err != nil || timeout <= 0 {
				return fmt.Errorf("header %s=%.64q, expected a positive duration such as 500ms", headerTimeout, text)
			}
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		ctx, cancel = f.awaitAdmission(ctx)
		defer cancel()
		embedded, err := f.clients.getClient(requireBothSites)
		if err != nil {
			return err
		}
		if err := checkClusterID(writer, request, embedded.GetClusterID()); err != nil {
			return err
		}
		ctx, cancel = limitAsOfRead(ctx, embedded, request.Header.Get(headerAsOf))
		defer cancel()
		embedded, err = embedded.SelectSnapshot(ctx, request.Header.Get(headerSnapshot), request.Header.Get(headerAsOf))
		if err != nil {
			return err
		}
		if token := embedded.GetSnapshot().String(); token != "" {
			writer.Header().Set(headerSnapshot, token)
		}
		memory := newReservation(f.memory)
		defer memory.ReleaseAll()
		return handle(&exchange{writer: expiring, request: request, client: guardClient(ctx, embedded), ctx: ctx, memory: memory})
	}
}

// checkClusterID adds clusterID to the response, and refuses a request that is meant for another cluster.
func checkClusterID(writer http.ResponseWriter, request *http.Request, clusterID uint64) error {
	text := strconv.FormatUint(clusterID, 16)
	if clusterID != 0 { // A client would take 0 for another cluster.
		writer.Header()[headerClusterID] = []string{text}
	}
	if expected := request.Header[headerIfClusterID]; expected != nil && expected[0] != text {
		return newRefusal(client.CodeClusterChanged, "header %s=%.64q, and this is cluster_id=%s", headerIfClusterID, expected[0], text)
	}
	return nil
}

// validateRequest refuses a query or a header that the handlers would ignore, although it changes the
// meaning of the request.
func validateRequest(request *http.Request) error {
	if request.URL.Path != scanPath && request.URL.Path != feedPath && (request.URL.RawQuery != "" || request.URL.ForceQuery) {
		return fmt.Errorf(`query=%.64q, expected none; encode "?" in a key as %%3F, and pass options as headers`, "?"+request.URL.RawQuery)
	}
	if request.Header[headerTTL] != nil && request.Method != http.MethodPut {
		return fmt.Errorf(`header %s applies only to PUT; in a document, use the field "ttl" of a write`, headerTTL)
	}
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead || request.URL.Path == snapshotPath
	if isRead && request.Header[headerIfRecoveryToken] != nil {
		return fmt.Errorf("header %s applies only to writes", headerIfRecoveryToken)
	}
	for name, values := range request.Header {
		switch name {
		case headerIfMatch, headerIfNoneMatch, headerIdempotencyKey, headerRequireBothSites, headerTimeout,
			headerSnapshot, headerAsOf, headerTTL, headerIfRecoveryToken, headerIfClusterID:
			// An empty condition or request ID, as from an unset shell variable, must not be ignored.
			if len(values) != 1 || values[0] == "" {
				return fmt.Errorf("header %s=%.64q, expected one non-empty value", name, values)
			}
		case "Content-Range", "If-Unmodified-Since":
			return fmt.Errorf("header %s is not supported", name)
		default:
			if strings.HasPrefix(name, headerPrefix) {
				return fmt.Errorf("header %.64q is unknown, expected %s, %s, %s, %s, %s or %s",
					name, headerSnapshot, headerAsOf, headerTTL, headerIfRecoveryToken, headerRequireBothSites, headerTimeout)
			}
		}
	}
	return nil
}

func (e *exchange) getKey() []byte { return []byte(e.request.URL.Path[len(keyPathPrefix):]) }

// rejectHeaders fails if the request has a header that its path would ignore.
func (e *exchange) rejectHeaders(names ...string) error {
	for _, name := range names {
		if e.request.Header[name] != nil {
			return fmt.Errorf("header %s does not apply to %s; use the field of the document", name, e.request.URL.Path)
		}
	}
	return nil
}

func formatETag(version uint64) string { return `"` + strconv.FormatUint(version, 10) + `"` }

// setRecoveryToken adds token to the response's headers, unless it is zero.
func setRecoveryToken(writer http.ResponseWriter, token uint64) {
	if token != 0 {
		writer.Header().Set(headerRecoveryToken, strconv.FormatUint(token, 10))
	}
}

func serveGet(e *exchange) error {
	item, err := e.client.Get(e.ctx, e.getKey())
	if err != nil {
		return err
	}
	if err := e.memory.addValue(item.Value); err != nil {
		return err
	}
	e.writer.Header().Set("ETag", formatETag(item.Version))
	setRecoveryToken(e.writer, item.RecoveryToken)
	if text := formatExpiry(item); text != "" {
		e.writer.Header().Set(headerExpiresAt, text)
	}
	writeBody(e.writer, http.StatusOK, "application/octet-stream", item.Value)
	return nil
}

func servePut(e *exchange) error {
	value, err := e.readBody("value size", client.MaxValueSize)
	if err != nil {
		return err
	}
	ttl, err := parseOptionalTTL(e.request.Header.Get(headerTTL))
	if err != nil {
		return fmt.Errorf("header %s: %w", headerTTL, err)
	}
	put := client.NewPut(e.getKey(), value)
	put.Writes[0].TTL = ttl
	return e.commitSingleWrite(put)
}

func serveDelete(e *exchange) error { return e.commitSingleWrite(client.NewDelete(e.getKey())) }

func (e *exchange) commitSingleWrite(transaction *client.Transaction) error {
	if text := e.request.Header.Get(headerIfMatch); text != "" {
		version, err := strconv.ParseUint(strings.Trim(text, `"`), 10, 64)
		if err != nil || version == 0 {
			return fmt.Errorf(`header %s=%.64q, expected one positive version such as "42"`, headerIfMatch, text)
		}
		client.IfVersion(version)(transaction)
	}
	if text := e.request.Header.Get(headerIfNoneMatch); text == "*" {
		client.IfAbsent()(transaction)
	} else if text != "" {
		return fmt.Errorf("header %s=%.64q, expected *", headerIfNoneMatch, text)
	}
	return e.commitTransaction(transaction)
}

func serveTransaction(e *exchange) error {
	if err := e.rejectHeaders(headerIfMatch, headerIfNoneMatch); err != nil {
		return err
	}
	body, err := e.readBody("document size", jsonapi.MaxDocumentSize)
	if err != nil {
		return err
	}
	transaction, err := jsonapi.DecodeTransaction(body)
	if err != nil {
		return err
	}
	return e.commitTransaction(transaction)
}

func (e *exchange) commitTransaction(transaction *client.Transaction) error {
	if text := e.request.Header.Get(headerIdempotencyKey); text != "" {
		if len(transaction.RequestID) > 0 && string(transaction.RequestID) != text {
			return fmt.Errorf("header %s=%.64q differs from request_id=%.64q", headerIdempotencyKey, text, transaction.RequestID)
		}
		transaction.RequestID = []byte(text)
	}
	if text := e.request.Header.Get(headerIfRecoveryToken); text != "" {
		if err := jsonapi.SetRecoveryCondition(transaction, text); err != nil {
			return fmt.Errorf("header %s: %w", headerIfRecoveryToken, err)
		}
	}
	result, err := e.client.Commit(e.ctx, transaction)
	if result.Replayed || err != nil && classifyError(err).Replayed {
		e.writer.Header().Set(headerReplayed, "true")
	}
	if err != nil {
		return err
	}
	if result.Version != 0 { // A multi-tag transaction has none.
		e.writer.Header().Set("ETag", formatETag(result.Version))
	}
	writeJSON(e.writer, http.StatusOK, jsonapi.WriteResult(result))
	return nil
}

func serveBatch(e *exchange) error {
	if err := e.rejectHeaders(headerIfMatch, headerIfNoneMatch, headerIdempotencyKey, headerIfRecoveryToken); err != nil {
		return err
	}
	body, err := e.readBody("document size", jsonapi.MaxDocumentSize)
	if err != nil {
		return err
	}
	operations, err := jsonapi.DecodeMeteredBatch(body, e.memory.addBytes)
	if err != nil {
		return err
	}
	// The batch may have written, so without memory only its values are dropped.
	results, err := e.client.RunBatch(router.WithValueHook(e.ctx, e.memory.addJSONValue), operations)
	if err != nil {
		return err
	}
	writeJSON(e.writer, http.StatusOK, jsonapi.MakeBatchResult(operations, results))
	return nil
}

func serveScan(e *exchange) error {
	options, err := parseScanQuery(e.request.URL.RawQuery)
	if err != nil {
		return err
	}
	page, err := e.client.Scan(e.ctx, options)
	if err != nil {
		return err
	}
	for _, item := range page.Items {
		if err := cmp.Or(e.memory.addJSONValue(item.Key), e.memory.addJSONValue(item.Value)); err != nil {
			return err
		}
	}
	writeJSON(e.writer, http.StatusOK, jsonapi.MakeScanPage(page))
	return nil
}

func serveCreateSnapshot(e *exchange) error {
	if e.client.GetSnapshot() != (client.Snapshot{}) {
		return fmt.Errorf("headers %s and %s do not apply to %s", headerSnapshot, headerAsOf, snapshotPath)
	}
	snapshot, err := e.client.CreateSnapshot(e.ctx)
	if err != nil {
		return err
	}
	writeJSON(e.writer, http.StatusOK, jsonapi.MakeSnapshot(snapshot))
	return nil
}

func parseScanQuery(rawQuery string) (options client.ScanOptions, err error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return options, fmt.Errorf("parse the query: %w", err)
	}
	for name, values := range query {
		if len(values) > 1 {
			return options, fmt.Errorf("query parameter %.64q has %d values, expected one", name, len(values))
		}
		switch text := values[0]; name {
		case "prefix":
			options.Prefix = []byte(text)
		case "start":
			options.Start = []byte(text)
		case "end":
			options.End = []byte(text)
		case "unordered":
			if options.Unordered, err = strconv.ParseBool(text); err != nil {
				err = fmt.Errorf("unordered=%.64q, expected true or false", text)
			}
		case "cursor":
			options.Cursor, err = jsonapi.DecodeCursor(text)
		case "limit":
			if options.Limit, err = strconv.Atoi(text); err != nil {
				err = fmt.Errorf("limit=%.64q, expected an integer", text)
			}
		default:
			err = fmt.Errorf("query parameter %.64q is unknown, expected prefix, start, end, unordered, cursor or limit", name)
		}
		if err != nil {
			return options, err
		}
	}
	return options, nil
}

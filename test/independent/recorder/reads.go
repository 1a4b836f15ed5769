package recorder

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/test/independent/record"
)

func (r *recorder) runGet(key string) {
	var item client.Item
	read := &record.Read{Key: key, RequireBothSites: r.drawBothSites()}
	call, err := r.runCall(func(ctx context.Context, target store) (err error) {
		item, err = target.selectView(view{requireBothSites: read.RequireBothSites}).Get(ctx, []byte(key))
		return err
	})
	r.finishGet(read, call, item, err)
}

func (r *recorder) finishGet(read *record.Read, call record.Call, item client.Item, err error) {
	setGetResult(read, call, item, err)
	if read.Code == "" {
		r.rememberVersion(read.Key, item.Version)
	}
	r.writer.AppendLine(record.Line{Read: read})
}

func setGetResult(read *record.Read, call record.Call, item client.Item, err error) {
	read.Call = call
	if err == nil {
		read.Items = []record.Item{convertItem(item)}
	} else if client.GetCode(err) != client.CodeNotFound {
		setFailure(&read.Call, err)
	}
}

func convertItem(item client.Item) record.Item {
	key := string(item.Key)
	converted := record.Item{Key: key, Version: item.Version, WriteID: decodeWriteID(key, item.Value)}
	if counter, err := strconv.ParseInt(string(item.Value), 10, 64); err == nil {
		converted.Counter = &counter
	}
	return converted
}

// sendBatch returns one result for each operation, also if the whole call fails.
func (r *recorder) sendBatch(site string, options view, operations []client.Operation) (record.Call, []client.OperationResult) {
	var results []client.OperationResult
	call, err := r.runCallInSite(site, func(ctx context.Context, target store) (err error) {
		results, err = target.selectView(options).RunBatch(ctx, operations)
		return err
	})
	if err == nil && len(results) != len(operations) {
		err = &client.Error{Code: "wrong_result_count"} // The checker rejects an error without an outcome.
	}
	if err != nil {
		results = slices.Repeat([]client.OperationResult{{Err: err}}, len(operations))
	}
	return call, results
}

// runBatch sends gets and writes in one request, and records each of them with the interval of the whole.
func (r *recorder) runBatch(keys []string, writes []*record.Write) {
	var operations []client.Operation
	for _, key := range keys {
		operations = append(operations, client.Operation{GetKey: []byte(key), RequireBothSites: r.drawBothSites()})
	}
	for _, write := range writes {
		operations = append(operations, client.Operation{Transaction: buildTransaction(write)})
	}
	call, results := r.sendBatch(r.options.Restrictions.getSite(), view{}, operations)
	for index, result := range results {
		if index < len(keys) {
			read := &record.Read{Key: keys[index], RequireBothSites: operations[index].RequireBothSites}
			r.finishGet(read, call, result.Item, result.Err)
			continue
		}
		write := writes[index-len(keys)]
		r.addAttempt(write, call, result.Write, result.Err)
		r.actions.Go(func() { r.finishWrite(write) })
	}
}

// runScan reads and records the current state of the keys that read selects.
func (r *recorder) runScan(read *record.Read, limit int) {
	read.RequireBothSites = r.drawBothSites()
	r.sendScan(r.options.Restrictions.getSite(), view{requireBothSites: read.RequireBothSites}, read, limit)
	r.writer.AppendLine(record.Line{Read: read})
}

// sendScan completes read with all of its pages, through one store.
func (r *recorder) sendScan(site string, options view, read *record.Read, limit int) {
	var err error
	read.Call, err = r.runCallInSite(site, func(ctx context.Context, target store) error {
		return scanPages(ctx, target.selectView(options), read, limit, 0)
	})
	if err != nil {
		setFailure(&read.Call, err)
		read.Items = nil
	}
}

// scanPages adds the pages of read.Key to read. It retries a failed page for pageTimeout.
func scanPages(ctx context.Context, target store, read *record.Read, limit int, pageTimeout time.Duration) error {
	options := client.ScanOptions{
		Prefix: []byte(read.Key), Start: []byte(read.StartKey), Unordered: read.IsUnordered, Limit: limit,
	}
	for deadline := time.Now().Add(pageTimeout); ; {
		read.PageCount++
		start := time.Now()
		page, err := target.Scan(ctx, options)
		read.LongestPage = max(read.LongestPage, time.Since(start))
		if err != nil && time.Now().Before(deadline) {
			time.Sleep(retryInterval)
			continue
		} else if err != nil {
			return err
		}
		if len(page.Items) > limit {
			return &client.Error{Code: "wrong_item_count"} // The checker rejects an error without an outcome.
		}
		for _, item := range page.Items {
			read.Items = append(read.Items, convertItem(item))
		}
		if options.Cursor, deadline = page.Cursor, time.Now().Add(pageTimeout); len(page.Cursor) == 0 {
			return nil
		}
	}
}

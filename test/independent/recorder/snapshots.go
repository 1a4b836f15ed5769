package recorder

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/test/independent/record"
)

const (
	snapshotInterval = 400 * time.Millisecond
	// snapshotPaymentCount payments are read in each snapshot. Half of them were sent before its time.
	snapshotPaymentCount = 64
	// snapshotGroupCount is the number of groups, the busiest first, that are scanned in each snapshot.
	snapshotGroupCount = 3
	// maxSnapshotAge bounds the age of a past time, and the delay before the second read of a snapshot.
	maxSnapshotAge = 20 * time.Second
)

// paymentLog numbers the payments from 1, and holds the time at which each was created.
type paymentLog struct {
	mutex sync.Mutex
	times []time.Time
}

func (l *paymentLog) addPayment() (number uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.times = append(l.times, time.Now())
	return uint64(len(l.times))
}

func (l *paymentLog) countBefore(instant time.Time) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count, _ := slices.BinarySearchFunc(l.times, instant, time.Time.Compare)
	return uint64(count)
}

// readSnapshot obtains a snapshot from a random source, and reads the same keys in it twice.
func (r *recorder) readSnapshot() {
	entry, snapshot, site := r.obtainSnapshot()
	if entry == nil {
		return
	}
	if entry.Code == "" {
		entry.Token = snapshot.String()
		entry.Reads = r.readSnapshotKeys(snapshot, site)
		r.sleepFor(rand.N(maxSnapshotAge))
		entry.Reads = append(entry.Reads, r.readSnapshotKeys(snapshot, site)...)
	}
	r.writer.AppendLine(record.Line{Snapshot: entry})
}

// obtainSnapshot returns a nil entry if it made no call. The site, unless empty, is the one to read from.
func (r *recorder) obtainSnapshot() (entry *record.Snapshot, snapshot client.Snapshot, site string) {
	entry = &record.Snapshot{}
	var err error
	switch draw, status := rand.IntN(4), r.lastStatus.Load(); {
	case r.options.Restrictions.getSite() != "":
		return nil, snapshot, ""
	case draw == 0 && status.GetSecondarySnapshot() != "":
		entry.Source, entry.Start, entry.End = record.SourceSecondary, record.GetTime(), record.GetTime()
		site = status.SecondarySite
		if snapshot, err = client.ParseSnapshot(status.SecondarySnapshot); err != nil {
			err = &client.Error{Code: "wrong_token"} // The checker rejects an error without an outcome.
		}
	case draw == 1:
		entry.Source = record.SourceAsOf
		entry.Call, err = r.goTransport.runCall("", func(ctx context.Context, _ store) (err error) {
			snapshot, err = r.goClients[0].FindSnapshot(ctx, time.Now().Add(-rand.N(maxSnapshotAge)))
			return err
		})
	default:
		entry.Source = record.SourceCreated
		entry.Call, err = r.runCall(func(ctx context.Context, target store) (err error) {
			snapshot, err = target.CreateSnapshot(ctx)
			return err
		})
	}
	if err != nil {
		setFailure(&entry.Call, err)
	}
	return entry, snapshot, site
}

// readSnapshotKeys reads the keys that were written closest to the time of snapshot, in many shards.
func (r *recorder) readSnapshotKeys(snapshot client.Snapshot, site string) (reads []*record.Read) {
	options := view{snapshot: snapshot, requireBothSites: r.drawBothSites()}
	chooseSite := func() string { return cmp.Or(site, r.options.Restrictions.getSite()) }
	first := max(r.payments.countBefore(snapshot.GetTime()), snapshotPaymentCount/2) - snapshotPaymentCount/2
	var operations []client.Operation
	for offset := range uint64(snapshotPaymentCount) {
		operations = append(operations, client.Operation{GetKey: []byte(r.formatPaymentKey(first + offset))})
	}
	call, results := r.sendBatch(chooseSite(), options, operations)
	for index, result := range results {
		read := &record.Read{Key: string(operations[index].GetKey), RequireBothSites: options.requireBothSites}
		setGetResult(read, call, result.Item, result.Err)
		reads = append(reads, read)
	}
	var scans []*record.Read
	for groupIndex := range snapshotGroupCount {
		scans = append(scans, &record.Read{Key: r.formatGroupPrefix(groupIndex), IsTagged: true})
	}
	if key := r.formatPaymentKey(first); rand.IntN(50) == 0 {
		scans = append(scans, &record.Read{Key: key[:len(key)-3], StartKey: key})
	}
	for _, read := range scans {
		limit := client.MaxScanLimit
		if read.IsTagged {
			limit = groupKeyCount / 2
		}
		read.RequireBothSites = options.requireBothSites
		r.sendScan(chooseSite(), options, read, limit)
	}
	return append(reads, scans...)
}

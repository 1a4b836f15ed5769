package interfaces_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/test/e2e"
)

// BenchmarkInterfaces times one request at a time, through a node of the primary site. A batch, a
// transaction and a scan each cover three keys. Values are incompressible.
func BenchmarkInterfaces(b *testing.B) {
	f := e2e.Start(b, devcluster.Options{NodeCount: 8, ShardCount: 1024})
	drivers := connectDrivers(f, "east-1")
	for _, size := range []int{100, client.MaxValueSize} {
		value := makeRandomValue(size)
		// Requests rotate over tags, so that they reach every leader.
		transactions := make([]*client.Transaction, 16)
		for tag := range transactions {
			transactions[tag] = &client.Transaction{}
			for index := range 3 {
				transactions[tag].Writes = append(transactions[tag].Writes, client.Write{Key: fmt.Appendf(nil, "{%d-%d}%d", size, tag, index), Value: value})
			}
			_, err := drivers[0].Commit(b.Context(), transactions[tag])
			require.NoError(b, err)
		}
		for _, operation := range benchmarkOperations {
			for _, named := range drivers {
				b.Run(fmt.Sprintf("%dB/%s/%s", size, operation.name, named.name), func(b *testing.B) {
					var durations []time.Duration
					for b.Loop() {
						start := time.Now()
						require.NoError(b, operation.run(b, named, transactions[len(durations)%len(transactions)]))
						durations = append(durations, time.Since(start))
					}
					slices.Sort(durations)
					b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
				})
			}
		}
	}
}

var benchmarkOperations = []struct {
	name string
	run  func(b *testing.B, through driver, transaction *client.Transaction) error
}{
	{"get", func(b *testing.B, through driver, transaction *client.Transaction) error {
		item, err := through.Get(b.Context(), transaction.Writes[0].Key)
		require.True(b, slices.Equal(transaction.Writes[0].Value, item.Value), err)
		return err
	}},
	{"scan", func(b *testing.B, through driver, transaction *client.Transaction) error {
		key := transaction.Writes[0].Key
		options, itemCount := client.ScanOptions{Prefix: key[:len(key)-1]}, 0
		for more := true; more; more = len(options.Cursor) > 0 {
			page, err := through.Scan(b.Context(), options)
			if err != nil {
				return err
			}
			itemCount, options.Cursor = itemCount+len(page.Items), page.Cursor
		}
		require.Equal(b, len(transaction.Writes), itemCount)
		return nil
	}},
	{"put", func(b *testing.B, through driver, transaction *client.Transaction) error {
		_, err := through.WriteKey(b.Context(), &client.Transaction{Writes: transaction.Writes[:1]})
		return err
	}},
	{"transaction", func(b *testing.B, through driver, transaction *client.Transaction) error {
		_, err := through.Commit(b.Context(), transaction)
		return err
	}},
	{"batch", func(b *testing.B, through driver, transaction *client.Transaction) error {
		var operations []client.Operation
		for _, write := range transaction.Writes {
			operations = append(operations, client.Operation{Transaction: client.NewPut(write.Key[1:], write.Value)})
		}
		results, err := through.RunBatch(b.Context(), operations)
		for _, result := range results {
			err = cmp.Or(err, result.Err)
		}
		return err
	}},
}

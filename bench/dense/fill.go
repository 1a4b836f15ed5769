// Command dense fills a cluster with records of random IDs and 100 to 1,240 bytes, and prints a sample of their keys. run.sh runs it.
//
// A transaction has several records of one tag. With one request ID for each, a fill of a few minutes would leave ten times
// as many IDs as the reference rate does, and their lookups would dominate the measurement.
package main

import (
	"context"
	cryptorand "crypto/rand"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/client"
)

const (
	workerCount            = 1024
	transactionRecordCount = 10
	minValueSize           = 100
	maxValueSize           = 1240
)

var (
	recordCount = flag.Int64("records", 100_000, "number of records")
	sampleCount = flag.Int64("sample", 2000, "number of printed keys")
)

func main() {
	flag.Parse()
	if err := fillCluster(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func fillCluster(ctx context.Context) error {
	options, err := client.LoadOptions(os.Getenv("TWINKV_CONFIG"))
	if err != nil {
		return err
	}
	store, err := client.Connect(ctx, options)
	if err != nil {
		return err
	}
	defer store.Close()
	var startedCount atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	transactionCount := *recordCount / transactionRecordCount
	for range workerCount {
		workers.Go(func() error {
			for index := startedCount.Add(1); index <= transactionCount; index = startedCount.Add(1) {
				transaction := makeTransaction()
				_, err := store.Commit(ctx, transaction)
				for client.GetCode(err) == client.CodeOverloaded {
					_, err = store.Commit(ctx, transaction)
				}
				if err != nil {
					return err
				}
				if index%max(transactionCount / *sampleCount, 1) == 0 {
					fmt.Printf("%s\n", transaction.Writes[0].Key)
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

func makeTransaction() *client.Transaction {
	transaction, tag := &client.Transaction{}, rand.Uint32()
	for range transactionRecordCount {
		value := make([]byte, minValueSize+rand.IntN(maxValueSize-minValueSize+1))
		_, _ = cryptorand.Read(value) // It never fails.
		transaction.Writes = append(transaction.Writes, client.Write{Key: fmt.Appendf(nil, "old/%016x/{%08x}", rand.Uint64(), tag), Value: value})
	}
	return transaction
}

// Command godriver runs the Go client with the protocol of drivers.py.
package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/ops/retry"
)

const largeValueCount = 20

func makeTransaction(verb, key string) *client.Transaction {
	transaction := &client.Transaction{RequestID: []byte(rand.Text()), RequireBothSites: verb == "add-in-both-sites"}
	transaction.Writes = []client.Write{{Key: []byte(key), Add: &client.Addition{Amount: 1}}}
	for index := 0; verb == "put-oversized" && index < largeValueCount; index++ {
		transaction.Writes = append(transaction.Writes, client.Write{Key: fmt.Append(nil, key, index), Value: make([]byte, 1_000_000)})
	}
	return transaction
}

func runCommands(ctx context.Context, directory string, retryTimeout time.Duration, endpoints []string) error {
	getTLSConfig, err := client.LoadTLS(filepath.Join(directory, "ca.crt"), filepath.Join(directory, "ledger.crt"), filepath.Join(directory, "ledger.key"))
	if err != nil {
		return err
	}
	store, err := client.Connect(ctx, client.Options{Endpoints: endpoints, GetTLSConfig: getTLSConfig})
	if err != nil {
		return err
	}
	defer store.Close()
	var transaction *client.Transaction
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if verb, key, _ := strings.Cut(lines.Text(), " "); verb != "repeat" {
			transaction = makeTransaction(verb, key)
		}
		retryCount := -1
		err := retry.RunAttempts(ctx, retryTimeout, func() (bool, error) {
			retryCount++
			_, err := store.Commit(ctx, transaction)
			return retry.IsTransient(err), err
		})
		outcome := client.OutcomeNotApplied
		if err == nil {
			outcome = "applied"
		} else if client.IsOutcomeUnknown(err) {
			outcome = client.OutcomeUnknown
		}
		fmt.Println(cmp.Or(client.GetCode(err), "ok"), outcome, retryCount)
	}
	return nil
}

func main() {
	retryTimeout, err := time.ParseDuration(os.Args[2] + "s")
	if err == nil {
		err = runCommands(context.Background(), os.Args[1], retryTimeout, os.Args[3:])
	}
	if err != nil {
		log.Fatal(err)
	}
}

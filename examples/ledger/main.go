// Command ledger is a payment ledger on twinkv. Customers pay one hot merchant account concurrently, and every
// payment is submitted twice. It audits the books while that runs, and then checks
// that each cent moved once.
//
//	go run ./examples/ledger --config DIR/client.toml
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/client"
)

const (
	customerCount       = 20
	paymentsPerCustomer = 10
	openingCents        = 10_000
	paymentCents        = 250
)

func main() {
	configPath := flag.String("config", os.Getenv("TWINKV_CONFIG"), "path of client.toml")
	flag.Parse()
	if err := runLedger(context.Background(), *configPath); err != nil {
		log.Fatal(err)
	}
}

func runLedger(ctx context.Context, configPath string) error {
	options, err := client.LoadOptions(configPath)
	if err != nil {
		return err
	}
	store, err := client.Connect(ctx, options)
	if err != nil {
		return err
	}
	defer store.Close()
	books, prefix := ledger{store}, fmt.Sprint("ledger-", time.Now().UnixNano())
	merchant := prefix + "-merchant"
	if err := books.openAccount(ctx, merchant, 0); err != nil {
		return err
	}
	var customers errgroup.Group
	for index := range customerCount {
		customers.Go(func() error { return runCustomer(ctx, books, fmt.Sprint(prefix, "-customer-", index), merchant) })
	}
	finished := make(chan error, 1)
	go func() { finished <- customers.Wait() }()
	auditCount := 0
	for ; auditCount == 0 || len(finished) == 0; auditCount++ {
		if err := checkLiveTotal(ctx, store, prefix); err != nil {
			return err
		}
	}
	if err := <-finished; err != nil {
		return err
	}
	fmt.Printf("%d audits at snapshots balanced while the payments ran\n", auditCount)
	const expectedCents = customerCount * paymentsPerCustomer * paymentCents
	if err := checkBalance(ctx, books, merchant, expectedCents); err != nil {
		return err
	}
	fmt.Printf("%d payments, each submitted twice, moved %d cents exactly once (highest state ID %d)\n",
		customerCount*paymentsPerCustomer, expectedCents, store.GetHighestStateID())
	return nil
}

func checkLiveTotal(ctx context.Context, store *client.Client, accountPrefix string) error {
	result, err := auditLive(ctx, store, accountPrefix)
	expectedCents := int64(len(result.openingCents)-1) * openingCents // The merchant starts with nothing.
	if err == nil && result.totalCents != expectedCents {
		err = fmt.Errorf("an audit found %d cents, expected %d", result.totalCents, expectedCents)
	}
	return err
}

func runCustomer(ctx context.Context, books ledger, customer, merchant string) error {
	if err := books.openAccount(ctx, customer, openingCents); err != nil {
		return err
	}
	for index := range paymentsPerCustomer {
		p := payment{ID: fmt.Sprint(customer, "-", index), From: customer, To: merchant, Cents: paymentCents}
		var duplicates errgroup.Group
		for range 2 {
			duplicates.Go(func() error { return books.postPayment(ctx, p) })
		}
		if err := duplicates.Wait(); err != nil {
			return err
		}
	}
	return checkBalance(ctx, books, customer, openingCents-paymentsPerCustomer*paymentCents)
}

func checkBalance(ctx context.Context, books ledger, account string, expectedCents int64) error {
	cents, err := books.getBalance(ctx, account)
	if err == nil && cents != expectedCents {
		err = fmt.Errorf("account=%s has %d cents, expected %d", account, cents, expectedCents)
	}
	return err
}

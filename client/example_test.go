package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"

	"github.com/puvela/twinkv/client"
)

func Example() {
	ctx := context.Background()
	store, err := client.Connect(ctx, client.Options{Endpoints: exampleEndpoints})
	if err != nil {
		log.Panic(err)
	}
	defer store.Close()

	result, err := store.Put(ctx, []byte("greeting"), []byte("hello"))
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(result.Mode, result.StateID, result.BothSites)

	item, err := store.Get(ctx, []byte("greeting"))
	fmt.Println(string(item.Value), err)
	// Output:
	// sync 1 true
	// hello <nil>
}

// A repetition with the same request ID returns the first result. That is how to resolve an error for
// which IsOutcomeUnknown is true.
func ExampleWithRequestID() {
	ctx := context.Background()
	for _, requestID := range []string{"request-1", "request-1", "request-2"} {
		result, err := store.Put(ctx, []byte("payment/1"), []byte("30"), client.IfAbsent(), client.WithRequestID([]byte(requestID)))
		if failure, failed := errors.AsType[*client.Error](err); failed {
			fmt.Println(failure.Code, failure.Outcome)
		} else {
			fmt.Println("replayed:", result.Replayed)
		}
	}
	// Output:
	// replayed: false
	// replayed: true
	// condition_failed not-applied
}

func ExampleClient_Commit() {
	ctx := context.Background()
	balance := []byte("{account-7}/balance")
	opened, err := store.Put(ctx, balance, []byte("100"))
	if err != nil {
		log.Fatal(err)
	}
	_, err = store.Commit(ctx, &client.Transaction{
		Conditions:       []client.Condition{{Key: balance, Version: opened.Version}},
		Writes:           []client.Write{{Key: balance, Value: []byte("70")}, {Key: []byte("{account-7}/outbox/1"), Value: []byte("pay 30")}},
		RequireBothSites: true,
	})
	if err != nil {
		log.Fatal(err)
	}
	for item, err := range store.ScanAll(ctx, []byte("{account-7}/")) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s = %s\n", item.Key, item.Value)
	}
	// Output:
	// {account-7}/balance = 70
	// {account-7}/outbox/1 = pay 30
}

func ExampleClient_RunBatch() {
	results, err := store.RunBatch(context.Background(), []client.Operation{
		{Transaction: client.NewPut([]byte("rate/EUR"), []byte("1.08"))},
		{GetKey: []byte("rate/XXX")},
	})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(results[0].Err, client.GetCode(results[1].Err))
	// Output: <nil> not_found
}

func ExampleClient_SubmitTransaction() {
	failures := make([]error, 1000)
	var pending sync.WaitGroup
	for index := range failures {
		pending.Add(1)
		store.SubmitTransaction(client.NewPut(fmt.Append(nil, "event/", index), []byte("created")), 0, func(_ client.WriteResult, err error) {
			failures[index] = err
			pending.Done()
		})
	}
	pending.Wait()
	fmt.Println(errors.Join(failures...))
	// Output: <nil>
}

func ExampleClient_ReadFeed() {
	var cursor string // Load it from the consumer's own database.
	var changes []client.Change
	for event, err := range store.ReadFeed(context.Background(), client.FeedOptions{Prefix: []byte("payments/"), Cursor: cursor}) {
		switch {
		case err != nil:
			log.Print(err)
		case event.Kind == client.FeedChange:
			changes = append(changes, event.Change)
		case event.Kind == client.FeedReset:
			log.Printf("read the keys with prefix=%q again, from snapshot=%s", event.Prefix, event.Snapshot)
		case event.Kind == client.FeedCursor:
			log.Printf("store %d changes and cursor=%s in one transaction", len(changes), event.Cursor)
			changes = nil
		}
	}
}

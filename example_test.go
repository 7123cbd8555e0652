package primakv_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log"

	"github.com/primakv/primakv"
)

func Example() {
	ctx := context.Background()
	client, err := primakv.Open(ctx, primakv.Config{Endpoints: endpoints}) // For example "127.0.0.1:7400".
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	// Both keys are written or neither, whichever shards hold them.
	err = client.Update(ctx, func(txn *primakv.Txn) error {
		return errors.Join(
			txn.Put([]byte("job/7"), []byte("running")),
			txn.Put([]byte("lease/7"), []byte("worker-1")),
		)
	})
	if err == nil {
		err = client.View(ctx, func(txn *primakv.Txn) error {
			value, err := txn.Get(ctx, []byte("lease/7"))
			fmt.Printf("%s\n", value)
			return err
		})
	}
	fmt.Println(err)
	// Output:
	// worker-1
	// <nil>
}

func ExampleTxn_Add() {
	ctx, key := context.Background(), []byte("completed-jobs")
	for range 3 {
		if err := client.Update(ctx, func(txn *primakv.Txn) error { return txn.Add(key, 5) }); err != nil {
			log.Fatal(err)
		}
	}
	var value []byte
	err := client.View(ctx, func(txn *primakv.Txn) (err error) {
		value, err = txn.Get(ctx, key)
		return err
	})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(int64(binary.LittleEndian.Uint64(value)))
	// Output: 15
}

// A retry loop passes each failed attempt to the next one, which keeps its position on contended keys.
func ExampleWithRetryOf() {
	ctx := context.Background()
	var txn *primakv.Txn
	var err error
	for range 10 {
		if txn, err = client.Begin(ctx, primakv.WithRetryOf(txn)); err != nil {
			log.Fatal(err)
		}
		if err = txn.Put([]byte("leader"), []byte("worker-1")); err != nil {
			log.Fatal(err)
		}
		if err = txn.Commit(ctx); !errors.Is(err, primakv.ErrConflict) {
			break
		}
	}
	fmt.Println(err)
	// Output: <nil>
}

// A worker claims the first job that no other worker is claiming. The tag {acme} keeps the queue on
// one shard.
func ExampleTxn_Scan() {
	ctx, prefix := context.Background(), []byte("ready/{acme}/")
	err := client.Update(ctx, func(txn *primakv.Txn) error {
		return errors.Join(
			txn.Put([]byte("ready/{acme}/1"), []byte("send email")),
			txn.Put([]byte("ready/{acme}/2"), []byte("resize image")),
		)
	})
	if err != nil {
		log.Fatal(err)
	}

	var claimed []byte
	err = client.Update(ctx, func(txn *primakv.Txn) error {
		claimed = nil
		for entry, err := range txn.Scan(ctx, prefix, primakv.PrefixEnd(prefix), primakv.ScanOptions{Limit: 1, SkipLocked: true}) {
			if err != nil {
				return err
			}
			claimed = entry.Value
			return txn.Delete(entry.Key)
		}
		return nil
	})
	fmt.Printf("%s, %v\n", claimed, err)
	// Output: send email, <nil>
}

// The first decision wins, and every later request reports it.
func ExampleClient_CommitPrepared() {
	ctx := context.Background()
	txn, err := client.Begin(ctx)
	if err != nil {
		log.Fatal(err)
	}
	if err := txn.Put([]byte("invoice/1"), []byte("paid")); err != nil {
		log.Fatal(err)
	}
	prepared, err := txn.Prepare(ctx)
	if err != nil {
		log.Fatal(err)
	}

	outcome, err := client.CommitPrepared(ctx, prepared)
	fmt.Println(outcome.State, err)
	outcome, err = client.Abort(ctx, txn.ID())
	fmt.Println(outcome.State, errors.Is(err, primakv.ErrTxnCommitted))
	// Output:
	// committed <nil>
	// committed true
}

package jobqueue_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

// This example needs a cluster, such as that of "primakv local".
func Example() {
	if err := sendReceipt(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func sendReceipt(ctx context.Context) error {
	client, err := primakv.Open(ctx, primakv.Config{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		return err
	}
	defer client.Close()
	queue, err := jobqueue.New(jobqueue.Config{Prefix: "mail/", LeaseDuration: 30 * time.Second})
	if err != nil {
		return err
	}

	// The order and its job are stored together or not at all.
	job := jobqueue.Job{ID: jobqueue.NewID(), Tenant: "acme", Payload: []byte("receipt for order 7"), MaxAttempts: 5}
	if err := client.Update(ctx, func(txn *primakv.Txn) error {
		if _, err := queue.Enqueue(ctx, txn, job); err != nil {
			return err
		}
		return txn.Put([]byte("order/7"), []byte("paid"))
	}); err != nil {
		return err
	}

	// A worker waits until it has claimed a job.
	claimed, err := queue.WaitAndClaim(ctx, client, "acme", 1)
	if err != nil {
		return err
	}
	// After the lease has expired, another worker may run the job.
	ctx, cancel := context.WithDeadline(ctx, claimed[0].Lease.Expiry)
	defer cancel()
	fmt.Printf("sending %s\n", claimed[0].Job.Payload)

	// This fails with ErrLeaseLost if the job was requeued in the meantime.
	return client.Update(ctx, func(txn *primakv.Txn) error {
		_, err := queue.Complete(ctx, txn, claimed[0].Lease, time.Now())
		return err
	})
}

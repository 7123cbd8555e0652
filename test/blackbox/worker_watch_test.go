package blackbox

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/primakv/primakv"
)

const watcherCount = 16

// watcher waits for the first key under prefix. No other write touches that range, so a missed event blocks it for good.
type watcher struct {
	cluster   *cluster
	client    *primakv.Client
	nodeIndex int
	prefix    string
}

// watchKinds each read the range and, if it is empty, wait once.
var watchKinds = []struct {
	name        string
	readAndWait func(watcher, context.Context) (isFound bool, err error)
}{
	{"Txn.Watch", func(w watcher, ctx context.Context) (bool, error) {
		return w.waitInClient(ctx, func(watch *primakv.Watch) (int, error) { return 0, watch.Wait(ctx) })
	}},
	{"WaitForEntry", func(w watcher, ctx context.Context) (bool, error) {
		return w.waitInClient(ctx, func(*primakv.Watch) (int, error) { return w.client.WaitForEntry(ctx, []byte(w.prefix)) })
	}},
	{"WaitForDueEntry", func(w watcher, ctx context.Context) (bool, error) {
		return w.waitInClient(ctx, func(*primakv.Watch) (int, error) { return w.client.WaitForDueEntry(ctx, []byte(w.prefix)) })
	}},
	{"Wait for entry", func(w watcher, ctx context.Context) (bool, error) { return w.waitOnGateway(ctx, false) }},
	{"Wait for change", func(w watcher, ctx context.Context) (bool, error) { return w.waitOnGateway(ctx, true) }},
}

func (w watcher) waitInClient(ctx context.Context, wait func(*primakv.Watch) (int, error)) (isFound bool, err error) {
	var watch *primakv.Watch
	scan := operation{Kind: scanKind, Key: w.prefix}
	err = w.client.View(ctx, func(txn *primakv.Txn) error {
		watch = txn.Watch([]byte(w.prefix), primakv.PrefixEnd([]byte(w.prefix)))
		return executeOperation(ctx, txn, &scan)
	})
	if err == nil && len(scan.Entries) == 0 {
		_, err = wait(watch)
	}
	return len(scan.Entries) > 0, err
}

func (w watcher) waitOnGateway(ctx context.Context, awaitsChange bool) (isFound bool, err error) {
	watch := object{"prefix": w.prefix}
	reply := w.cluster.callAnyNode(ctx, w.nodeIndex, time.Second, "Scan", watch)
	if awaitsChange {
		watch["changedAfterRead"] = reply.ReadToken
	}
	if reply.Code == "" && len(reply.Entries) == 0 {
		reply = w.cluster.callAnyNode(ctx, w.nodeIndex, livenessTimeout, "Wait", object{"watches": []object{watch}, "timeoutMs": 50_000})
		if !reply.Fired {
			return false, fmt.Errorf("the reply of Wait is %+v, expected that it fires", reply)
		}
	}
	if reply.Code != "" && reply.Code != "aborted" {
		return false, fmt.Errorf("the reply of Scan is %+v", reply)
	}
	return len(reply.Entries) > 0, nil
}

func (w *worker) watchUntilDone(done context.Context) {
	for done.Err() == nil {
		w.runWatch()
	}
}

// runWatch requires a watcher to observe a put that either races with its start or follows it by up to -max-outage.
func (w *worker) runWatch() {
	ctx, cancel := context.WithTimeout(context.Background(), livenessTimeout)
	defer cancel()
	kind := watchKinds[w.random.IntN(len(watchKinds))]
	waiter := watcher{w.cluster, w.chooseClient(), w.random.IntN(60), fmt.Sprintf("watched/{%016x}/", w.random.Uint64())}
	result := make(chan error, 1)
	go func() {
		for {
			if isFound, err := kind.readAndWait(waiter, ctx); isFound || err != nil {
				result <- err
				return
			}
		}
	}()
	if time.Sleep(w.chooseShortDelay()); w.random.IntN(4) == 0 {
		time.Sleep(time.Duration(w.random.Int64N(int64(*maxOutage))))
	}
	key := binary.BigEndian.AppendUint64([]byte(waiter.prefix), uint64(time.Now().Add(4*w.chooseShortDelay()).UnixNano()))
	invoked := getElapsedTime()
	_ = w.recordUpdate(ctx, program{shape: kind.name, operations: []operation{makePut(string(key), "")}}) // After an error, the watcher fails too.
	if err := <-result; err != nil {
		w.addRecord("watch", program{}, primakv.TxnID{}, invoked).addError(fmt.Sprintf("%s on %q", kind.name, waiter.prefix), err)
	}
}

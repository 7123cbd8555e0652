package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"

	"github.com/primakv/primakv"
)

const (
	tableKeyCount  = 100_000
	usualValueSize = 100
	batchSize      = 1000 // Keys per transaction that fills or empties a table.
)

func measureRequests(ctx context.Context, f *fixture) error {
	for _, scale := range []int{1, 10} {
		for _, measure := range []func(context.Context, *fixture, int) error{measureReads, measureLargeWrites, measureGateway} {
			if err := measure(ctx, f, scale); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *fixture) fillTable(ctx context.Context, t table, count int) error {
	return f.runTransactions(ctx, count/batchSize, 8, func(txn *primakv.Txn, index int) error {
		return t.putRange(txn, index*batchSize, batchSize)
	})
}

// printViewLatency measures a read-only transaction, including its start.
func (f *fixture) printViewLatency(ctx context.Context, name string, read func(*primakv.Txn) error) error {
	return f.printLatency(name, func(int) error { return f.client.View(ctx, read) })
}

// printBatchGetLatency measures reads of readCount adjacent keys, chosen at random among the keyCount of t.
func (f *fixture) printBatchGetLatency(ctx context.Context, name string, t table, keyCount, readCount int) error {
	return f.printViewLatency(ctx, name, func(txn *primakv.Txn) error {
		return t.checkBatchGet(ctx, txn, rand.IntN(keyCount-readCount), readCount)
	})
}

// printScanLatency is printBatchGetLatency for scans.
func (f *fixture) printScanLatency(ctx context.Context, name string, t table, keyCount, readCount int) error {
	return f.printViewLatency(ctx, name, func(txn *primakv.Txn) error {
		start := rand.IntN(keyCount - readCount)
		return t.checkScan(ctx, txn, start, start, readCount)
	})
}

// printWriteLatency measures transactions that each put keyCount new keys, and reads the first back.
func (f *fixture) printWriteLatency(ctx context.Context, name string, t table, keyCount int) error {
	if err := f.printLatency(name, func(index int) error {
		return f.client.Update(ctx, func(txn *primakv.Txn) error { return t.putRange(txn, index*keyCount, keyCount) })
	}); err != nil {
		return err
	}
	return f.client.View(ctx, func(txn *primakv.Txn) error { return t.checkBatchGet(ctx, txn, 0, keyCount) })
}

func measureReads(ctx context.Context, f *fixture, scale int) error {
	points := table{fmt.Sprintf("point%d/", scale), scale * usualValueSize}
	spread, tagged := table{fmt.Sprintf("spread%d/", scale), usualValueSize}, table{fmt.Sprintf("{tagged%d}/", scale), usualValueSize}
	for _, t := range []table{points, spread, tagged} {
		if err := f.fillTable(ctx, t, tableKeyCount); err != nil {
			return err
		}
	}
	count := scale * 100
	return errors.Join(
		f.printViewLatency(ctx, fmt.Sprintf("get %d B", points.valueSize), func(txn *primakv.Txn) error {
			return points.checkGet(ctx, txn, rand.IntN(tableKeyCount-count))
		}),
		f.printBatchGetLatency(ctx, fmt.Sprintf("batch get %d", count), spread, tableKeyCount, count),
		f.printScanLatency(ctx, fmt.Sprintf("scan %d, one shard", count), tagged, tableKeyCount, count),
		f.printScanLatency(ctx, fmt.Sprintf("scan %d, all shards", count), spread, tableKeyCount, count))
}

func measurePuts(ctx context.Context, f *fixture) error {
	return errors.Join(
		f.printWriteLatency(ctx, "put 100 B", table{"put1/", usualValueSize}, 1),
		f.printWriteLatency(ctx, "put 1000 B", table{"put10/", 10 * usualValueSize}, 1))
}

func measureLargeWrites(ctx context.Context, f *fixture, scale int) error {
	values := table{fmt.Sprintf("value%d/", scale), scale * 100_000}
	// 100,000 of these entries fit into primakv.MaxTxnSize.
	rows, rowCount := table{fmt.Sprintf("row%d/", scale), 80}, scale*10_000
	return errors.Join(
		f.printWriteLatency(ctx, fmt.Sprintf("put %d kB", values.valueSize/1000), values, 1),
		f.printViewLatency(ctx, fmt.Sprintf("get %d kB", values.valueSize/1000), func(txn *primakv.Txn) error {
			return values.checkGet(ctx, txn, 0)
		}),
		f.printWriteLatency(ctx, fmt.Sprintf("commit %d keys", rowCount), rows, rowCount))
}

type gatewayMutation struct {
	Key string `json:"key"`
	Put string `json:"put"`
}

// gatewayMessage has the used fields of the requests and responses of Begin and Commit.
type gatewayMessage struct {
	Txn       string            `json:"txn,omitempty"`
	NoReads   bool              `json:"noReads,omitempty"`
	LockTTLMs int               `json:"lockTtlMs,omitempty"`
	Mutations []gatewayMutation `json:"mutations,omitempty"`
}

func (f *fixture) callGateway(method string, request gatewayMessage) (reply gatewayMessage, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	response, err := http.Post("http://"+f.cluster.Endpoints()[0]+"/primakv.gateway.v1.Gateway/"+method, "application/json", bytes.NewReader(body))
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return reply, err
	}
	if response.StatusCode != http.StatusOK {
		return reply, fmt.Errorf("gateway %s: %s: %s", method, response.Status, body)
	}
	err = json.Unmarshal(body, &reply)
	return reply, err
}

// measureGateway times Begin and Commit together.
func measureGateway(ctx context.Context, f *fixture, scale int) error {
	rows, rowCount := table{fmt.Sprintf("gateway%d/", scale), usualValueSize}, 5*scale
	if err := f.printLatency(fmt.Sprintf("gateway commit %d keys", rowCount), func(index int) error {
		request, err := f.callGateway("Begin", gatewayMessage{})
		if err != nil {
			return err
		}
		for row := index * rowCount; row < (index+1)*rowCount; row++ {
			request.Mutations = append(request.Mutations, gatewayMutation{string(rows.getKey(row)), string(rows.getValue(row))})
		}
		request.NoReads, request.LockTTLMs = true, 2000
		_, err = f.callGateway("Commit", request)
		return err
	}); err != nil {
		return err
	}
	return f.client.View(ctx, func(txn *primakv.Txn) error { return rows.checkBatchGet(ctx, txn, 0, rowCount) })
}

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"

	"connectrpc.com/connect"

	"github.com/primakv/primakv"
	api "github.com/primakv/primakv/api/gateway"
)

// parseCounter returns 0 for an absent value.
func parseCounter(value string) int {
	count, _ := strconv.Atoi(value)
	return count
}

func sumCounters(ctx context.Context, client *primakv.Client, keys []string) (sum int, err error) {
	err = client.View(ctx, func(txn *primakv.Txn) error {
		sum = 0
		for _, key := range keys {
			value, err := txn.Get(ctx, []byte(key))
			if err != nil && !errors.Is(err, primakv.ErrNotFound) {
				return err
			}
			sum += parseCounter(string(value))
		}
		return nil
	})
	return sum, err
}

func incrementCounters(ctx context.Context, txn *primakv.Txn, keys []string) error {
	for _, key := range keys {
		value, err := txn.Get(ctx, []byte(key))
		if err == nil || errors.Is(err, primakv.ErrNotFound) {
			err = txn.Put([]byte(key), fmt.Append(nil, parseCounter(string(value))+1))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func newUpdateCaller(client *primakv.Client) incrementFunc {
	return func(ctx context.Context, keys []string) error {
		return client.Update(ctx, func(txn *primakv.Txn) error { return incrementCounters(ctx, txn, keys) })
	}
}

func newBeginCaller(client *primakv.Client) incrementFunc {
	return func(ctx context.Context, keys []string) (err error) {
		var txn *primakv.Txn
		for {
			if txn, err = client.Begin(ctx, primakv.WithRetryOf(txn)); err != nil {
				return err
			}
			if err = incrementCounters(ctx, txn, keys); err == nil {
				err = txn.Commit(ctx)
			} else {
				_ = txn.Rollback(ctx) // Nothing was sent.
			}
			if !errors.Is(err, primakv.ErrConflict) && !errors.Is(err, primakv.ErrTxnAborted) {
				return err
			}
		}
	}
}

func newGatewayCaller(endpoints []string) incrementFunc {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 16}}
	var nodes []api.GatewayClient
	for _, endpoint := range endpoints {
		nodes = append(nodes, api.NewGatewayClient(httpClient, "http://"+endpoint))
	}
	return func(ctx context.Context, keys []string) error {
		for node, retryToken := nodes[rand.IntN(len(nodes))], ""; ; {
			err := runGatewayAttempt(ctx, node, keys, retryToken)
			switch failure, _ := errors.AsType[*connect.Error](err); connect.CodeOf(err) {
			case connect.CodeAborted:
				retryToken = failure.Meta().Get("primakv-retry-token")
			case connect.CodeUnavailable:
				return fmt.Errorf("%w: %w", primakv.ErrOverloaded, err)
			case connect.CodeDeadlineExceeded:
				return context.DeadlineExceeded
			default:
				return err
			}
		}
	}
}

func runGatewayAttempt(ctx context.Context, node api.GatewayClient, keys []string, retryToken string) error {
	begun, err := node.Begin(ctx, &api.BeginRequest{Primary: keys[0], RetryToken: retryToken})
	if err != nil {
		return err
	}
	read, err := node.Read(ctx, &api.ReadRequest{Txn: begun.Txn, Keys: keys})
	if err != nil {
		return err
	}
	commit := &api.CommitRequest{Txn: read.Txn, ReadTokens: [][]byte{read.ReadToken}}
	for index, entry := range read.Entries {
		put := &api.Mutation_Put{Put: strconv.Itoa(parseCounter(entry.GetValue()) + 1)}
		commit.Mutations = append(commit.Mutations, &api.Mutation{Key: keys[index], Operation: put})
	}
	_, err = node.Commit(ctx, commit)
	return err
}

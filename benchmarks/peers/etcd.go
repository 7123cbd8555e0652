package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/primakv/primakv/internal/bench/claim"
)

// etcdClientCount is the number of gRPC clients.
const etcdClientCount = 4

type etcdStore struct{ clients []*clientv3.Client }

func startEtcd(ctx context.Context, _ *config, servers *serverGroup) (claimRunner, error) {
	var endpoints, members []string
	for index := range replicaCount {
		endpoints = append(endpoints, "http://"+servers.getAddress(index))
		members = append(members, fmt.Sprintf("member%d=http://%s", index, servers.getAddress(replicaCount+index)))
	}
	for index, member := range members {
		name, peerURL, _ := strings.Cut(member, "=")
		if err := servers.startServer(name, "etcd", "--name", name, "--data-dir", name,
			"--listen-client-urls", endpoints[index], "--advertise-client-urls", endpoints[index],
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--initial-cluster", strings.Join(members, ","), "--quota-backend-bytes", strconv.FormatInt(8<<30, 10),
			"--auto-compaction-mode", "revision", "--auto-compaction-retention", "100000", "--log-level", "error"); err != nil {
			return nil, err
		}
	}
	store := new(etcdStore)
	for range etcdClientCount {
		client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
		if err != nil {
			return nil, err
		}
		servers.addClient(func() { client.Close() })
		store.clients = append(store.clients, client)
	}
	if err := servers.waitUntilReady(ctx, func(ctx context.Context) error {
		_, err := store.ReadBatch(ctx, [][]byte{[]byte("probe")})
		return err
	}); err != nil {
		return nil, err
	}
	return newPeerRunner(store), nil
}

func buildEtcdGets(keys [][]byte) []clientv3.Op {
	gets := make([]clientv3.Op, len(keys))
	for index, key := range keys {
		gets[index] = clientv3.OpGet(string(key))
	}
	return gets
}

func (s *etcdStore) WriteBatch(ctx context.Context, entries []claim.Entry) error {
	puts := make([]clientv3.Op, len(entries))
	for index, entry := range entries {
		puts[index] = clientv3.OpPut(string(entry.Key), string(entry.Value))
	}
	_, err := s.clients[0].Txn(ctx).Then(puts...).Commit()
	return err
}

func (s *etcdStore) ReadBatch(ctx context.Context, keys [][]byte) ([][]byte, error) {
	response, err := s.clients[0].Txn(ctx).Then(buildEtcdGets(keys)...).Commit()
	if err != nil {
		return nil, err
	}
	values := make([][]byte, len(keys))
	for index, operation := range response.Responses {
		for _, entry := range operation.GetResponseRange().Kvs {
			values[index] = entry.Value
		}
	}
	return values, nil
}

// RunClaim issues one linearizable read-only Txn and one compare-mod-revision Txn. As in etcd's STM
// package, the Else branch returns the current values and the retry has no backoff.
func (s *etcdStore) RunClaim(ctx context.Context, keys claim.Keys) (int, error) {
	client := s.clients[rand.IntN(len(s.clients))]
	gets := buildEtcdGets(keys[:claim.ReadKeyCount])
	response, err := client.Txn(ctx).Then(gets...).Commit()
	if err != nil {
		return 1, err
	}
	for attemptCount := 1; ; attemptCount++ {
		var reads [claim.ReadKeyCount][]byte
		var comparisons [claim.ReadKeyCount]clientv3.Cmp
		for kind, operation := range response.Responses {
			for _, entry := range operation.GetResponseRange().Kvs {
				reads[kind] = entry.Value
				comparisons[kind] = clientv3.Compare(clientv3.ModRevision(string(entry.Key)), "=", entry.ModRevision)
			}
		}
		writes, err := claim.ComputeWrites(reads)
		if err != nil {
			return attemptCount, err
		}
		var puts [claim.WriteKeyCount]clientv3.Op
		for kind, value := range writes {
			puts[kind] = clientv3.OpPut(string(keys[kind]), string(value))
		}
		response, err = client.Txn(ctx).If(comparisons[:]...).Then(puts[:]...).Else(gets...).Commit()
		if err != nil || response.Succeeded {
			return attemptCount, err
		}
	}
}

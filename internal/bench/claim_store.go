package bench

import (
	"context"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/bench/claim"
)

// claimStore is the claim.BatchStore of PrimaKV.
type claimStore struct{ client *primakv.Client }

func (s claimStore) WriteBatch(ctx context.Context, entries []claim.Entry) error {
	return updateUntilCommitted(ctx, s.client, func(txn *primakv.Txn) (err error) {
		for index := 0; index < len(entries) && err == nil; index++ {
			err = txn.Put(entries[index].Key, entries[index].Value)
		}
		return err
	})
}

func (s claimStore) ReadBatch(ctx context.Context, keys [][]byte) ([][]byte, error) {
	return readKeys(ctx, s.client, keys)
}

// applyClaim performs the reads and writes of one claim in txn.
func applyClaim(ctx context.Context, txn *primakv.Txn, keys claim.Keys) error {
	reads, err := txn.BatchGet(ctx, keys[:claim.ReadKeyCount])
	if err != nil {
		return err
	}
	writes, err := claim.ComputeWrites([claim.ReadKeyCount][]byte(reads))
	for kind := 0; kind < len(writes) && err == nil; kind++ {
		err = txn.Put(keys[kind], writes[kind])
	}
	return err
}

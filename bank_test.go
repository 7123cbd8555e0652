package primakv_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
)

func TestEverySnapshotOfTransfersHasTheSameTotal(t *testing.T) {
	const accountCount, workerCount, transferCount, initialBalance = 6, 8, 200, 100
	f := newFixture(t)
	accounts := f.makeKeys(accountCount)
	encodeBalance := func(balance uint64) []byte { return binary.LittleEndian.AppendUint64(nil, balance) }
	f.write(accounts, string(encodeBalance(initialBalance)))
	checkTotal := func(txn *primakv.Txn) error {
		values, err := txn.BatchGet(f.ctx, accounts)
		var total uint64
		for _, value := range values {
			total += binary.LittleEndian.Uint64(value)
		}
		if err == nil && total != accountCount*initialBalance {
			return fmt.Errorf("total is %d, expected %d", total, accountCount*initialBalance)
		}
		return err
	}
	var group errgroup.Group
	group.SetLimit(workerCount)
	for index := range transferCount {
		pair := [][]byte{accounts[index%accountCount], accounts[(index+1+index/accountCount%(accountCount-1))%accountCount]}
		group.Go(func() error { return client.View(f.ctx, checkTotal) })
		group.Go(func() error {
			return client.Update(f.ctx, func(txn *primakv.Txn) error {
				values, err := txn.BatchGet(f.ctx, pair)
				if err != nil {
					return err
				}
				source, target := binary.LittleEndian.Uint64(values[0]), binary.LittleEndian.Uint64(values[1])
				return errors.Join(txn.Put(pair[0], encodeBalance(source-source/2)), txn.Put(pair[1], encodeBalance(target+source/2)))
			})
		})
	}
	require.NoError(t, group.Wait())
	require.NoError(t, client.View(f.ctx, checkTotal))
}

package blackbox

import (
	"context"
	"errors"
	"testing"

	"github.com/primakv/primakv"
)

// fixture is a cluster without faults, and a client of it.
type fixture struct {
	*testing.T
	ctx     context.Context
	cluster *cluster
	client  *primakv.Client
}

// TestContracts checks the documented results of fixed sequences of calls, limits and bad inputs.
func TestContracts(t *testing.T) {
	c := startCluster(t, 3, 8)
	client := c.openClient()
	for _, test := range []struct {
		name string
		run  func(fixture)
	}{
		{"WriteSkew", testWriteSkew},
		{"Phantom", testPhantom},
		{"AbortCausesNoConflict", testAbortCausesNoConflict},
		{"DecidedTxn", testDecidedTxn},
		{"Add", testAdd},
		{"SkipLocked", testSkipLocked},
		{"FirstAttemptDoesNotWait", testFirstAttemptDoesNotWait},
		{"SizeLimits", testSizeLimits},
		{"InvalidCalls", testInvalidCalls},
		{"GatewayErrors", testGatewayErrors},
		{"GatewayRetries", testGatewayRetries},
		{"OrderWithoutSnapshot", testOrderWithoutSnapshot},
		{"ConditionUnderSnapshotIsolation", testConditionUnderSnapshotIsolation},
		{"CommandExitCodes", testCommandExitCodes},
		{"BackupRefusals", testBackupRefusals},
	} {
		t.Run(test.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), livenessTimeout)
			defer cancel()
			test.run(fixture{t, ctx, c, client})
		})
	}
}

// beginWith returns a transaction that has run operations. Its locks do not expire on a slow machine.
func (f fixture) beginWith(isolation primakv.Isolation, operations ...operation) *primakv.Txn {
	f.Helper()
	txn, err := f.client.Begin(f.ctx, primakv.WithIsolation(isolation), primakv.WithLockTTL(primakv.MaxLockTTL))
	requireNoError(f.T, err)
	f.Cleanup(func() { _ = txn.Rollback(context.Background()) })
	requireNoError(f.T, executeProgram(f.ctx, txn, program{operations: operations}, &txnRecord{}))
	return txn
}

func (f fixture) begin(operations ...operation) *primakv.Txn {
	f.Helper()
	return f.beginWith(primakv.Serializable, operations...)
}

func (f fixture) commit(operations ...operation) {
	f.Helper()
	requireNoError(f.T, f.client.Update(f.ctx, func(txn *primakv.Txn) error {
		return executeProgram(f.ctx, txn, program{operations: operations}, &txnRecord{})
	}))
}

func (f fixture) expectError(call string, actual, expected error) {
	f.Helper()
	if !errors.Is(actual, expected) {
		f.Errorf("%s returned %.200v, expected %v", call, actual, expected)
	}
}

func (f fixture) expectValue(key string, expected []byte) {
	f.Helper()
	get := makeGet(key)
	requireNoError(f.T, executeOperation(f.ctx, f.begin(), &get))
	if !isSameValue(get.Value, expected) {
		f.Errorf("key %.40q is %.40q, expected %.40q", key, get.Value, expected)
	}
}

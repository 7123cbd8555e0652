package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
)

// lockTTL is fixed because the adaptive TTL starts low and rises with each attempt. To a gateway every
// attempt is the first, so each short stall would abort it.
const lockTTL = coordinator.MaxAdaptiveTTL

// service implements api.GatewayHandler. Its errors pass through convertError.
type service struct{ *Gateway }

func (s service) Begin(ctx context.Context, request *api.BeginRequest) (*api.BeginResponse, error) {
	primary, err := selectBytes("primary", request.Primary, request.PrimaryBytes)
	if err != nil {
		return nil, err
	}
	id, err := s.createTxnID(ctx, primary)
	return &api.BeginResponse{Txn: id.String()}, err
}

// createTxnID takes a start timestamp. A nil primary selects a key on a random shard.
func (s service) createTxnID(ctx context.Context, primary []byte) (coordinator.TxnID, error) {
	cluster, err := s.getClient()
	if err != nil {
		return coordinator.TxnID{}, err
	}
	if primary == nil {
		primary = binary.BigEndian.AppendUint32(nil, rand.Uint32())
	}
	txn, err := cluster.Begin(ctx, coordinator.Options{Primary: primary})
	if err != nil {
		return coordinator.TxnID{}, err
	}
	txn.Release()
	return txn.ID(), nil
}

// parseTxnID returns the ID in a request's txn field, and the client with which to act on it.
func (s service) parseTxnID(ctx context.Context, text string) (coordinator.TxnID, *client.Client, error) {
	id, err := coordinator.ParseTxnID(text)
	if err != nil {
		return id, nil, fmt.Errorf("txn is not an ID that Begin returned: %w", err)
	}
	cluster, err := s.getClient()
	if err == nil && id.LacksChecksum {
		_, err = cluster.GetStatus(ctx, id) // It fails unless the record exists.
	}
	return id, cluster, err
}

func (s service) Commit(ctx context.Context, request *api.CommitRequest) (*api.Outcome, error) {
	// A cancelled commit would abort the transaction, and so the retry of a caller that timed out.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	txn, err := s.resumeForCommit(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := txn.Commit(ctx); err != nil {
		return nil, explainCommitError(err)
	}
	return newOutcome(coordinator.Outcome{State: coordinator.Committed, CommitTS: txn.Prepared().CommitTS}), nil
}

func (s service) resumeForCommit(ctx context.Context, request *api.CommitRequest) (*client.Txn, error) {
	id, cluster, err := s.parseTxnID(ctx, request.Txn)
	if err != nil {
		return nil, err
	}
	reads, err := decodeReadTokens(id.StartTS, request.ReadTokens)
	if err != nil {
		return nil, err
	}
	if err := checkIsolationFields(request); err != nil {
		return nil, err
	}
	txn, err := cluster.Resume(ctx, id, reads, coordinator.Options{LockTTL: lockTTL})
	if err != nil {
		return nil, err
	}
	for index, mutation := range request.Mutations {
		if err := bufferMutation(txn, mutation); err != nil {
			return nil, fmt.Errorf("mutations[%d]: %w", index, err)
		}
	}
	return txn, nil
}

// checkIsolationFields keeps a caller that forgot its read tokens from getting snapshot isolation.
func checkIsolationFields(request *api.CommitRequest) error {
	setCount := 0
	for _, isSet := range []bool{len(request.ReadTokens) > 0, request.NoReads, request.SnapshotIsolation} {
		if isSet {
			setCount++
		}
	}
	if setCount != 1 {
		return newArgumentError("%d of read_tokens, no_reads and snapshot_isolation are set, expected 1: "+
			"send the token of every Read and Scan, or no_reads if there was none", setCount)
	}
	return nil
}

func bufferMutation(txn *client.Txn, mutation *api.Mutation) error {
	key, err := selectBytes("key", mutation.Key, mutation.KeyBytes)
	if err != nil {
		return err
	}
	switch operation := mutation.Operation.(type) {
	case *api.Mutation_Put:
		return txn.Put(key, []byte(operation.Put))
	case *api.Mutation_PutBytes:
		return txn.Put(key, operation.PutBytes)
	case *api.Mutation_Add:
		return txn.Add(key, operation.Add)
	}
	if !mutation.GetDelete() {
		return newArgumentError("no operation, expected put, put_bytes, add or delete: true")
	}
	return txn.Delete(key)
}

// explainCommitError adds errRestart if the primary record reported an abort for a transient cause.
// A resumed commit that has no such report fails with ErrOutcomeUnknown or with a refusal.
func explainCommitError(err error) error {
	if errors.Is(err, coordinator.ErrOutcomeUnknown) {
		return err
	}
	for _, transient := range []error{
		coordinator.ErrConflict, coordinator.ErrTxnAborted, coordinator.ErrTxnTooOld, coordinator.ErrOverloaded, coordinator.ErrUnavailable,
	} {
		if errors.Is(err, transient) {
			return fmt.Errorf("%w; %w", err, errRestart)
		}
	}
	return err
}

func (s service) GetOutcome(ctx context.Context, request *api.GetOutcomeRequest) (*api.Outcome, error) {
	id, cluster, err := s.parseTxnID(ctx, request.Txn)
	if err != nil {
		return nil, err
	}
	outcome, err := cluster.GetStatus(ctx, id)
	return newOutcome(outcome), err
}

func (s service) Abort(ctx context.Context, request *api.AbortRequest) (*api.Outcome, error) {
	id, cluster, err := s.parseTxnID(ctx, request.Txn)
	if err != nil {
		return nil, err
	}
	outcome, err := cluster.Abort(ctx, id, nil)
	if outcome.State == coordinator.Aborted {
		err = nil // The shards finish a pending cleanup.
	}
	return newOutcome(outcome), err
}

var apiStates = map[coordinator.State]api.State{
	coordinator.Pending:   api.State_PENDING,
	coordinator.Committed: api.State_COMMITTED,
	coordinator.Aborted:   api.State_ABORTED,
}

func newOutcome(outcome coordinator.Outcome) *api.Outcome {
	return &api.Outcome{State: apiStates[outcome.State], CommitTs: outcome.CommitTS}
}

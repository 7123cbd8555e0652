package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/bench/claim"
	"github.com/primakv/primakv/primakvtest"
)

type runFunc func(context.Context, *primakv.Client, Options) (Result, error)

// runGenerators runs two generators at once and requires a merged result without violations.
func runGenerators(t *testing.T, client *primakv.Client, run runFunc, options Options) Result {
	results := make([]Result, 2)
	group, ctx := errgroup.WithContext(t.Context())
	for index := range results {
		options := options
		options.GeneratorIndex, options.GeneratorCount = index, len(results)
		group.Go(func() (err error) {
			results[index], err = run(ctx, client, options)
			return err
		})
	}
	require.NoError(t, group.Wait())
	merged, err := Merge(results)
	require.NoError(t, err)
	require.Empty(t, merged.ViolationDetails)
	require.Zero(t, merged.LocksLeft)
	require.Zero(t, merged.Failed)
	require.Positive(t, merged.Acknowledged)
	return merged
}

func TestClaimVerifiesWithSeveralGeneratorsAndRuns(t *testing.T) {
	client := primakvtest.StartCluster(t)
	options := Options{Tenants: 50, Workers: 4, Duration: time.Second, Abandon: 0.05, RunID: "first"}
	runGenerators(t, client, RunClaim, options)

	_, err := RunClaim(t.Context(), client, options)
	require.ErrorContains(t, err, "used before")
	options.RunID, options.Tenants, options.Rate = "", 55, 100
	result, err := RunClaim(t.Context(), client, options)
	require.NoError(t, err)
	require.NoError(t, result.Err())
}

func TestHeadScanWorkersShareOneRetryQueue(t *testing.T) {
	options := Options{Backlog: 30_000, Workers: 16, Duration: time.Second, Timeout: time.Minute, RunID: "run"}
	result := runGenerators(t, primakvtest.StartCluster(t), RunHeadScan, options)
	require.LessOrEqual(t, result.AttemptsPerTxn, 4.0)
}

func TestJobQueueVerifiesWithSeveralGeneratorsAndResidentKeys(t *testing.T) {
	const keyCount = 2*residentBlockSize + 7
	client := primakvtest.StartCluster(t)
	options := Options{
		Tenants: 20, Partitions: 3, Backlog: 250, Workers: 8, Duration: 2 * time.Second, Abandon: 0.05, ResidentKeys: keyCount, RunID: "run",
		JobDuration: 40 * time.Millisecond, LeaseDuration: 100 * time.Millisecond, EndedRetention: 100 * time.Millisecond,
	}
	_, err := RunJobQueue(t.Context(), client, options)
	require.ErrorContains(t, err, "bench load")
	require.EqualValues(t, keyCount, runGenerators(t, client, RunLoad, Options{Keys: keyCount}).KeysWritten)

	runGenerators(t, client, RunJobQueue, options)
	options.Plain, options.Tenants, options.Workers, options.Duration, options.RunID = true, 1, 2, time.Second, "plain"
	runGenerators(t, client, RunJobQueue, options)
}

// A timeout near the latency of a commit leaves many outcomes unknown until they are settled.
func TestVerificationIsExactAfterTimeouts(t *testing.T) {
	client := primakvtest.StartCluster(t)
	options := Options{Tenants: 20, Workers: 8, Duration: 300 * time.Millisecond, Abandon: 0.5, JobDuration: 20 * time.Millisecond}
	calibration, err := RunClaim(t.Context(), client, options)
	require.NoError(t, err)
	options.Timeout = max(time.Microsecond, time.Duration(0.8*calibration.P50Milliseconds*float64(time.Millisecond)))
	for _, run := range []runFunc{RunClaim, RunJobQueue} {
		result, err := run(t.Context(), client, options)
		require.NoError(t, err)
		require.NoError(t, result.Err(), result.ViolationDetails)
		t.Logf("%s: %d acknowledged, %d failed", result.Workload, result.Acknowledged, result.Failed)
	}
}

// faultyStore is a claim.Store in memory whose first claim goes wrong.
type faultyStore struct {
	mutex      sync.Mutex
	values     map[string][]byte
	claimCount int
	// fault replaces the first claim. It can call apply with other keys.
	fault func(keys claim.Keys, apply func(claim.Keys)) error
}

func (s *faultyStore) WriteBatch(_ context.Context, entries []claim.Entry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		s.values[string(entry.Key)] = entry.Value
	}
	return nil
}

func (s *faultyStore) ReadBatch(_ context.Context, keys [][]byte) (values [][]byte, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		values = append(values, s.values[string(key)])
	}
	return values, nil
}

func (s *faultyStore) RunClaim(_ context.Context, keys claim.Keys) (int, error) {
	apply := func(keys claim.Keys) {
		for kind, key := range keys[:claim.ReadKeyCount] {
			if sequence, err := claim.DecodeSequence(kind, s.values[string(key)]); err == nil {
				binary.LittleEndian.PutUint64(s.values[string(key)], sequence+1)
			}
		}
	}
	time.Sleep(time.Millisecond)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.claimCount++; s.claimCount == 1 {
		return 1, s.fault(keys, apply)
	}
	apply(keys)
	return 1, nil
}

func TestClaimVerificationDetectsFaults(t *testing.T) {
	errUnknown := errors.New("unknown outcome")
	for _, test := range []struct {
		name               string
		expectedViolations int
		fault              func(claim.Keys, func(claim.Keys)) error
	}{
		{"none", 0, func(keys claim.Keys, apply func(claim.Keys)) error { apply(keys); return nil }},
		{"unknown and committed", 0, func(keys claim.Keys, apply func(claim.Keys)) error { apply(keys); return errUnknown }},
		{"unknown and aborted", 0, func(claim.Keys, func(claim.Keys)) error { return errUnknown }},
		{"lost", 3, func(claim.Keys, func(claim.Keys)) error { return nil }},
		{"duplicated", 3, func(keys claim.Keys, apply func(claim.Keys)) error { apply(keys); apply(keys); return nil }},
		{"partial", 1, func(keys claim.Keys, apply func(claim.Keys)) error {
			keys[claim.KindJob] = nil
			apply(keys)
			return nil
		}},
		{"other tenant", 3, func(keys claim.Keys, apply func(claim.Keys)) error {
			if other := claim.EncodeKeys(0, 0); !bytes.Equal(other[claim.KindCounter], keys[claim.KindCounter]) {
				apply(other)
			} else {
				apply(claim.EncodeKeys(1, 0))
			}
			return nil
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := &faultyStore{values: map[string][]byte{}, fault: test.fault}
			result, err := RunClaimOn(t.Context(), store, Options{Tenants: 10, Workers: 2, Duration: 100 * time.Millisecond})
			require.NoError(t, err, test.name)
			require.Len(t, result.ViolationDetails, test.expectedViolations, test.name)
		})
	}
}

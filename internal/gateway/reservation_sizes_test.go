package gateway

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// callSize is what one call reserves of budgets.bodies and budgets.work.
type callSize struct{ bodySize, workSize int64 }

func getUploadSize(bodySize int64) callSize { return callSize{bodySize, requestCopyCount * bodySize} }

// tryReserveCall reports whether a call of size gets its memory without a wait. The caller releases the result.
func tryReserveCall(b *budgets, size callSize) (a *admission, isReserved bool) {
	a = &admission{budgets: b, call: b.calls.NewReservation(nil)}
	a.body = a.call.NewSibling(b.bodies.selectTier(size.bodySize))
	return a, a.call.TryGrow(callOverhead) && a.body.TryGrow(size.bodySize) && a.addWorkReservation(size.workSize).TryGrow(size.workSize)
}

// TestEveryReservationFitsBesideBlockedCalls admits as many calls of one size as the gate leaves unchecked, and never releases them.
// The budgets are linear in the memory limit up to maxRequestMemoryBase. No size depends on the shard count, except those of a Wait and a Scan.
func TestEveryReservationFitsBesideBlockedCalls(t *testing.T) {
	sizes := map[string]callSize{
		"largest small reservation":  {0, maxSmallSize},
		"smallest large reservation": {0, maxSmallSize + 1},
		"Read of one value":          {0, resultCopyCount * keyspace.MaxValueSize},
		"Read of 10 values":          {0, resultCopyCount * 10 * keyspace.MaxValueSize},
		"largest Read":               {0, resultCopyCount * maxReadSize},
		"largest page of one shard":  {0, resultCopyCount * coordinator.ScanBufferSize},
		"largest Scan":               {0, resultCopyCount * maxScanResultSize},
		"Scan of the most shards":    {0, resultCopyCount * getScanResultLimit(coordinator.KeyRange{}, placement.MaxShardCount).size},
		"largest small body":         getUploadSize(maxSmallSize),
		"smallest large body":        getUploadSize(maxSmallSize + 1),
		"body of one value":          getUploadSize(keyspace.MaxValueSize),
		"largest or unsized body":    getUploadSize(maxRequestSize),
		"largest Commit":             {maxRequestSize, requestCopyCount*maxRequestSize + elementCost*maxElementCount + maxReadSetCost},
	}
	memoryLimits := []int64{256<<20 + 1, 1_000_000_007, 64 << 30}
	for memoryLimit := int64(256 << 20); memoryLimit <= maxRequestMemoryBase; memoryLimit += 32 << 20 {
		memoryLimits = append(memoryLimits, memoryLimit)
	}
	for _, memoryLimit := range memoryLimits {
		var refusals []string
		for blockedName, blockedSize := range sizes {
			b := newBudgets(memoryLimit)
			for permit := (&gatePermit{gate: newCallGate(b)}); permit.tryGrow(blockedSize.workSize, blockedSize.workSize); {
				_, isReserved := tryReserveCall(b, blockedSize)
				require.True(t, isReserved, "an unchecked %s at a limit of %d bytes", blockedName, memoryLimit)
			}
			for name, size := range sizes {
				a, isReserved := tryReserveCall(b, size)
				if a.release(); !isReserved {
					refusals = append(refusals, fmt.Sprintf("%q beside %q", name, blockedName))
				}
			}
		}
		if len(refusals) > 0 {
			t.Errorf("at a limit of %d MiB, %d reservations wait for blocked calls, such as %s", memoryLimit>>20, len(refusals), refusals[0])
		}
		assert.LessOrEqual(t, int64(waitOverhead+watchOverhead*placement.MaxShardCount), newBudgets(memoryLimit).waitsSize/4, "a Wait for all keys on the most shards")
	}
}

func TestFinishedReadKeepsOnlyTheMemoryOfItsResult(t *testing.T) {
	const resultSize = 1 << 20
	b := newBudgets(256 << 20)
	other, _ := tryReserveCall(b, callSize{workSize: b.workSize})
	a := &admission{budgets: b, call: b.calls.NewReservation(nil)}
	permit := newCallGate(b).newPermit(new(unlockedCluster), 1, func(*callNeeds) {})
	require.NoError(t, a.runRead(t.Context(), permit, resultLimit{size: maxScanResultSize}, func(_ context.Context, memory coordinator.ReadMemory) error {
		defer other.release() // Only the first attempt finds no free memory.
		return memory.Reserve(resultSize)
	}))
	_, isReserved := tryReserveCall(b, callSize{workSize: resultCopyCount * maxScanResultSize})
	require.True(t, isReserved, "a Scan waits until the caller of another has received its page")
}

// Each shard's first key exceeds its part of coordinator.ScanBufferSize, so its page has that key twice and no entry.
func TestScanOfTheMostShardsReservesTheKeysOfAllPages(t *testing.T) {
	key, b := make([]byte, keyspace.MaxKeySize), newBudgets(maxRequestMemoryBase)
	pageSize := (&wire.ScanResponse{NextKey: key, Remainder: &wire.KeyRange{Start: key, End: key}}).SizeVT()
	a := &admission{budgets: b, call: b.calls.NewReservation(nil)}
	permit := newCallGate(b).newPermit(new(unlockedCluster), 1, func(*callNeeds) {})
	limit := getScanResultLimit(coordinator.KeyRange{End: key}, placement.MaxShardCount)
	require.NoError(t, a.runRead(t.Context(), permit, limit, func(_ context.Context, memory coordinator.ReadMemory) error {
		for range placement.MaxShardCount {
			if err := memory.Reserve(pageSize); err != nil {
				return err
			}
		}
		require.GreaterOrEqual(t, resultCopyCount*memory.(*readMemory).reservedSize, int64(pageSize*placement.MaxShardCount))
		return nil
	}))
}

package gateway

import (
	"golang.org/x/sync/semaphore"

	"github.com/primakv/primakv/internal/bufferbudget"
)

const (
	// maxRequestMemoryBase is the memory limit above which only the budget of Wait grows.
	maxRequestMemoryBase = 2 << 30
	// maxSmallSize is the largest reservation in the small tier of a tieredBudget.
	maxSmallSize = 256 << 10
	// callOverhead is the memory of any call. It includes up to inlineSize bytes of each further reservation.
	callOverhead = 16 << 10
	inlineSize   = 4 << 10
)

// budgets divides a gateway's share of the memory limit. A call reserves from calls, bodies and work, in that
// order, and waits for a budget only while it holds nothing of it, so the waits cannot form a cycle.
type budgets struct {
	calls  *bufferbudget.Budget // callOverhead for each call.
	bodies tieredBudget         // The encoded requests.
	work   tieredBudget         // The decoded requests, their transactions and their responses.
	// unread holds streamWindowSize for each HTTP/2 call that waits before it has read its body.
	unread *semaphore.Weighted
	waits  *bufferbudget.Budget // The calls of Wait, which hold nothing of the other budgets.

	callsSize, workSize, waitsSize int64
}

func newBudgets(memoryLimit int64) *budgets {
	base := min(memoryLimit, maxRequestMemoryBase)
	b := &budgets{bodies: newTieredBudget(base / 16), callsSize: base / 16, workSize: base / 8, waitsSize: memoryLimit / 8}
	b.work = newTieredBudget(b.workSize)
	b.calls, b.unread, b.waits = bufferbudget.NewOrdered(b.callsSize), semaphore.NewWeighted(base/32), bufferbudget.NewScaled(b.waitsSize)
	return b
}

// countMaxCalls returns the number of calls that can be admitted at once.
func (b *budgets) countMaxCalls() int {
	return int(b.callsSize/callOverhead + b.waitsSize/waitOverhead)
}

// tieredBudget keeps small reservations from queueing behind large ones.
type tieredBudget struct{ small, large *bufferbudget.Budget }

// newTieredBudget returns a budget whose reservations do not wait for the calls that callGate leaves unchecked. These hold
// at most 1/uncheckedDivisor of each tier of budgets.work. Their bodies, which that counts requestCopyCount times, hold
// at most that part of the large tier of budgets.bodies, and half of its small one.
func newTieredBudget(size int64) tieredBudget {
	smallSize, largeSize := divideIntoTiers(size)
	_, blockedSize := divideIntoTiers(size / uncheckedDivisor)
	return tieredBudget{small: bufferbudget.NewOrdered(smallSize), large: bufferbudget.NewScaledWithBlockedPart(largeSize, blockedSize)}
}

func divideIntoTiers(size int64) (smallSize, largeSize int64) { return size / 4, size - size/4 }

func (b tieredBudget) selectTier(size int64) *bufferbudget.Budget {
	if size <= maxSmallSize {
		return b.small
	}
	return b.large
}

package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/primakv/primakv/internal/coordinator"
)

// resultCopyCount covers a value in the coordinator, in its result, in the response and in the encoder's buffer.
const resultCopyCount = 4

var errNeedsMemory = errors.New("the result exceeds its reservation")

// resultLimit describes the largest result of a Read or Scan.
type resultLimit struct {
	size int64
	// isEnforced refuses a larger result. Otherwise the call itself keeps its result to about size.
	isEnforced bool
}

// readMemory implements coordinator.ReadMemory for one attempt of a Read or Scan.
type readMemory struct {
	limit     resultLimit
	isChecked bool // Of permit, which then does not bound the memory of the attempt.

	mutex                  sync.Mutex
	admission              *admission // Nil once the attempt has ended.
	permit                 *gatePermit
	usedSize, reservedSize int64 // In bytes of the result.
	lacksBudget            bool  // budgets.work, and not only the permit, has refused a response.
}

// Reserve implements coordinator.ReadMemory.
func (m *readMemory) Reserve(size int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.admission == nil {
		return errNeedsMemory
	}
	m.usedSize += int64(size)
	if m.limit.isEnforced && m.usedSize > m.limit.size {
		return fmt.Errorf("read is %w: its values exceed %d bytes; request fewer keys", coordinator.ErrTooLarge, m.limit.size)
	}
	neededSize := min(m.usedSize, m.limit.size)
	if neededSize <= m.reservedSize {
		return nil
	}
	growth, totalSize := resultCopyCount*(neededSize-m.reservedSize), resultCopyCount*neededSize
	reservation := m.admission.addWorkReservation(totalSize)
	if !reservation.TryGrow(growth) {
		m.lacksBudget = true
		return errNeedsMemory
	}
	if !m.permit.tryGrow(growth, totalSize) {
		reservation.Release()
		return errNeedsMemory
	}
	m.reservedSize = neededSize
	return nil
}

// MayWaitForLock implements coordinator.ReadMemory.
func (m *readMemory) MayWaitForLock() bool { return !m.isChecked }

// close refuses the responses that arrive after the attempt. The fields of m are then constant.
func (m *readMemory) close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.admission = nil
}

// runRead repeats attempt until its result has memory, which permit covers. The size of a result is unknown in advance, so
// the first attempt takes only free memory. A later one starts with a reservation, for which it waits without a result.
func (a *admission) runRead(ctx context.Context, permit *gatePermit, limit resultLimit, attempt func(context.Context, coordinator.ReadMemory) error) error {
	if err := permit.admitRequest(ctx, a.requestCost); err != nil {
		return err
	}
	for reservedSize, isRepeated := int64(inlineSize/resultCopyCount), false; ; isRepeated = true {
		memory := &readMemory{limit: limit, isChecked: permit.isChecked, admission: a, permit: permit, reservedSize: reservedSize}
		err := permit.runReadAttempt(ctx, func(ctx context.Context) error {
			defer memory.close()
			if isRepeated {
				if err := a.reserveWork(ctx, resultCopyCount*reservedSize); err != nil {
					return err
				}
			}
			return attempt(ctx, memory)
		})
		// A slow caller must not keep the unused part while it receives the response.
		if unusedSize := resultCopyCount * (reservedSize - memory.usedSize); err == nil && unusedSize > inlineSize {
			a.work[0].Shrink(unusedSize)
		}
		var blocked *coordinator.ScanBlockedError
		if errors.As(err, &blocked) {
			permit.getNeeds().setSnapshotKeys(blocked.Key)
		} else if !errors.Is(err, errNeedsMemory) && !errors.Is(err, errShardCheckFailed) {
			return err
		}
		a.releaseWork()
		if err := permit.waitForAdmission(ctx, a.requestCost); err != nil {
			return err
		}
		// A call that lacked only its check takes free memory again, which is usually much less than limit.size.
		if memory.lacksBudget {
			if reservedSize = 2 * memory.usedSize; resultCopyCount*reservedSize > maxSmallSize {
				reservedSize = limit.size
			}
		}
	}
}

// runReadAttempt runs attempt. If a check covers its memory, and that check fails later, attempt is canceled and the
// result matches errShardCheckFailed: the answer to the first check may have preceded an outage.
func (p *gatePermit) runReadAttempt(ctx context.Context, attempt func(context.Context) error) error {
	if !p.isChecked {
		return attempt(ctx)
	}
	ctx, stop := p.startShardChecks(ctx)
	defer stop()
	err := attempt(ctx)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, errShardCheckFailed) {
		return cause
	}
	return err
}

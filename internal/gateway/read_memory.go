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
	limit resultLimit

	mutex                  sync.Mutex
	admission              *admission // Nil once the attempt has ended.
	usedSize, reservedSize int64      // In bytes of the result.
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
	if !m.admission.addWorkReservation(resultCopyCount * neededSize).TryGrow(resultCopyCount * (neededSize - m.reservedSize)) {
		return errNeedsMemory
	}
	m.reservedSize = neededSize
	return nil
}

// close refuses the responses that arrive after the attempt, and returns the size of those before.
func (m *readMemory) close() (usedSize int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.admission = nil
	return m.usedSize
}

// runRead repeats attempt until its result has memory. The size of a result is unknown in advance, so
// the first attempt takes only free memory. A later one starts with a reservation, for which it waits without a result.
func (a *admission) runRead(ctx context.Context, limit resultLimit, attempt func(coordinator.ReadMemory) error) error {
	for reservedSize := int64(inlineSize / resultCopyCount); ; {
		memory := &readMemory{limit: limit, admission: a, reservedSize: reservedSize}
		err := attempt(memory)
		usedSize := memory.close()
		if !errors.Is(err, errNeedsMemory) {
			return err
		}
		if reservedSize = 2 * usedSize; resultCopyCount*reservedSize > maxSmallSize {
			reservedSize = limit.size
		}
		if err := a.reserveWork(ctx, resultCopyCount*reservedSize); err != nil {
			return err
		}
	}
}

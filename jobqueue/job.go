package jobqueue

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"sync/atomic"
	"time"
)

// ID identifies a job. Any value but zero is valid. The last 4 bytes select the partitions of the job.
type ID [16]byte

// NewID returns a random ID.
func NewID() (id ID) {
	_, _ = rand.Read(id[:]) // Documented never to fail.
	return id
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

func (id ID) selectPartition(partitionCount int) int {
	return int(binary.BigEndian.Uint32(id[12:]) % uint32(partitionCount))
}

// State is the stage of a job's life cycle.
type State uint8

// The states of a job.
const (
	Ready State = iota + 1
	Running
	Finished
	Dead
)

func (s State) String() string {
	if s < Ready || s > Dead {
		return fmt.Sprintf("State(%d)", uint8(s))
	}
	return [...]string{Ready: "ready", Running: "running", Finished: "finished", Dead: "dead"}[s]
}

// Job is the record of one job. A non-zero time is stored as the nearest one between 1970 and April 2262.
type Job struct {
	ID          ID
	Tenant      string // Not empty, without braces, and short enough for its keys to fit primakv.MaxKeySize.
	Payload     []byte
	ReadyAt     time.Time // The earliest time of the next claim. Enqueue replaces zero with the current time.
	Deadline    time.Time // The latest time of a claim, or zero for no limit.
	MaxAttempts uint32    // The most claims, or 0 for no limit.

	// The queue sets the remaining fields.
	State   State
	Attempt uint32    // The number of claims so far.
	EndedAt time.Time // Set if State is Finished or Dead.
}

// Lease is a worker's right to end one attempt of a job. It stays valid after Expiry until
// RequeueStalled revokes it.
type Lease struct {
	JobID   ID
	Tenant  string
	Attempt uint32 // The fencing token: no two leases of a job have the same.
	Expiry  time.Time
	// Token is random, and distinguishes the lease from those of a deleted job with the same ID. A
	// Token of 0 is not compared.
	Token uint64
}

// Entry is a job's position in the index of its state. Invariant: each job has exactly one.
type Entry struct {
	State  State
	Time   time.Time // Job.ReadyAt if Ready, Lease.Expiry if Running, otherwise Job.EndedAt.
	JobID  ID
	Tenant string
}

// Entry returns the index entry of a job that is not Running. See [Lease.Entry] for one that is.
func (j Job) Entry() Entry {
	if j.State == Ready {
		return Entry{Ready, j.ReadyAt, j.ID, j.Tenant}
	}
	return Entry{j.State, j.EndedAt, j.ID, j.Tenant}
}

// Entry returns the entry of the leased job in the lease-expiry index.
func (l Lease) Entry() Entry { return Entry{Running, l.Expiry, l.JobID, l.Tenant} }

func (l Lease) isSameAttempt(stored Lease) bool {
	return l.Attempt == stored.Attempt && (l.Token == 0 || l.Token == stored.Token)
}

// latestClockReading is the latest result of readIncreasingClock, in Unix nanoseconds.
var latestClockReading atomic.Int64

// readIncreasingClock returns the current time, raised above every earlier result in this process,
// so that jobs with equal ReadyAt keep their order. After the clock is set back, it is ahead of the clock.
func readIncreasingClock() time.Time {
	for {
		previous := latestClockReading.Load()
		if next := max(previous+1, time.Now().UnixNano()); latestClockReading.CompareAndSwap(previous, next) {
			return time.Unix(0, next)
		}
	}
}

// canRunAt reports whether a claim at claimTime is within the deadline and the attempt limit.
func (j Job) canRunAt(claimTime time.Time) bool {
	return !j.isOverdueAt(claimTime) && (j.MaxAttempts == 0 || j.Attempt < j.MaxAttempts)
}

func (j Job) isOverdueAt(now time.Time) bool { return !j.Deadline.IsZero() && now.After(j.Deadline) }

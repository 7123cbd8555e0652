package wholejob

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const payloadSize = 250

// Ledger holds each job from before its enqueue until its completion. It is safe for concurrent use.
type Ledger struct {
	backlog *semaphore.Weighted // Holds one unit for each job that has not started.

	mutex          sync.Mutex
	jobs           map[string]*job // By payload.
	completedCount int
	latencies      []time.Duration
}

type job struct {
	queueIndex  int
	submittedAt time.Time // Zero if the latency is not measured.
	isStarted   bool
}

func newLedger(backlogLimit int64) *Ledger {
	return &Ledger{backlog: semaphore.NewWeighted(backlogLimit), jobs: map[string]*job{}}
}

// generatePayload returns random base64 text, which is unique and needs no escaping in JSON.
func generatePayload() []byte {
	random := make([]byte, 0, payloadSize)
	for base64.RawStdEncoding.EncodedLen(len(random)) < payloadSize {
		random = binary.LittleEndian.AppendUint64(random, rand.Uint64())
	}
	return base64.RawStdEncoding.AppendEncode(nil, random)[:payloadSize]
}

// addJobs returns the payloads of jobCount new jobs, for which the caller has acquired the backlog.
func (l *Ledger) addJobs(queueIndex, jobCount int, submittedAt time.Time) [][]byte {
	payloads := make([][]byte, jobCount)
	for index := range payloads {
		payloads[index] = generatePayload()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, payload := range payloads {
		l.jobs[string(payload)] = &job{queueIndex: queueIndex, submittedAt: submittedAt}
	}
	return payloads
}

// RecordStart fails unless this is the first delivery of payload, and it was enqueued in queueIndex.
func (l *Ledger) RecordStart(queueIndex int, payload []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	job := l.jobs[string(payload)]
	switch {
	case job == nil:
		return fmt.Errorf("queue %d delivered payload %q, which is completed or was never enqueued", queueIndex, payload)
	case job.isStarted:
		return fmt.Errorf("queue %d delivered payload %q twice", queueIndex, payload)
	case job.queueIndex != queueIndex:
		return fmt.Errorf("queue %d delivered a job of queue %d", queueIndex, job.queueIndex)
	}
	job.isStarted = true
	if !job.submittedAt.IsZero() {
		l.latencies = append(l.latencies, time.Since(job.submittedAt))
	}
	l.backlog.Release(1)
	return nil
}

// RecordCompletion fails unless the job with payload is started and not yet completed.
func (l *Ledger) RecordCompletion(payload []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if job := l.jobs[string(payload)]; job == nil || !job.isStarted {
		return fmt.Errorf("completed payload %q belongs to no running job", payload)
	}
	delete(l.jobs, string(payload))
	l.completedCount++
	return nil
}

func (l *Ledger) getCounts() (unfinishedCount, completedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.jobs), l.completedCount
}

func (l *Ledger) countUnfinished(context.Context) (int, error) {
	unfinishedCount, _ := l.getCounts()
	return unfinishedCount, nil
}

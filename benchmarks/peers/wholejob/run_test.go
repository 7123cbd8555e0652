package wholejob

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	deliveryDelay  = 3 * time.Millisecond
	faultyJobIndex = 700
)

type delivery struct {
	queueIndex int
	payload    []byte
}

// fakeSystem delivers each job after deliveryDelay. injectFault replaces the delivery of one job.
type fakeSystem struct {
	injectFault     func(delivery) []delivery
	unfinishedCount int
	deliveries      chan delivery
	enqueuedCount   atomic.Int64
}

func (s *fakeSystem) Enqueue(_ context.Context, queueIndex int, payloads [][]byte) error {
	time.Sleep(deliveryDelay)
	for _, payload := range payloads {
		deliveries := []delivery{{queueIndex, payload}}
		if s.enqueuedCount.Add(1) == faultyJobIndex && s.injectFault != nil {
			deliveries = s.injectFault(deliveries[0])
		}
		for _, d := range deliveries {
			s.deliveries <- d
		}
	}
	return nil
}

func (s *fakeSystem) RunWorkers(ctx context.Context, ledger *Ledger) (err error) {
	for err == nil {
		select {
		case d := <-s.deliveries:
			if err = ledger.RecordStart(d.queueIndex, d.payload); err == nil {
				err = ledger.RecordCompletion(d.payload)
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (s *fakeSystem) CountUnfinished(context.Context) (int, error) { return s.unfinishedCount, nil }

func runInVirtualTime(t *testing.T, system *fakeSystem, load Load) (result Result, err error) {
	synctest.Test(t, func(t *testing.T) {
		load.BacklogLimit = 1000
		system.deliveries = make(chan delivery, 2*load.BacklogLimit)
		// The samples fall between two deliveries.
		result, err = Run(t.Context(), system, Options{Load: load, Warmup: 599500 * time.Microsecond, Duration: 1200 * time.Millisecond, DrainTimeout: 5 * time.Second})
	})
	return result, err
}

func TestRunMeasuresRateAndLatency(t *testing.T) {
	for name, test := range map[string]struct {
		load                      Load
		expectedRate, expectedP50 float64
		expectedJobCount          int
	}{
		"closed loop": {Load{BatchSize: 3, ProducerCount: 2}, 2000, 3, 3*QueueCount + 3600},
		"open loop":   {Load{BatchSize: 1, ProducerCount: 4, Rate: 500}, 500, 3, QueueCount + 900},
		// Job 600, the median of jobs 300 to 899, is scheduled at 1,200 ms and delivered at 1,803 ms.
		"open loop behind its schedule": {Load{BatchSize: 1, ProducerCount: 1, Rate: 500}, 333, 603, QueueCount + 900},
	} {
		result, err := runInVirtualTime(t, new(fakeSystem), test.load)
		if err != nil || int(result.JobsPerSecond) != int(test.expectedRate) || result.P50Milliseconds != test.expectedP50 || result.VerifiedJobCount != test.expectedJobCount {
			t.Errorf("%s: result is %+v with error %v, expected %+v", name, result, err, test)
		}
	}
}

func TestRunDetectsOneWrongJob(t *testing.T) {
	for expected, system := range map[string]*fakeSystem{
		"1 jobs are unfinished after the load": {injectFault: func(delivery) []delivery { return nil }},
		"1 jobs are unfinished on the servers": {unfinishedCount: 1},
		"which is completed":                   {injectFault: func(d delivery) []delivery { return []delivery{d, d} }},
		"delivered a job of queue":             {injectFault: func(d delivery) []delivery { return []delivery{{d.queueIndex + 1, d.payload}} }},
		"was never enqueued": {injectFault: func(d delivery) []delivery {
			d.payload[payloadSize-1] ^= 1
			return []delivery{d}
		}},
	} {
		if _, err := runInVirtualTime(t, system, Load{BatchSize: 1, ProducerCount: 4}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestLedgerRequiresOneStartBeforeCompletion(t *testing.T) {
	ledger := newLedger(1)
	ledger.backlog.TryAcquire(1)
	payload := ledger.addJobs(0, 1, time.Time{})[0]
	if ledger.RecordCompletion(payload) == nil {
		t.Error("RecordCompletion accepted a job that has not started")
	}
	if err := ledger.RecordStart(0, payload); err != nil {
		t.Fatal(err)
	}
	if ledger.RecordStart(0, payload) == nil {
		t.Error("RecordStart accepted a running job")
	}
}

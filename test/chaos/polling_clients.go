package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/primakv/primakv"
)

const (
	pollingClientCount = 5000
	pollPeriod         = time.Second
	// pollingWarmup lets the clients connect before the first restart.
	pollingWarmup = 12 * time.Second
	// fullPollFraction of the offered polls counts as the full rate.
	fullPollFraction = 0.9
)

var pollingInterferences = []interference{{name: "polled-restart", apply: restartUnderPollingClients}}

// restartUnderPollingClients restarts each node in turn while thousands of clients read once per pollPeriod.
func restartUnderPollingClients(ctx context.Context, r *run) error {
	clientCount, warmup := pollingClientCount, pollingWarmup
	if r.IsQuick {
		clientCount, warmup = 20, 0
	}
	var clients sync.WaitGroup
	polls := new(workload)
	for index := range clientCount {
		clients.Go(func() {
			time.Sleep(warmup / 2 * time.Duration(index) / time.Duration(clientCount))
			if err := r.pollUntilStopped(polls, index); err != nil {
				r.addViolation(fmt.Errorf("polling client %d: %w", index, err))
			}
		})
	}
	_ = sleep(r.ctx, warmup) // Run reports an interruption.
	polls.startedAt = readClock()
	err := errors.Join(restartNodesInTurn(ctx, r), sleep(r.ctx, warmup/2))
	polls.stopStarting()
	clients.Wait()

	var dip time.Duration
	for start := polls.startedAt; start+recoveryWindow <= polls.stoppedAt; start += recoveryWindow {
		rate := polls.samples.computeGoodput(start, start+recoveryWindow)
		r.logger.Printf("%v after the first restart: %.0f polls per second", start-polls.startedAt, rate)
		if dip += recoveryWindow; rate >= fullPollFraction*float64(clientCount)/pollPeriod.Seconds() {
			dip = 0
		}
		r.raiseFigure("poll_rate_recovery_ms", convertToMilliseconds(dip))
	}
	r.addFigure("poll_p99_ms", polls.samples.selectScheduled(polls.startedAt, polls.stoppedAt).computePercentile(99))
	r.addFigure("failed_polls", float64(polls.samples.countFailed()))
	return err
}

// pollUntilStopped reads absent keys on a new client.
func (r *run) pollUntilStopped(polls *workload, clientIndex int) error {
	client, err := openClient(r.ctx, r.Endpoints, runnerClientName)
	if err != nil {
		return err
	}
	defer client.Close()
	ticks := time.Tick(pollPeriod)
	for count := 0; !polls.isStopped.Load(); count++ {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), txnTimeout)
		start := readClock()
		err := client.View(ctx, func(txn *primakv.Txn) error {
			_, err := txn.BatchGet(ctx, [][]byte{fmt.Appendf(nil, "%spoll/%d/%d", r.keyPrefix, clientIndex, count)})
			return err
		})
		cancel()
		if err != nil && !isDocumentedFailure(err) {
			return err
		}
		polls.addSample(sample{scheduled: start, latency: readClock() - start, isFailed: err != nil})
		<-ticks
	}
	return nil
}

package main

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"

	"github.com/primakv/primakv/benchmarks/peers/wholejob"
)

const (
	// Producers and workers have one pool each, so that inserts delay no fetch.
	riverPoolParameters = "pool_max_conns=45&jit=off"
	// riverEventBufferSize is large, since River drops the events that exceed it.
	riverEventBufferSize = 1 << 20
)

var riverLogger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))

type riverArguments struct {
	Payload string `json:"payload"`
}

func (riverArguments) Kind() string { return "benchmark" }

// riverSystem has one River queue per queue. A batch is one COPY.
type riverSystem struct {
	// The least and the greatest interval between the fetches of a queue.
	fetchCooldown, pollInterval time.Duration
	workerPool                  *pgxpool.Pool
	producer                    *river.Client[pgx.Tx]
}

func startRiver(ctx context.Context, c *config, servers *serverGroup, load wholejob.Load) (wholejob.System, error) {
	s := &riverSystem{fetchCooldown: river.FetchCooldownDefault, pollInterval: river.FetchCooldownDefault}
	notificationCooldown := river.FetchCooldownDefault
	switch {
	case load.Rate > 0: // Polling, or the default fetchCooldown, would dominate the latency.
		notificationCooldown, s.fetchCooldown, s.pollInterval = river.FetchCooldownMin, river.FetchCooldownMin, river.FetchPollIntervalDefault
	case load.BatchSize == 1: // PostgreSQL serializes the commits that notify, so the workers rely on polling.
		notificationCooldown = time.Hour
	}
	producerPool, err := openPostgresPool(ctx, servers, riverPoolParameters)
	if err != nil {
		return nil, err
	}
	if s.workerPool, err = openPostgresPool(ctx, servers, riverPoolParameters); err != nil {
		return nil, err
	}
	if err := startPostgres(ctx, c, servers, producerPool); err != nil {
		return nil, err
	}
	driver := riverpgxv5.New(producerPool)
	migrator, err := rivermigrate.New(driver, &rivermigrate.Config{Logger: riverLogger})
	if err != nil {
		return nil, err
	}
	if _, err := migrator.Migrate(ctx, rivermigrate.DirectionUp, nil); err != nil {
		return nil, err
	}
	// A client notifies each queue at most once per FetchCooldown, which must not exceed FetchPollInterval.
	s.producer, err = river.NewClient(driver, &river.Config{Logger: riverLogger, FetchCooldown: notificationCooldown, FetchPollInterval: notificationCooldown})
	return s, err
}

func (s *riverSystem) Enqueue(ctx context.Context, queueIndex int, payloads [][]byte) (err error) {
	options, jobs := &river.InsertOpts{Queue: wholejob.FormatQueueName(queueIndex)}, make([]river.InsertManyParams, len(payloads))
	for index, payload := range payloads {
		jobs[index] = river.InsertManyParams{Args: riverArguments{string(payload)}, InsertOpts: options}
	}
	if len(jobs) == 1 {
		_, err = s.producer.Insert(ctx, jobs[0].Args, options)
	} else {
		_, err = s.producer.InsertManyFast(ctx, jobs)
	}
	return err
}

func (s *riverSystem) RunWorkers(ctx context.Context, ledger *wholejob.Ledger) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	queues, indexesByName := map[string]river.QueueConfig{}, map[string]int{}
	for queueIndex := range wholejob.QueueCount {
		// A queue starts at most MaxWorkers jobs per fetchCooldown, so the load's WorkerCount would cap the rate.
		name := wholejob.FormatQueueName(queueIndex)
		queues[name], indexesByName[name] = river.QueueConfig{MaxWorkers: river.QueueNumWorkersMax}, queueIndex
	}
	workers := river.NewWorkers()
	river.AddWorker(workers, river.WorkFunc(func(_ context.Context, job *river.Job[riverArguments]) error {
		err := ledger.RecordStart(indexesByName[job.Queue], []byte(job.Args.Payload))
		if err != nil {
			cancel(err)
		}
		return err
	}))
	client, err := river.NewClient(riverpgxv5.New(s.workerPool), &river.Config{Queues: queues, Workers: workers, Logger: riverLogger,
		FetchCooldown: s.fetchCooldown, FetchPollInterval: s.pollInterval})
	if err != nil {
		return err
	}
	// The client stops at the end of ctx, and then closes completions.
	completions, _ := client.SubscribeConfig(&river.SubscribeConfig{ChanSize: riverEventBufferSize, Kinds: []river.EventKind{river.EventKindJobCompleted}})
	if err := client.Start(ctx); err != nil {
		return err
	}
	for event := range completions {
		var arguments riverArguments
		if err = json.Unmarshal(event.Job.EncodedArgs, &arguments); err == nil {
			err = ledger.RecordCompletion([]byte(arguments.Payload))
		}
		if err != nil {
			cancel(err)
		}
	}
	<-client.Stopped()
	return context.Cause(ctx)
}

func (s *riverSystem) CountUnfinished(ctx context.Context) (jobCount int, err error) {
	err = s.workerPool.QueryRow(ctx, "SELECT count(*) FROM river_job WHERE state <> 'completed'").Scan(&jobCount)
	return jobCount, err
}

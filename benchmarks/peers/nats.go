package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/primakv/primakv/benchmarks/peers/wholejob"
)

// Without sync_interval, JetStream confirms a message up to 2 minutes before its fsync.
const natsSettings = `server_name: %[1]s
listen: %[2]s
jetstream { store_dir: %[1]q, sync_interval: always }
cluster { name: benchmark, listen: %[3]s, routes: [%[4]s] }
`

// natsSystem has one subject and one durable pull consumer per queue, in streamCount work-queue
// streams. Streams and consumers are used through connections to their leaders. A batch is pipelined
// publishes. Each job has its own confirmed acknowledgement, since such a stream permits no cumulative one.
type natsSystem struct {
	load            wholejob.Load
	streamCount     int
	clientsByServer map[string]jetstream.JetStream
	publishers      [wholejob.QueueCount]jetstream.JetStream
	consumers       [wholejob.QueueCount]jetstream.Consumer
}

func startNATS(ctx context.Context, _ *config, servers *serverGroup, load wholejob.Load) (wholejob.System, error) {
	var routes []string
	for index := range replicaCount {
		routes = append(routes, "nats://"+servers.getAddress(replicaCount+index))
	}
	s := &natsSystem{load: load, streamCount: wholejob.QueueCount, clientsByServer: map[string]jetstream.JetStream{}}
	if load.BatchSize == 1 { // Each stream syncs its own log, so single jobs share more syncs in fewer streams.
		s.streamCount = 16
	}
	for index := range replicaCount {
		name := formatNodeName(index)
		settings := fmt.Sprintf(natsSettings, name, servers.getAddress(index), servers.getAddress(replicaCount+index), strings.Join(routes, ", "))
		if err := servers.appendToFile(name+".conf", settings); err != nil {
			return nil, err
		}
		if err := servers.startServer(name, "nats-server", "-c", name+".conf"); err != nil {
			return nil, err
		}
		if err := servers.waitUntilReady(ctx, func(context.Context) error {
			connection, err := nats.Connect("nats://"+servers.getAddress(index), nats.NoReconnect())
			if err == nil {
				servers.addClient(connection.Close)
				s.clientsByServer[name], err = jetstream.New(connection, jetstream.WithPublishAsyncMaxPending(load.ProducerCount*load.BatchSize+1))
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(10)
	for queueIndex := range wholejob.QueueCount {
		group.Go(func() error {
			return servers.waitUntilReady(ctx, func(ctx context.Context) error { return s.createQueue(ctx, queueIndex) })
		})
	}
	return s, group.Wait()
}

func (s *natsSystem) formatStreamName(queueIndex int) string {
	return fmt.Sprint("stream", queueIndex%s.streamCount)
}

func (s *natsSystem) formatSubject(queueIndex int) string {
	return s.formatStreamName(queueIndex) + "." + wholejob.FormatQueueName(queueIndex)
}

// createQueue is idempotent.
func (s *natsSystem) createQueue(ctx context.Context, queueIndex int) error {
	streamName, name := s.formatStreamName(queueIndex), wholejob.FormatQueueName(queueIndex)
	stream, err := s.clientsByServer[formatNodeName(0)].CreateStream(ctx, jetstream.StreamConfig{Name: streamName, Subjects: []string{streamName + ".*"},
		Retention: jetstream.WorkQueuePolicy, Storage: jetstream.FileStorage, Replicas: replicaCount})
	if err != nil {
		return err
	}
	if s.publishers[queueIndex], err = s.getLeaderClient(stream.CachedInfo().Cluster); err != nil {
		return err
	}
	consumer, err := stream.CreateOrUpdateConsumer(ctx, jetstream.ConsumerConfig{Durable: name, FilterSubject: s.formatSubject(queueIndex),
		AckPolicy: jetstream.AckExplicitPolicy, AckWait: leaseDuration, MaxAckPending: -1})
	if err != nil {
		return err
	}
	client, err := s.getLeaderClient(consumer.CachedInfo().Cluster)
	if err == nil {
		s.consumers[queueIndex], err = client.Consumer(ctx, streamName, name)
	}
	return err
}

func (s *natsSystem) getLeaderClient(group *jetstream.ClusterInfo) (jetstream.JetStream, error) {
	if group == nil || group.Leader == "" || len(group.Replicas) != replicaCount-1 {
		return nil, fmt.Errorf("replica group is %+v, expected a leader and %d followers", group, replicaCount-1)
	}
	return s.clientsByServer[group.Leader], nil
}

func (s *natsSystem) Enqueue(ctx context.Context, queueIndex int, payloads [][]byte) (err error) {
	subject, futures := s.formatSubject(queueIndex), make([]jetstream.PubAckFuture, len(payloads))
	for index, payload := range payloads {
		if futures[index], err = s.publishers[queueIndex].PublishAsync(subject, payload); err != nil {
			return err
		}
	}
	for _, future := range futures {
		select {
		case <-future.Ok():
		case err := <-future.Err():
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (s *natsSystem) RunWorkers(ctx context.Context, ledger *wholejob.Ledger) error {
	group, ctx := errgroup.WithContext(ctx)
	for queueIndex := range wholejob.QueueCount {
		group.Go(func() error { return s.consumeQueue(ctx, group, queueIndex, ledger) })
	}
	return group.Wait()
}

// consumeQueue runs the acknowledgements in group.
func (s *natsSystem) consumeQueue(ctx context.Context, group *errgroup.Group, queueIndex int, ledger *wholejob.Ledger) error {
	jobLimit := s.load.CountWorkers(queueIndex) * s.load.BatchSize
	messages, err := s.consumers[queueIndex].Messages(jetstream.PullMaxMessages(jobLimit))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, messages.Stop)
	runningJobs := semaphore.NewWeighted(int64(jobLimit))
	for {
		if err := runningJobs.Acquire(ctx, 1); err != nil {
			return err
		}
		message, err := messages.Next()
		if err != nil {
			return fmt.Errorf("pull: %w", err)
		}
		if err := ledger.RecordStart(queueIndex, message.Data()); err != nil {
			return err
		}
		group.Go(func() error {
			defer runningJobs.Release(1)
			ctx, cancel := context.WithTimeout(ctx, leaseDuration) // Without a deadline, DoubleAck times out after 5 s.
			defer cancel()
			if err := message.DoubleAck(ctx); err != nil {
				return fmt.Errorf("acknowledge: %w", err)
			}
			return ledger.RecordCompletion(message.Data())
		})
	}
}

func (s *natsSystem) CountUnfinished(ctx context.Context) (jobCount int, err error) {
	for _, consumer := range s.consumers {
		info, err := consumer.Info(ctx)
		if err != nil {
			return 0, err
		}
		jobCount += int(info.NumPending) + info.NumAckPending
	}
	return jobCount, nil
}

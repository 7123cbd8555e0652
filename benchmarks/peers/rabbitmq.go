package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv/benchmarks/peers/wholejob"
)

const (
	// The AMQP and distribution ports of the nodes precede epmdPortIndex. The ports after it are for
	// the temporary Erlang nodes that RabbitMQ starts.
	epmdPortIndex = 2 * replicaCount
	// maxRabbitMQPrefetch is what a quorum queue allows a consumer that sets no limit.
	maxRabbitMQPrefetch = 2000

	rabbitMQSettings = `listeners.tcp.1 = %s
distribution.listener.interface = 127.0.0.1
cluster_formation.peer_discovery_backend = classic_config
cluster_formation.classic_config.nodes.1 = node0@localhost
cluster_formation.classic_config.nodes.2 = node1@localhost
cluster_formation.classic_config.nodes.3 = node2@localhost
`
)

// rabbitMQSystem has one quorum queue per queue, with publisher confirms and manual acknowledgements.
// Publishers and consumers have separate connections, to the node of the queue's leader. A batch is
// pipelined publishes and one cumulative acknowledgement.
type rabbitMQSystem struct {
	load                wholejob.Load
	consumerConnections [replicaCount]*amqp.Connection
	idlePublishers      [replicaCount]chan *amqp.Channel
}

func startRabbitMQ(ctx context.Context, _ *config, servers *serverGroup, load wholejob.Load) (wholejob.System, error) {
	if err := startRabbitMQNodes(ctx, servers); err != nil {
		return nil, err
	}
	s := &rabbitMQSystem{load: load}
	for nodeIndex := range replicaCount {
		if err := s.connectToNode(servers, nodeIndex); err != nil {
			return nil, fmt.Errorf("connect to node %d: %w", nodeIndex, err)
		}
	}
	for queueIndex := range wholejob.QueueCount {
		if _, err := s.declareQueue(queueIndex); err != nil {
			return nil, fmt.Errorf("declare queue %d: %w", queueIndex, err)
		}
	}
	return s, nil
}

func startRabbitMQNodes(ctx context.Context, servers *serverGroup) error {
	if err := os.WriteFile(servers.getPath(".erlang.cookie"), []byte(rand.Text()), 0o600); err != nil {
		return err
	}
	epmdPort, lastPort := servers.basePort+epmdPortIndex, servers.basePort+portCount-1
	addEnvironment := func(arguments ...string) []string {
		return slices.Concat([]string{"env", "-i", "PATH=" + os.Getenv("PATH"), "HOME=" + servers.directory, "LANG=C.UTF-8",
			"ERL_EPMD_ADDRESS=127.0.0.1", fmt.Sprint("ERL_EPMD_PORT=", epmdPort), "RABBITMQ_CONF_ENV_FILE=" + servers.getPath("env.conf"),
			fmt.Sprint("RABBITMQ_CTL_DIST_PORT_MIN=", epmdPort+1), fmt.Sprint("RABBITMQ_CTL_DIST_PORT_MAX=", lastPort),
			fmt.Sprintf("ERL_AFLAGS=-start_epmd false -kernel inet_dist_use_interface {127,0,0,1} inet_dist_listen_min %d inet_dist_listen_max %d", epmdPort+1, lastPort),
		}, arguments)
	}
	if err := servers.startServer("epmd", addEnvironment("epmd")...); err != nil {
		return err
	}
	if err := servers.waitUntilReady(ctx, func(context.Context) error {
		connection, err := net.Dial("tcp", servers.getAddress(epmdPortIndex))
		if err != nil {
			return err
		}
		return connection.Close()
	}); err != nil {
		return err
	}
	for index := range replicaCount {
		name := formatNodeName(index)
		if err := servers.appendToFile(name+".conf", fmt.Sprintf(rabbitMQSettings, servers.getAddress(index))); err != nil {
			return err
		}
		if err := servers.startServer(name, addEnvironment(
			"RABBITMQ_NODENAME="+name+"@localhost", fmt.Sprint("RABBITMQ_DIST_PORT=", servers.basePort+replicaCount+index),
			"RABBITMQ_CONFIG_FILE="+servers.getPath(name+".conf"), "RABBITMQ_ADVANCED_CONFIG_FILE="+servers.getPath("advanced.config"),
			"RABBITMQ_ENABLED_PLUGINS_FILE="+servers.getPath("plugins"), "RABBITMQ_MNESIA_BASE="+servers.getPath(name),
			"RABBITMQ_LOG_BASE="+servers.directory, "RABBITMQ_LOGS=-",
			"RABBITMQ_SCHEDULER_BIND_TYPE=u", // The nodes share their CPUs, so their schedulers are unbound.
			// With these two, the script replaces itself with the Erlang VM, and SIGINT ends that.
			"RUNNING_UNDER_SYSTEMD=true", "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=+Bd",
			"rabbitmq-server")...); err != nil {
			return err
		}
	}
	for index := range replicaCount {
		if err := servers.waitForLog(ctx, formatNodeName(index), "Server startup complete"); err != nil {
			return err
		}
	}
	// A queue that is declared before a node has joined gets no replica on it.
	return servers.runCommand(ctx, addEnvironment("rabbitmqctl", "-n", "node0@localhost", "await_online_nodes", fmt.Sprint(replicaCount))...)
}

func (s *rabbitMQSystem) connectToNode(servers *serverGroup, nodeIndex int) (err error) {
	openConnection := func() (*amqp.Connection, error) {
		connection, err := amqp.Dial("amqp://guest:guest@" + servers.getAddress(nodeIndex))
		if err == nil {
			servers.addClient(func() { _ = connection.CloseDeadline(time.Now().Add(time.Second)) })
		}
		return connection, err
	}
	if s.consumerConnections[nodeIndex], err = openConnection(); err != nil {
		return err
	}
	connection, err := openConnection()
	if err != nil {
		return err
	}
	// No node leads queues with more than half of the traffic.
	s.idlePublishers[nodeIndex] = make(chan *amqp.Channel, (s.load.ProducerCount+1)/2)
	for range cap(s.idlePublishers[nodeIndex]) {
		channel, err := connection.Channel()
		if err != nil {
			return err
		}
		if err := channel.Confirm(false); err != nil {
			return err
		}
		s.idlePublishers[nodeIndex] <- channel
	}
	return nil
}

// declareQueue creates the queue unless it exists, and returns its counts.
func (s *rabbitMQSystem) declareQueue(queueIndex int) (amqp.Queue, error) {
	channel, err := s.consumerConnections[queueIndex%replicaCount].Channel()
	if err != nil {
		return amqp.Queue{}, err
	}
	defer channel.Close()
	return channel.QueueDeclare(wholejob.FormatQueueName(queueIndex), true, false, false, false,
		amqp.Table{"x-queue-type": "quorum", "x-quorum-initial-group-size": replicaCount, "x-queue-leader-locator": "client-local"})
}

func (s *rabbitMQSystem) Enqueue(ctx context.Context, queueIndex int, payloads [][]byte) (err error) {
	queueName, publishers := wholejob.FormatQueueName(queueIndex), s.idlePublishers[queueIndex%replicaCount]
	channel := <-publishers
	defer func() { publishers <- channel }()
	confirmations := make([]*amqp.DeferredConfirmation, len(payloads))
	for index, payload := range payloads {
		message := amqp.Publishing{DeliveryMode: amqp.Persistent, Body: payload}
		if confirmations[index], err = channel.PublishWithDeferredConfirm("", queueName, false, false, message); err != nil {
			return err
		}
	}
	for _, confirmation := range confirmations {
		if isConfirmed, err := confirmation.WaitContext(ctx); !isConfirmed {
			return errors.Join(fmt.Errorf("delivery tag %d is not confirmed", confirmation.DeliveryTag), err)
		}
	}
	return nil
}

func (s *rabbitMQSystem) RunWorkers(ctx context.Context, ledger *wholejob.Ledger) error {
	group, ctx := errgroup.WithContext(ctx)
	for queueIndex := range wholejob.QueueCount {
		group.Go(func() error { return s.consumeQueue(ctx, queueIndex, ledger) })
	}
	return group.Wait()
}

func (s *rabbitMQSystem) consumeQueue(ctx context.Context, queueIndex int, ledger *wholejob.Ledger) error {
	channel, err := s.consumerConnections[queueIndex%replicaCount].Channel()
	if err != nil {
		return err
	}
	defer channel.Close()
	if err := channel.Qos(min(s.load.CountWorkers(queueIndex)*s.load.BatchSize, maxRabbitMQPrefetch), 0, false); err != nil {
		return err
	}
	deliveries, err := channel.ConsumeWithContext(ctx, wholejob.FormatQueueName(queueIndex), "", false, false, false, false, nil)
	if err != nil {
		return err
	}
	var batch [][]byte // It always fills, since a queue receives a multiple of BatchSize jobs.
	for delivery := range deliveries {
		if err := ledger.RecordStart(queueIndex, delivery.Body); err != nil {
			return err
		}
		if batch = append(batch, delivery.Body); len(batch) < s.load.BatchSize {
			continue
		}
		if err := delivery.Ack(len(batch) > 1); err != nil {
			return err
		}
		for _, payload := range batch {
			if err := ledger.RecordCompletion(payload); err != nil {
				return err
			}
		}
		batch = batch[:0]
	}
	return fmt.Errorf("the consumer of queue %d is closed", queueIndex)
}

// CountUnfinished counts ready messages. Closing the consumers' channels has requeued the unacknowledged ones.
func (s *rabbitMQSystem) CountUnfinished(context.Context) (jobCount int, err error) {
	for queueIndex := range wholejob.QueueCount {
		queue, err := s.declareQueue(queueIndex)
		if err != nil {
			return 0, err
		}
		jobCount += queue.Messages
	}
	return jobCount, nil
}

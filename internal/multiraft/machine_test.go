package multiraft

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// listMachine is a replicated list of numbers. A Commit request appends its StartTs, padded to
// CommitTs bytes, and any other request reads the length after confirming the leadership.
type listMachine struct {
	cluster *testCluster
	group   keyspace.GroupID
	replica Replica

	values          []uint64
	checkpointCount int // The length of values in the last checkpoint.
	reportedCount   int // The length of values at the last TakeChanges.
	backgroundCount int // The values from ApplyInBackground.
	lastProposal    []byte

	queued, proposed                     []rpc.Call
	isLeading, isCheckpointing, isClosed bool
	isBlocked                            bool // Makes the machine full.
	maySkip, hasSkipped                  bool
}

func openListMachine(cluster *testCluster, group keyspace.GroupID, space engine.Space, replica Replica) *listMachine {
	m := &listMachine{cluster: cluster, group: group, replica: replica}
	iterator := space.NewIterator([]byte{1}, nil)
	defer iterator.Close()
	if cluster.readsOnlyLastValue && iterator.Last() {
		m.values = slices.Clone(cluster.histories[group][:binary.BigEndian.Uint64(iterator.Key()[1:])+1])
	} else {
		for ok := iterator.First(); ok; ok = iterator.Next() {
			m.appendValue(binary.BigEndian.Uint64(iterator.Value()))
		}
	}
	m.checkpointCount, m.reportedCount = len(m.values), len(m.values)
	return m
}

// appendValue checks that all replicas of the group apply the same sequence.
func (m *listMachine) appendValue(value uint64) {
	m.readForEntry()
	history := &m.cluster.histories[m.group]
	if index := len(m.values); index == len(*history) {
		*history = append(*history, value)
	} else if expected := (*history)[index]; expected != value {
		m.cluster.t.Fatalf("group %d has value %d at index %d, expected %d", m.group, value, index, expected)
	}
	m.values = append(m.values, value)
}

// requireExclusiveUse fails if another goroutine may be using the machine.
func (m *listMachine) requireExclusiveUse() {
	if m.replica.(*replica).background.isRunning {
		m.cluster.t.Fatalf("the loop called the machine of group %d during a background apply", m.group)
	}
}

func (m *listMachine) ApplyInBackground(data []byte, _ time.Duration) bool {
	require.False(m.cluster.t, m.isLeading || m.isClosed)
	if m.countUnsaved() >= m.cluster.memoryLimit {
		return false
	}
	m.appendValue(binary.BigEndian.Uint64(data))
	m.backgroundCount++
	return true
}

func (m *listMachine) Apply(data []byte, isLocal bool) {
	require.False(m.cluster.t, m.IsFull())
	value := binary.BigEndian.Uint64(data)
	m.appendValue(value)
	if isLocal {
		call := m.proposed[0]
		m.proposed = m.proposed[1:]
		require.Equal(m.cluster.t, call.Request.GetCommit().StartTs, value)
		m.replyWithLength(call)
	}
}

func (m *listMachine) replyWithLength(call rpc.Call) {
	call.Reply(&wire.Response{Body: &wire.Response_Timestamps{Timestamps: &wire.GetTimestampsResponse{First: uint64(len(m.values))}}})
}

func (m *listMachine) StartLeading() {
	m.requireExclusiveUse()
	require.False(m.cluster.t, m.isLeading)
	m.isLeading = true
}

func (m *listMachine) StopLeading() {
	require.True(m.cluster.t, m.isLeading)
	m.isLeading, m.queued, m.proposed = false, nil, nil
}

func (m *listMachine) Prefetch([]*wire.Request) {}

func (m *listMachine) HandleCall(call rpc.Call) {
	require.True(m.cluster.t, m.isLeading)
	if call.Request.GetCommit() != nil {
		m.queued = append(m.queued, call)
		m.replica.RequestProposal()
		return
	}
	m.replica.ConfirmLeadership(func() {
		require.True(m.cluster.t, m.isLeading)
		m.replyWithLength(call)
	})
}

func (m *listMachine) TakeProposal() []byte {
	require.True(m.cluster.t, m.isLeading)
	if len(m.queued) == 0 {
		return nil
	}
	call := m.queued[0]
	m.queued, m.proposed = m.queued[1:], append(m.proposed, call)
	clear(m.lastProposal) // A shard reuses its buffer, which Raft must have copied.
	m.lastProposal = make([]byte, max(8, call.Request.GetCommit().CommitTs))
	binary.BigEndian.PutUint64(m.lastProposal, call.Request.GetCommit().StartTs)
	return m.lastProposal
}

func (m *listMachine) countUnsaved() int { return len(m.values) - m.checkpointCount }

func (m *listMachine) NeedsCheckpoint() bool {
	m.requireExclusiveUse()
	return m.countUnsaved() >= m.cluster.memoryLimit/2
}

func (m *listMachine) CanServe(request *wire.Request) bool {
	return !m.cluster.declinesReads || request.GetRead() == nil
}

func (m *listMachine) IsFull() bool {
	m.requireExclusiveUse()
	return m.isBlocked || m.countUnsaved() >= m.cluster.memoryLimit
}

func (m *listMachine) BeginCheckpoint() (write func(engine.Batch), end func()) {
	require.False(m.cluster.t, m.isCheckpointing)
	m.requireExclusiveUse()
	m.isCheckpointing = true
	values, start := m.values, m.checkpointCount
	write = func(batch engine.Batch) {
		for index := start; index < len(values); index++ {
			batch.Set(binary.BigEndian.AppendUint64([]byte{1}, uint64(index)), binary.BigEndian.AppendUint64(nil, values[index]))
		}
	}
	return write, func() {
		m.requireExclusiveUse()
		m.checkpointCount, m.isCheckpointing = len(values), false
	}
}

func (m *listMachine) Close() {
	m.requireExclusiveUse()
	require.False(m.cluster.t, m.isLeading)
	m.isClosed = true
}

package transport

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// Raft limits the appends in flight only for each group, and a commit does not wait for the slowest follower. The large
// appends for a slow peer are therefore bounded here, and their frames share the data with the entry and with each other.

// raftEntriesField is the number of wire.RaftMessage.entries.
const raftEntriesField protowire.Number = 8

// newLargeFrame encodes body, which has size bytes and exceeds targetFrameSize, as the only field of a frame.
func newLargeFrame(field protowire.Number, body message, size int) *frameBuffer {
	raft, isRaft := body.(*wire.RaftMessage)
	isAppend := isRaft && raft.Type == wire.RaftMessageType_RAFT_APPEND
	if !isAppend || len(raft.Entries) != 1 || len(raft.Entries[0].Data) <= maxFragmentSize {
		capacity := frameHeaderSize + protowire.SizeTag(field) + protowire.SizeBytes(size)
		return &frameBuffer{bytes: appendMessage(make([]byte, frameHeaderSize, capacity), field, body, size), isLargeAppend: isAppend}
	}
	entries := raft.Entries
	raft.Entries = nil
	fields := appendBody(nil, raft, raft.SizeVT())
	raft.Entries = entries
	fields, data := rpc.AppendEntryHeader(fields, raftEntriesField, entries[0]), entries[0].Data
	start := protowire.AppendVarint(protowire.AppendTag(make([]byte, frameHeaderSize), field, protowire.BytesType), uint64(len(fields)+len(data)))
	return &frameBuffer{bytes: append(start, fields...), sharedEnd: data, isLargeAppend: true}
}

// admitsAppend reports whether message, an append, should be queued. While the large appends in the backlog exceed limit
// bytes, it refuses a further one, which Raft takes for a loss in the network. It then also refuses the small appends of that
// group, because the follower would reject them, and the leader would read the entries again.
func (q *sendQueue) admitsAppend(message *wire.RaftMessage, limit int64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if int64(q.backlog.largeAppendSize) <= limit {
		q.pausedGroups = nil
	} else if message.SizeVT() > targetFrameSize {
		if q.pausedGroups == nil {
			q.pausedGroups = map[uint32]bool{}
		}
		q.pausedGroups[message.Group] = true
	}
	return !q.pausedGroups[message.Group]
}

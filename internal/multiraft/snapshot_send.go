package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/primakv/primakv/api/wire"
)

// retransmitTicks is how long a snapshot chunk may stay unacknowledged before it is sent again.
const retransmitTicks = 3

// outgoingSnapshot sends the leader's last checkpoint to one peer, one chunk at a time.
type outgoingSnapshot struct {
	id       uint64
	minIndex uint64          // At most the index of the snapshot. The entries above it are retained.
	reader   *snapshotReader // Owned by the work outside the loop while isReading.

	chunk        *wire.SnapshotChunk // The unacknowledged chunk, or nil.
	nextSequence uint64
	waitTicks    int
	nextReadTime time.Duration // Enforces Timing.SnapshotBytesPerSecond.
	isReading    bool
}

// startOutgoingSnapshot handles a MsgSnap. After a failure, Raft repeats it at the next heartbeat.
func (r *replica) startOutgoingSnapshot(peerID uint64) {
	l := r.leadership
	if l == nil {
		return
	}
	p := l.getPeer(peerID)
	switch {
	case p == nil || p.snapshot != nil:
	case !r.worker.host.outgoingSnapshots.tryAcquire():
		r.raft.ReportSnapshot(peerID, raft.SnapshotFailure)
	default:
		l.snapshotCount++
		p.snapshot = &outgoingSnapshot{id: l.snapshotCount, minIndex: r.store.checkpoint.AppliedIndex}
		r.readNextChunk(p, p.snapshot)
	}
}

func (r *replica) readNextChunk(p *peer, transfer *outgoingSnapshot) {
	if p.snapshot != transfer {
		return
	}
	config, loop := r.worker.config, r.worker.loop
	var chunk *wire.SnapshotChunk
	var err error
	transfer.isReading = true
	loop.Go(func() {
		if transfer.reader != nil {
			chunk = transfer.reader.readChunk(config.Timing.SnapshotChunkBytes)
		} else if transfer.reader, err = openSnapshotReader(config.Engine.Space(r.store.space)); err == nil {
			chunk = transfer.reader.readChunk(0) // A busy peer refuses before any data is read.
		}
	}, func() {
		transfer.isReading = false
		switch {
		case p.snapshot != transfer:
			transfer.closeReader()
		case err != nil:
			r.logger.Error("cannot read snapshot", "error", err)
			r.endOutgoingSnapshot(p)
		default:
			chunk.TransferId, chunk.Sequence = transfer.id, transfer.nextSequence
			transfer.chunk = chunk
			transfer.nextSequence++
			transfer.nextReadTime = loop.Now() + time.Duration(len(chunk.Data))*time.Second/time.Duration(config.Timing.SnapshotBytesPerSecond)
			r.sendChunk(p)
		}
	})
}

func (r *replica) sendChunk(p *peer) {
	p.snapshot.waitTicks = 0
	r.send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_SNAPSHOT_CHUNK, To: p.id, Term: r.store.term, Chunk: p.snapshot.chunk})
}

func (r *replica) tickOutgoingSnapshot(p *peer) {
	transfer := p.snapshot
	if transfer == nil {
		return
	}
	transfer.waitTicks++
	if p.silentTicks > 2*r.worker.host.electionTicks {
		r.endOutgoingSnapshot(p)
	} else if transfer.chunk != nil && transfer.waitTicks >= retransmitTicks {
		r.sendChunk(p)
	}
}

func (r *replica) receiveSnapshotAck(message *wire.RaftMessage) {
	p, ack := r.findPeer(message), message.Ack
	if p == nil || p.snapshot == nil {
		return
	}
	transfer, chunk := p.snapshot, p.snapshot.chunk
	if chunk == nil || ack.TransferId != chunk.TransferId || ack.Sequence != chunk.Sequence {
		return
	}
	switch ack.Result {
	case wire.SnapshotResult_SNAPSHOT_CHUNK_WRITTEN:
		transfer.chunk = nil
		loop := r.worker.loop
		loop.After(max(0, transfer.nextReadTime-loop.Now()), func() { r.readNextChunk(p, transfer) })
	case wire.SnapshotResult_SNAPSHOT_INSTALLED:
		r.receiveFromFollower(&wire.RaftMessage{
			Type: wire.RaftMessageType_RAFT_APPEND_RESPONSE, From: p.id, To: r.id,
			Term: message.Term, Nonce: message.Nonce, Index: chunk.State.AppliedIndex,
		})
		r.endOutgoingSnapshot(p)
	default:
		r.endOutgoingSnapshot(p)
	}
}

func (r *replica) endOutgoingSnapshot(p *peer) {
	transfer := p.snapshot
	if transfer == nil {
		return
	}
	p.snapshot = nil
	r.worker.host.outgoingSnapshots.release()
	// Raft ignores this report if the peer has already acknowledged the snapshot's index.
	r.raft.ReportSnapshot(p.id, raft.SnapshotFailure)
	if !transfer.isReading {
		transfer.closeReader()
	}
}

func (s *outgoingSnapshot) closeReader() {
	if s.reader != nil {
		s.reader.iterator.Close()
	}
}

package gateway

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const (
	attemptSeparator = "~"
	segmentSeparator = "."
)

// maxTurnDuration bounds a measurement that depends on two nodes' clocks. A turn may last twice as long, like a snapshot.
const maxTurnDuration = 5 * time.Second

// maxRetryTokenSize is half of the metadata that gRPC clients accept by default.
const maxRetryTokenSize = 4 << 10

// openTurnsToken is the encoding of an attemptState with usesOpenTurns.
var openTurnsToken = base64.RawURLEncoding.EncodeToString(openTurnsFormat.encode(nil))

// txnHandle is the content of a txn field: the state that the Go client keeps in memory for an attempt.
type txnHandle struct {
	id coordinator.TxnID
	attemptState
}

// attemptState is also the content of a retry token.
type attemptState struct {
	retry       coordinator.RetryState
	isWriteOnly bool // The ID is a next_txn. See coordinator.Options.HasOldStartTS.
	// turnStartedAt is when the attempt got its first turn, or zero. It affects only the timeouts of later turns.
	turnStartedAt time.Time
	// usesOpenTurns means that the retry queues of an earlier attempt exceeded maxRetryTokenSize. The other fields are
	// then zero, so each attempt requests open turns on all of its keys, as a first one does.
	usesOpenTurns bool
}

// encodeRetryToken returns the token for the attempt that follows s with the state next. It has all of the queues and
// ranges or none, because the holder of a turn cannot use the open turns of its other keys.
func (s attemptState) encodeRetryToken(next coordinator.RetryState) string {
	next.TurnDuration = s.measureTurnDuration()
	token := attemptState{retry: next}.encode()
	if len(token) > maxRetryTokenSize || s.usesOpenTurns && len(next.Queues) > 0 {
		return openTurnsToken
	}
	return token
}

// turnTime is the last segment of an encoded attemptState, unless it is zero.
type turnTime struct {
	StartedAtMs int64 // Unix time.
	DurationMs  uint16
}

// measureTurnDuration returns RetryState.TurnDuration for the attempt that follows s.
func (s attemptState) measureTurnDuration() time.Duration {
	if s.turnStartedAt.IsZero() {
		return s.retry.TurnDuration
	}
	return min(time.Since(s.turnStartedAt).Abs(), maxTurnDuration)
}

// attemptHeader is the part of a segment of an encoded attemptState that has a fixed size.
type attemptHeader struct {
	Ticket                keyspace.Timestamp
	Attempt               uint8
	IsShared, IsWriteOnly bool
}

// String returns the text of the ID, preceded by the attemptState unless that is zero.
func (h txnHandle) String() string {
	if h.retry.Attempt == 0 && !h.isWriteOnly && !h.usesOpenTurns {
		return h.id.String()
	}
	return h.encode() + attemptSeparator + h.id.String()
}

func parseTxnHandle(text string) (handle txnHandle, err error) {
	if stateText, idText, hasState := strings.Cut(text, attemptSeparator); hasState {
		if handle.attemptState, err = decodeAttemptState("txn", stateText); err != nil {
			return handle, err
		}
		text = idText
	}
	if handle.id, err = coordinator.ParseTxnID(text); err != nil {
		return handle, fmt.Errorf("txn is not an ID that Begin returned: %w", err)
	}
	return handle, nil
}

// checkSnapshot refuses a next_txn, whose timestamp may precede commits that its caller knows of.
func (h txnHandle) checkSnapshot() error {
	if h.isWriteOnly {
		return newArgumentError("txn is a next_txn, which has no snapshot and serves only for a Commit with no_reads")
	}
	return nil
}

// encode returns one segment per retry queue, and at least one, followed by one per range and the turnTime.
func (s attemptState) encode() string {
	if s.usesOpenTurns {
		return openTurnsToken
	}
	header := attemptHeader{Ticket: s.retry.Ticket, Attempt: uint8(min(s.retry.Attempt, math.MaxUint8)), IsWriteOnly: s.isWriteOnly}
	var segments []string
	if len(s.retry.Queues) == 0 {
		segments = append(segments, encodeAttemptSegment(header, nil))
	}
	for _, queue := range s.retry.Queues {
		header.IsShared = queue.IsShared
		segments = append(segments, encodeAttemptSegment(header, queue.Key))
	}
	for _, keyRange := range s.retry.Ranges {
		segments = append(segments, encodeRangeSegment(keyRange))
	}
	timing := turnTime{DurationMs: uint16(s.retry.TurnDuration.Milliseconds())}
	if !s.turnStartedAt.IsZero() {
		timing.StartedAtMs = s.turnStartedAt.UnixMilli()
	}
	if timing != (turnTime{}) {
		payload, _ := binary.Append(nil, binary.LittleEndian, timing) // It fails only for a type without a fixed size.
		segments = append(segments, base64.RawURLEncoding.EncodeToString(turnTimeFormat.encode(payload)))
	}
	return strings.Join(segments, segmentSeparator)
}

func encodeAttemptSegment(header attemptHeader, queueKey []byte) string {
	payload, _ := binary.Append(nil, binary.LittleEndian, header) // It fails only for a type without a fixed size.
	return base64.RawURLEncoding.EncodeToString(attemptFormat.encode(append(payload, queueKey...)))
}

func encodeRangeSegment(keyRange coordinator.KeyRange) string {
	payload, _ := (&wire.KeyRange{Start: keyRange.Start, End: keyRange.End}).MarshalVT() // The generated encoder never fails.
	return base64.RawURLEncoding.EncodeToString(turnRangeFormat.encode(payload))
}

// decodeRange changes s only if token is a range, and reports whether it is.
func (s *attemptState) decodeRange(token []byte) bool {
	var decoded wire.KeyRange
	if payload, ok := turnRangeFormat.decode(token); !ok || decoded.UnmarshalVT(payload) != nil || len(s.retry.Ranges) == rpc.MaxOtherKeyCount {
		return false
	}
	s.retry.Ranges = append(s.retry.Ranges, coordinator.KeyRange{Start: decoded.Start, End: decoded.End})
	return true
}

// decodeTurnTime changes s only if token is a turnTime, and reports whether it is.
func (s *attemptState) decodeTurnTime(token []byte) bool {
	var timing turnTime
	payload, ok := turnTimeFormat.decode(token)
	if _, err := binary.Decode(payload, binary.LittleEndian, &timing); !ok || err != nil {
		return false
	}
	s.retry.TurnDuration = min(time.Duration(timing.DurationMs)*time.Millisecond, maxTurnDuration)
	if timing.StartedAtMs != 0 {
		s.turnStartedAt = time.UnixMilli(timing.StartedAtMs)
	}
	return true
}

func decodeAttemptState(fieldName, text string) (state attemptState, err error) {
	if text == openTurnsToken {
		return attemptState{usesOpenTurns: true}, nil
	}
	var previousKey []byte
	for segment := range strings.SplitSeq(text, segmentSeparator) {
		token, textErr := base64.RawURLEncoding.Strict().DecodeString(segment)
		if textErr == nil && state.retry.Attempt > 0 && (state.decodeTurnTime(token) || len(state.retry.Queues) > 0 && state.decodeRange(token)) {
			continue
		}
		payload, ok := attemptFormat.decode(token)
		var header attemptHeader
		size, headerErr := binary.Decode(payload, binary.LittleEndian, &header)
		key := payload[size:]
		isOrdered := previousKey == nil || bytes.Compare(previousKey, key) < 0
		if textErr != nil || !ok || headerErr != nil || !isOrdered {
			return attemptState{}, newArgumentError("%s is damaged or not one that the gateway returned", fieldName)
		}
		state.retry.Attempt, state.retry.Ticket, state.isWriteOnly = int(header.Attempt), header.Ticket, header.IsWriteOnly
		if previousKey = key; len(key) > 0 {
			state.retry.Queues = append(state.retry.Queues, coordinator.RetryQueue{Key: key, IsShared: header.IsShared})
		}
	}
	return state, nil
}

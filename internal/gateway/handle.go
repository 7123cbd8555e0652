package gateway

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

const (
	attemptSeparator = "~"
	segmentSeparator = "."
)

// txnHandle is the content of a txn field: the state that the Go client keeps in memory for an attempt.
type txnHandle struct {
	id coordinator.TxnID
	attemptState
}

// attemptState is also the content of a retry token.
type attemptState struct {
	retry       coordinator.RetryState
	isWriteOnly bool // The ID is a next_txn. See coordinator.Options.HasOldStartTS.
}

// attemptHeader is the part of a segment of an encoded attemptState that has a fixed size.
type attemptHeader struct {
	Ticket                keyspace.Timestamp
	Attempt               uint8
	IsShared, IsWriteOnly bool
}

// String returns the text of the ID, preceded by the attemptState unless that is zero.
func (h txnHandle) String() string {
	if h.retry.Attempt == 0 && !h.isWriteOnly {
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

// encode returns one segment per retry queue, and at least one.
func (s attemptState) encode() string {
	header := attemptHeader{Ticket: s.retry.Ticket, Attempt: uint8(min(s.retry.Attempt, math.MaxUint8)), IsWriteOnly: s.isWriteOnly}
	if len(s.retry.Queues) == 0 {
		return encodeAttemptSegment(header, nil)
	}
	var segments []string
	for _, queue := range s.retry.Queues {
		header.IsShared = queue.IsShared
		segments = append(segments, encodeAttemptSegment(header, queue.Key))
	}
	return strings.Join(segments, segmentSeparator)
}

func encodeAttemptSegment(header attemptHeader, queueKey []byte) string {
	payload, _ := binary.Append(nil, binary.LittleEndian, header) // It fails only for a type without a fixed size.
	return base64.RawURLEncoding.EncodeToString(attemptFormat.encode(append(payload, queueKey...)))
}

func decodeAttemptState(fieldName, text string) (state attemptState, err error) {
	var previousKey []byte
	for segment := range strings.SplitSeq(text, segmentSeparator) {
		token, textErr := base64.RawURLEncoding.Strict().DecodeString(segment)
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

package coordinator

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/primakv/primakv/internal/keyspace"
)

// Each text form starts with its kind and its format version.
const (
	txnIDPrefix    = "t2."
	txnIDPrefixV1  = "t1."
	preparedPrefix = "p1."
)

var textEncoding = base64.RawURLEncoding.Strict()

// TxnID identifies a transaction.
type TxnID struct {
	StartTS keyspace.Timestamp
	Primary []byte
	// LacksChecksum marks an ID that was parsed from text format 1 and so may be damaged. A request
	// accepts it only if its primary record exists.
	LacksChecksum bool
}

// String returns the text form: "t2.", StartTS in decimal, "." and, in base64url, Primary followed by
// a checksum of both. An ID with LacksChecksum keeps format 1.
func (id TxnID) String() string {
	prefix, data := txnIDPrefix, slices.Concat(id.Primary, id.computeChecksum())
	if id.LacksChecksum {
		prefix, data = txnIDPrefixV1, id.Primary
	}
	return prefix + strconv.FormatUint(id.StartTS, 10) + "." + textEncoding.EncodeToString(data)
}

func (id TxnID) computeChecksum() []byte {
	fields := append(binary.BigEndian.AppendUint64(nil, id.StartTS), id.Primary...)
	return binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(fields))
}

// ParseTxnID is the inverse of TxnID.String.
func ParseTxnID(text string) (TxnID, error) {
	if id, ok := decodeTxnID(text); ok {
		return id, nil
	}
	return TxnID{}, fmt.Errorf("%w: transaction ID %.64q is damaged or does not start with %q", ErrInvalidArgument, text, txnIDPrefix)
}

func decodeTxnID(text string) (id TxnID, ok bool) {
	fields := strings.SplitN(text, ".", 3)
	if len(fields) != 3 {
		return TxnID{}, false
	}
	startTS, startErr := strconv.ParseUint(fields[1], 10, 64)
	data, dataErr := textEncoding.DecodeString(fields[2])
	switch prefix, end := fields[0]+".", len(data)-crc32.Size; {
	case startErr != nil || dataErr != nil || fields[1] != strconv.FormatUint(startTS, 10):
	case prefix == txnIDPrefixV1:
		return TxnID{StartTS: startTS, Primary: data, LacksChecksum: true}, true
	case prefix == txnIDPrefix && end >= 0:
		id = TxnID{StartTS: startTS, Primary: data[:end:end]}
		return id, bytes.Equal(data[end:], id.computeChecksum())
	}
	return TxnID{}, false
}

func (id TxnID) checkComplete() error {
	if id.StartTS == 0 || len(id.Primary) == 0 {
		return fmt.Errorf("%w: transaction ID %v lacks a start timestamp or a primary key", ErrInvalidArgument, id)
	}
	return checkKey(id.Primary)
}

// PreparedTxn is a transaction that holds all its locks and was validated at CommitTS.
type PreparedTxn struct {
	ID           TxnID
	CommitTS     keyspace.Timestamp
	Participants []keyspace.GroupID
}

// String returns the text form: "p1." and the fields in base64url. It ends with a checksum, because
// a damaged CommitTS would commit at a timestamp that was not validated.
func (p PreparedTxn) String() string {
	data := binary.BigEndian.AppendUint64(nil, p.ID.StartTS)
	data = binary.BigEndian.AppendUint64(data, p.CommitTS)
	data = binary.BigEndian.AppendUint32(data, uint32(len(p.Participants)))
	for _, shard := range p.Participants {
		data = binary.BigEndian.AppendUint32(data, shard)
	}
	data = append(data, p.ID.Primary...)
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	return preparedPrefix + textEncoding.EncodeToString(data)
}

// ParsePreparedTxn is the inverse of PreparedTxn.String.
func ParsePreparedTxn(text string) (PreparedTxn, error) {
	encoded, hasPrefix := strings.CutPrefix(text, preparedPrefix)
	if data, err := textEncoding.DecodeString(encoded); hasPrefix && err == nil {
		if prepared, ok := decodePreparedTxn(data); ok {
			return prepared, nil
		}
	}
	return PreparedTxn{}, fmt.Errorf("%w: prepared transaction %.64q is damaged or does not start with %q", ErrInvalidArgument, text, preparedPrefix)
}

func decodePreparedTxn(data []byte) (prepared PreparedTxn, ok bool) {
	const headerSize = 8 + 8 + 4
	end := len(data) - crc32.Size
	if end < headerSize || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return PreparedTxn{}, false
	}
	prepared.ID.StartTS, prepared.CommitTS = binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:])
	rest := data[headerSize:end]
	for range binary.BigEndian.Uint32(data[16:]) {
		if len(rest) < 4 {
			return PreparedTxn{}, false
		}
		prepared.Participants, rest = append(prepared.Participants, binary.BigEndian.Uint32(rest)), rest[4:]
	}
	prepared.ID.Primary = rest
	return prepared, true
}

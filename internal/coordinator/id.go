package coordinator

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/primakv/primakv/internal/keyspace"
)

// Each text form starts with its kind and its format version.
const (
	txnIDPrefix    = "t1."
	preparedPrefix = "p1."
)

var textEncoding = base64.RawURLEncoding.Strict()

// TxnID identifies a transaction.
type TxnID struct {
	StartTS keyspace.Timestamp
	Primary []byte
}

// String returns the text form: "t1.", StartTS in decimal, "." and Primary in base64url.
func (id TxnID) String() string {
	return txnIDPrefix + strconv.FormatUint(id.StartTS, 10) + "." + textEncoding.EncodeToString(id.Primary)
}

// ParseTxnID is the inverse of TxnID.String.
func ParseTxnID(text string) (TxnID, error) {
	fields, hasPrefix := strings.CutPrefix(text, txnIDPrefix)
	startText, primaryText, hasSeparator := strings.Cut(fields, ".")
	startTS, startErr := strconv.ParseUint(startText, 10, 64)
	primary, primaryErr := textEncoding.DecodeString(primaryText)
	if !hasPrefix || !hasSeparator || startErr != nil || primaryErr != nil {
		return TxnID{}, fmt.Errorf("%w: transaction ID %.64q does not have the form %sSTART_TS.PRIMARY", ErrInvalidArgument, text, txnIDPrefix)
	}
	return TxnID{StartTS: startTS, Primary: primary}, nil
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

package coordinator

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/proof"
)

// Each text form starts with its kind and its format version.
const (
	txnIDPrefix      = "t3."
	txnIDPrefixV2    = "t2." // Without a ClusterTag.
	txnIDPrefixV1    = "t1." // Without a ClusterTag or a checksum.
	preparedPrefix   = "p3."
	preparedPrefixV2 = "p2." // Without PrewriteProofs.
	preparedPrefixV1 = "p1." // Without PrewriteProofs or a ClusterTag.
)

var textEncoding = base64.RawURLEncoding.Strict()

// ClusterTag is a hash of a cluster ID, or 0 if the cluster is unknown. All clusters issue the same
// timestamps, so only the tag tells their transactions apart.
type ClusterTag uint64

const clusterTagSize = 8

// NewClusterTag returns the tag of clusterID. Stored IDs depend on this function.
func NewClusterTag(clusterID string) ClusterTag { return ClusterTag(xxh3.HashString(clusterID) | 1) }

// AppendTo appends the encoding of t to data.
func (t ClusterTag) AppendTo(data []byte) []byte {
	return binary.BigEndian.AppendUint64(data, uint64(t))
}

// CutClusterTag is the inverse of ClusterTag.AppendTo(nil). It returns 0 if data is too short.
func CutClusterTag(data []byte) (tag ClusterTag, rest []byte) {
	if len(data) < clusterTagSize {
		return 0, nil
	}
	return ClusterTag(binary.BigEndian.Uint64(data)), data[clusterTagSize:]
}

// TxnID identifies a transaction.
type TxnID struct {
	StartTS keyspace.Timestamp
	Primary []byte
	// Cluster is 0 in an ID that was parsed from an earlier text format, or that a caller built. A cluster
	// that was restored from a backup accepts such an ID only if its primary record exists.
	Cluster ClusterTag
	// LacksChecksum marks an ID that was parsed from text format 1 and so may be damaged. A request
	// accepts it only if its primary record exists.
	LacksChecksum bool
}

// String returns the text form: "t3.", StartTS in decimal, "." and, in base64url, Cluster, Primary and
// a checksum. An ID without Cluster has format 2, and one with LacksChecksum format 1.
func (id TxnID) String() string {
	prefix, data := txnIDPrefixV2, id.Primary
	switch {
	case id.LacksChecksum:
		prefix = txnIDPrefixV1
	case id.Cluster != 0:
		prefix, data = txnIDPrefix, slices.Concat(id.Cluster.AppendTo(nil), id.Primary, id.computeChecksum())
	default:
		data = slices.Concat(id.Primary, id.computeChecksum())
	}
	return prefix + strconv.FormatUint(id.StartTS, 10) + "." + textEncoding.EncodeToString(data)
}

// computeChecksum takes Cluster first, unlike the text, so that a text with a damaged version fails the check.
func (id TxnID) computeChecksum() []byte {
	var fields []byte
	if id.Cluster != 0 {
		fields = id.Cluster.AppendTo(nil)
	}
	fields = append(binary.BigEndian.AppendUint64(fields, id.StartTS), id.Primary...)
	return binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(fields))
}

// ParseTxnID is the inverse of TxnID.String.
func ParseTxnID(text string) (TxnID, error) {
	if id, ok := decodeTxnID(text); ok && id.String() == text {
		return id, nil
	}
	return TxnID{}, fmt.Errorf("%w: transaction ID %.64q is damaged or does not start with %q", ErrInvalidArgument, text, txnIDPrefix)
}

// decodeTxnID checks neither the version nor the checksum.
func decodeTxnID(text string) (id TxnID, ok bool) {
	fields := strings.SplitN(text, ".", 3)
	if len(fields) != 3 {
		return TxnID{}, false
	}
	startTS, startErr := strconv.ParseUint(fields[1], 10, 64)
	data, dataErr := textEncoding.DecodeString(fields[2])
	id.StartTS = startTS
	end := len(data) - crc32.Size
	switch fields[0] + "." {
	case txnIDPrefixV1:
		id.LacksChecksum, end = true, len(data)
	case txnIDPrefix:
		id.Cluster, data = CutClusterTag(data)
		end -= clusterTagSize
	}
	if startErr != nil || dataErr != nil || end < 0 {
		return TxnID{}, false
	}
	id.Primary = data[:end:end]
	return id, true
}

func (c *Coordinator) newTxnID(startTS keyspace.Timestamp, primary []byte) TxnID {
	return TxnID{StartTS: startTS, Primary: primary, Cluster: c.clusterTag}
}

// checkIDFields refuses an ID that is incomplete or names another cluster.
func (c *Coordinator) checkIDFields(id TxnID) error {
	if id.Cluster != 0 && id.Cluster != c.clusterTag {
		return fmt.Errorf("%w: txn %v belongs to another cluster, so this one has neither its snapshot nor its outcome", ErrInvalidArgument, id)
	}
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
	// PrewriteProofs is nil, or has one proof per participant. See wire.CommitRequest.PrewriteProofs.
	PrewriteProofs []byte
}

// String returns the text form: "p3." and the fields in base64url, or an earlier format without PrewriteProofs. It
// ends with a checksum, because a damaged CommitTS would commit at a timestamp that was not validated.
func (p PreparedTxn) String() string {
	var data []byte
	prefix, checksumSeed := preparedPrefixV1, uint32(0)
	switch { // The seed makes a text with a damaged version fail the check.
	case p.PrewriteProofs != nil:
		prefix, checksumSeed, data = preparedPrefix, 3, p.ID.Cluster.AppendTo(nil)
	case p.ID.Cluster != 0:
		prefix, checksumSeed, data = preparedPrefixV2, 2, p.ID.Cluster.AppendTo(nil)
	}
	data = binary.BigEndian.AppendUint64(data, p.ID.StartTS)
	data = binary.BigEndian.AppendUint64(data, p.CommitTS)
	data = binary.BigEndian.AppendUint32(data, uint32(len(p.Participants)))
	for _, shard := range p.Participants {
		data = binary.BigEndian.AppendUint32(data, shard)
	}
	data = append(append(data, p.PrewriteProofs...), p.ID.Primary...)
	data = binary.BigEndian.AppendUint32(data, crc32.Update(checksumSeed, crc32.IEEETable, data))
	return prefix + textEncoding.EncodeToString(data)
}

// ParsePreparedTxn is the inverse of PreparedTxn.String.
func ParsePreparedTxn(text string) (PreparedTxn, error) {
	if prepared, ok := decodePreparedTxn(text); ok && prepared.String() == text {
		return prepared, nil
	}
	return PreparedTxn{}, fmt.Errorf("%w: prepared transaction %.64q is damaged or does not start with %q", ErrInvalidArgument, text, preparedPrefix)
}

// decodePreparedTxn checks neither the version nor the checksum.
func decodePreparedTxn(text string) (prepared PreparedTxn, ok bool) {
	const headerSize = 8 + 8 + 4
	_, encoded, _ := strings.Cut(text, ".")
	data, err := textEncoding.DecodeString(encoded)
	if !strings.HasPrefix(text, preparedPrefixV1) {
		prepared.ID.Cluster, data = CutClusterTag(data)
	}
	end := len(data) - crc32.Size
	if err != nil || end < headerSize {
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
	if strings.HasPrefix(text, preparedPrefix) {
		size := len(prepared.Participants) * proof.PrewriteProofSize
		if len(rest) < size {
			return PreparedTxn{}, false
		}
		prepared.PrewriteProofs, rest = rest[:size:size], rest[size:]
	}
	prepared.ID.Primary = rest
	return prepared, true
}

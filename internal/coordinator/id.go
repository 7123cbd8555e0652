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
	txnIDPrefix    = "t3."
	preparedPrefix = "p3."
)

var textEncoding = base64.RawURLEncoding.Strict()

// newTextError explains why text is not one of kind, whose format starts with prefix.
func newTextError(kind, text, prefix string) error {
	if strings.HasPrefix(text, prefix[:1]+"1.") || strings.HasPrefix(text, prefix[:1]+"2.") {
		return fmt.Errorf("%w: %s %.64q has the format of an earlier version, which is no longer supported; read its keys to learn the outcome",
			ErrInvalidArgument, kind, text)
	}
	return fmt.Errorf("%w: %s %.64q is damaged or does not start with %q", ErrInvalidArgument, kind, text, prefix)
}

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
	// Cluster is 0 in an ID that a caller built or changed. A cluster that was restored from a backup accepts such
	// an ID only if its primary record exists.
	Cluster ClusterTag
	// IsPrimaryFirst marks a transaction that commits only after Resume, and so prewrites no secondary before it has
	// its primary record. An ID without it names the same transaction, whose abort may then need more shards.
	IsPrimaryFirst bool
}

// String returns the text form: "t3.", StartTS in decimal, "." and, in base64url, Cluster, Primary and a checksum.
func (id TxnID) String() string {
	if id.IsPrimaryFirst {
		id.Cluster &^= 1 // Every known tag is odd.
	}
	tag := id.Cluster.AppendTo(nil)
	checksum := crc32.ChecksumIEEE(slices.Concat(tag, binary.BigEndian.AppendUint64(nil, id.StartTS), id.Primary))
	data := binary.LittleEndian.AppendUint32(append(tag, id.Primary...), checksum)
	return txnIDPrefix + strconv.FormatUint(id.StartTS, 10) + "." + textEncoding.EncodeToString(data)
}

// ParseTxnID is the inverse of TxnID.String.
func ParseTxnID(text string) (TxnID, error) {
	if id, ok := decodeTxnID(text); ok && id.String() == text {
		return id, nil
	}
	return TxnID{}, newTextError("transaction ID", text, txnIDPrefix)
}

// decodeTxnID checks neither the version nor the checksum.
func decodeTxnID(text string) (id TxnID, ok bool) {
	startText, dataText, _ := strings.Cut(strings.TrimPrefix(text, txnIDPrefix), ".")
	startTS, startErr := strconv.ParseUint(startText, 10, 64)
	data, dataErr := textEncoding.DecodeString(dataText)
	tag, data := CutClusterTag(data)
	end := len(data) - crc32.Size
	if startErr != nil || dataErr != nil || end < 0 {
		return TxnID{}, false
	}
	id = TxnID{StartTS: startTS, Primary: data[:end:end]}
	if tag != 0 {
		id.Cluster, id.IsPrimaryFirst = tag|1, tag&1 == 0
	}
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

// String returns the text form: "p3." and the fields in base64url. It ends with a checksum, because a damaged
// CommitTS would commit at a timestamp that was not validated.
func (p PreparedTxn) String() string {
	const checksumSeed = 3
	if p.PrewriteProofs == nil {
		p.PrewriteProofs = make([]byte, len(p.Participants)*proof.PrewriteProofSize)
	}
	data := p.ID.Cluster.AppendTo(nil)
	data = binary.BigEndian.AppendUint64(data, p.ID.StartTS)
	data = binary.BigEndian.AppendUint64(data, p.CommitTS)
	data = binary.BigEndian.AppendUint32(data, uint32(len(p.Participants)))
	for _, shard := range p.Participants {
		data = binary.BigEndian.AppendUint32(data, shard)
	}
	data = append(append(data, p.PrewriteProofs...), p.ID.Primary...)
	data = binary.BigEndian.AppendUint32(data, crc32.Update(checksumSeed, crc32.IEEETable, data))
	return preparedPrefix + textEncoding.EncodeToString(data)
}

// ParsePreparedTxn is the inverse of PreparedTxn.String.
func ParsePreparedTxn(text string) (PreparedTxn, error) {
	if prepared, ok := decodePreparedTxn(text); ok && prepared.String() == text {
		return prepared, nil
	}
	return PreparedTxn{}, newTextError("prepared transaction", text, preparedPrefix)
}

// decodePreparedTxn checks neither the version nor the checksum.
func decodePreparedTxn(text string) (prepared PreparedTxn, ok bool) {
	const headerSize = 8 + 8 + 4
	_, encoded, _ := strings.Cut(text, ".")
	data, err := textEncoding.DecodeString(encoded)
	prepared.ID.Cluster, data = CutClusterTag(data)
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
	size := len(prepared.Participants) * proof.PrewriteProofSize
	if len(rest) < size {
		return PreparedTxn{}, false
	}
	prepared.PrewriteProofs, prepared.ID.Primary = rest[:size:size], rest[size:]
	return prepared, true
}

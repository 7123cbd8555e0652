package gateway

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/txnid"
	"github.com/primakv/primakv/internal/wire"
)

// tokenFormat is the first byte of a value that a caller receives and sends back. The payload and
// a CRC-32 of both follow it. Formats 1 and 2 were read tokens without a checksum or a cluster, and 4 and 6 to 8 were retry tokens.
type tokenFormat byte

const (
	cursorFormat    tokenFormat = 3  // The payload is the last key of a page.
	attemptFormat   tokenFormat = 12 // The payload is a wire.AttemptState.
	readTokenFormat tokenFormat = 5  // The payload is a ClusterTag and a wire.ValidateRequest without a commit timestamp.
	firstReadFormat tokenFormat = 16 // The payload is the hash of a read token. See addFirstRead.
)

func (f tokenFormat) encode(payload []byte) []byte {
	token := append(append(make([]byte, 0, 1+len(payload)+crc32.Size), byte(f)), payload...)
	return binary.LittleEndian.AppendUint32(token, crc32.ChecksumIEEE(token))
}

// decode returns a slice of token, or false if token is damaged or has another format.
func (f tokenFormat) decode(token []byte) (payload []byte, ok bool) {
	end := len(token) - crc32.Size
	if end < 1 || tokenFormat(token[0]) != f || crc32.ChecksumIEEE(token[:end]) != binary.LittleEndian.Uint32(token[end:]) {
		return nil, false
	}
	return token[1:end:end], true
}

// The limits on what the tokens of one commit cover. A range may be validated on every shard.
const (
	maxReadKeyCount   = keyspace.MaxTxnKeys
	maxReadRangeCount = 10_000
)

func encodeReadToken(cluster txnid.ClusterTag, startTS keyspace.Timestamp, reads coordinator.ReadSet) ([]byte, error) {
	content := &wire.ValidateRequest{StartTs: startTS, Keys: reads.Keys}
	for _, keyRange := range reads.Ranges {
		content.Ranges = append(content.Ranges, &wire.KeyRange{Start: keyRange.Start, End: keyRange.End})
	}
	encoded, err := content.MarshalVT()
	return readTokenFormat.encode(append(cluster.AppendTo(nil), encoded...)), err
}

// decodeReadToken is the inverse of encodeReadToken. Its errors name the token fieldName.
func decodeReadToken(fieldName string, cluster txnid.ClusterTag, token []byte) (startTS keyspace.Timestamp, reads coordinator.ReadSet, err error) {
	content := &wire.ValidateRequest{}
	payload, ok := readTokenFormat.decode(token)
	issuer, payload := txnid.CutClusterTag(payload)
	if !ok || countFields(payload, nil) > maxScanLimit+1 || content.UnmarshalVT(payload) != nil || content.StartTs == 0 {
		return 0, reads, newArgumentError("%s is damaged or not a token that Read or Scan returned", fieldName)
	}
	if issuer != cluster {
		return 0, reads, newArgumentError("%s belongs to another cluster", fieldName)
	}
	reads.Keys = content.Keys
	for _, keyRange := range content.Ranges {
		reads.Ranges = append(reads.Ranges, coordinator.KeyRange{Start: keyRange.Start, End: keyRange.End})
	}
	return content.StartTs, reads, nil
}

// decodeReadTokens returns the union of tokens, which must belong to the transaction of cluster at startTS.
func decodeReadTokens(cluster txnid.ClusterTag, startTS keyspace.Timestamp, tokens [][]byte) (union coordinator.ReadSet, err error) {
	for index, token := range tokens {
		ts, reads, err := decodeReadToken("read_tokens["+strconv.Itoa(index)+"]", cluster, token)
		if err != nil {
			return union, err
		}
		if ts != startTS {
			return union, newArgumentError("read_tokens[%d] belongs to the transaction that started at %d, not at %d", index, ts, startTS)
		}
		union.Keys, union.Ranges = append(union.Keys, reads.Keys...), append(union.Ranges, reads.Ranges...)
		if len(union.Keys) > maxReadKeyCount || len(union.Ranges) > maxReadRangeCount {
			return union, fmt.Errorf("read set is %w: the limits are %d keys and %d ranges", coordinator.ErrTooLarge, maxReadKeyCount, maxReadRangeCount)
		}
	}
	return union, nil
}

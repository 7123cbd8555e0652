package gateway

import (
	"fmt"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

// A read token is readTokenVersion followed by a wire.ValidateRequest without a commit timestamp.
const readTokenVersion = 1

// The limits on what the tokens of one commit cover. A range may be validated on every shard.
const (
	maxReadKeyCount   = keyspace.MaxTxnKeys
	maxReadRangeCount = 10_000
)

func encodeReadToken(startTS keyspace.Timestamp, reads coordinator.ReadSet) ([]byte, error) {
	content := &wire.ValidateRequest{StartTs: startTS, Keys: reads.Keys}
	for _, keyRange := range reads.Ranges {
		content.Ranges = append(content.Ranges, &wire.KeyRange{Start: keyRange.Start, End: keyRange.End})
	}
	encoded, err := content.MarshalVT()
	return append([]byte{readTokenVersion}, encoded...), err
}

// decodeReadTokens returns the union of tokens, which must belong to the transaction at startTS.
func decodeReadTokens(startTS keyspace.Timestamp, tokens [][]byte) (reads coordinator.ReadSet, err error) {
	for index, token := range tokens {
		content := &wire.ValidateRequest{}
		if len(token) == 0 || token[0] != readTokenVersion || countFields(token[1:]) > maxScanLimit+1 || content.UnmarshalVT(token[1:]) != nil {
			return reads, newArgumentError("read_tokens[%d] is not a token that Read or Scan returned", index)
		}
		if content.StartTs != startTS {
			return reads, newArgumentError("read_tokens[%d] belongs to the transaction that started at %d, not at %d", index, content.StartTs, startTS)
		}
		reads.Keys = append(reads.Keys, content.Keys...)
		for _, keyRange := range content.Ranges {
			reads.Ranges = append(reads.Ranges, coordinator.KeyRange{Start: keyRange.Start, End: keyRange.End})
		}
		if len(reads.Keys) > maxReadKeyCount || len(reads.Ranges) > maxReadRangeCount {
			return reads, fmt.Errorf("read set is %w: the limits are %d keys and %d ranges", coordinator.ErrTooLarge, maxReadKeyCount, maxReadRangeCount)
		}
	}
	return reads, nil
}

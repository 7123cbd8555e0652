package gateway

import (
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

func EncodeReadToken(cluster coordinator.ClusterTag, startTS keyspace.Timestamp, reads coordinator.ReadSet) []byte {
	return readToken{startTS: startTS, reads: reads}.encode(cluster)
}

// These add the format and the checksum to any payload.
var (
	EncodeAttemptPayload = attemptFormat.encode
	EncodeReadPayload    = readTokenFormat.encode
	EncodeCursor         = cursorFormat.encode
)

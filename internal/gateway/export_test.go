package gateway

var EncodeReadToken = encodeReadToken

// These add the format and the checksum to any payload.
var (
	EncodeAttemptPayload = attemptFormat.encode
	EncodeReadPayload    = readTokenFormat.encode
	EncodeCursor         = cursorFormat.encode
)

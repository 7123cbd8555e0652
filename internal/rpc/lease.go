package rpc

import "github.com/primakv/primakv/internal/wire"

// UsesLease reports whether a shard's leader may answer request from its state without a quorum.
func UsesLease(request *wire.Request) bool {
	switch body := request.Body.(type) {
	case *wire.Request_Read, *wire.Request_Scan, *wire.Request_Validate:
		return true
	case *wire.Request_Prewrite:
		return len(body.Prewrite.Conditions) > 0
	}
	return false
}

package rpc

import "errors"

// ErrConnectionStalled is the cause of a disconnect from a node that has just answered on another connection.
var ErrConnectionStalled = errors.New("the connection delivers no data, although the peer accepts new ones")

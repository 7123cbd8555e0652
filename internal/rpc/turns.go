package rpc

import "time"

// MinTurnTimeout is the shortest time after which a leader ends a turn whose holder has not released it.
const MinTurnTimeout = 100 * time.Millisecond

// MaxOtherKeyCount is the limit on wire.AcquireTurnRequest.OtherKeys.
const MaxOtherKeyCount = 256

package shard

import (
	"iter"

	"github.com/primakv/primakv/internal/loadcontrol"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

type requestType uint8

const (
	readRequest requestType = iota
	scanRequest
	prewriteRequest
	validateRequest
	commitRequest
	finalizeRequest
	abortRequest
	statusRequest
	heartbeatRequest
	waitQueueRequest
	reservationRequest
	watchRequest
	pingRequest
	otherRequest
	requestTypeCount
)

var requestTypeNames = [requestTypeCount]string{
	readRequest: "read", scanRequest: "scan", prewriteRequest: "prewrite", validateRequest: "validate",
	commitRequest: "commit", finalizeRequest: "finalize", abortRequest: "abort", statusRequest: "status",
	heartbeatRequest: "heartbeat", waitQueueRequest: "wait_queue", reservationRequest: "reservation",
	watchRequest: "watch", pingRequest: "ping", otherRequest: "other",
}

func getRequestType(received *wire.Request) requestType {
	switch received.Body.(type) {
	case *wire.Request_Read:
		return readRequest
	case *wire.Request_Scan:
		return scanRequest
	case *wire.Request_Prewrite:
		return prewriteRequest
	case *wire.Request_Validate:
		return validateRequest
	case *wire.Request_Commit:
		return commitRequest
	case *wire.Request_Finalize:
		return finalizeRequest
	case *wire.Request_Abort:
		return abortRequest
	case *wire.Request_GetStatus, *wire.Request_InspectLock:
		return statusRequest
	case *wire.Request_Heartbeat:
		return heartbeatRequest
	case *wire.Request_AcquireSpans, *wire.Request_ReleaseSpans, *wire.Request_InheritPriority,
		*wire.Request_ReportConflict:
		return waitQueueRequest
	case *wire.Request_ConfirmReservations, *wire.Request_ReleaseReservations:
		return reservationRequest
	case *wire.Request_Watch:
		return watchRequest
	case *wire.Request_Ping:
		return pingRequest
	}
	return otherRequest
}

// RequestCounts covers the requests that have reached a replica as the leader since it was opened.
// A repetition counts again.
type RequestCounts struct {
	byType [requestTypeCount]uint64
	// pressureSum adds the pressure with which each request has left the queue of its loop. Its
	// response reports at least that.
	pressureSum float64
}

func (c *RequestCounts) countCall(call rpc.Call) {
	c.byType[getRequestType(call.Request)]++
	c.pressureSum += float64(loadcontrol.DecodePressure(call.Pressure))
}

// IterateTypes yields the name and the count of each type.
func (c *RequestCounts) IterateTypes() iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for index, count := range c.byType {
			if !yield(requestTypeNames[index], count) {
				return
			}
		}
	}
}

// IsEmpty reports that the replica has had no request.
func (c *RequestCounts) IsEmpty() bool { return *c == RequestCounts{} }

// GetPressureSum returns the sum of the loadcontrol.Pressure of all requests.
func (c *RequestCounts) GetPressureSum() float64 { return c.pressureSum }

// GetRequestCounts returns a copy.
func (s *Shard) GetRequestCounts() RequestCounts { return s.requestCounts }

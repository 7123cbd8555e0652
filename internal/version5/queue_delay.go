package version5

import (
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/loadcontrol"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// A leader of version 5 reports an overload as the delay in its request queue, not as a pressure.

const (
	// senderTargetDelay is the delay to which a sender of version 5 adapts its limit, by the rule that
	// a loadcontrol.Controller applies to a pressure of 1. Both kinds then share a leader.
	senderTargetDelay = 5 * time.Millisecond
	// leaderTargetDelay is the delay for which a saturated leader of this binary reports a pressure of 1.
	leaderTargetDelay = 60 * time.Millisecond
)

// AdaptResponder returns a responder that adds the queue delay to each response while clusterMap admits
// senders of version 5. Equal responders have equal results.
func AdaptResponder(responder rpc.Responder, clusterMap *wire.ClusterMap) rpc.Responder {
	if clusterversion.GetActive(clusterMap) > clusterversion.Version5 {
		return responder
	}
	return delayResponder{responder}
}

type delayResponder struct{ connection rpc.Responder }

// IsFull serves loadcontrol.IsFull.
func (r delayResponder) IsFull() bool { return loadcontrol.IsFull(r.connection) }

// Respond implements rpc.Responder.
func (r delayResponder) Respond(response *wire.Response) {
	ownDelay := response.QueueDelayUs // A relay passes on that of a leader of version 5.
	if ownDelay == 0 {
		pressure := float64(loadcontrol.DecodePressure(response.Pressure))
		response.QueueDelayUs = uint32(pressure * float64(senderTargetDelay.Microseconds()))
	}
	r.connection.Respond(response)
	response.QueueDelayUs = ownDelay // The caller may reuse response.
}

// AdaptResponse sets the pressure in a received response of a leader of version 5.
func AdaptResponse(response *wire.Response) {
	if response.QueueDelayUs != 0 && response.Pressure == 0 {
		delay := time.Duration(response.QueueDelayUs) * time.Microsecond
		response.Pressure = loadcontrol.Pressure(float64(delay) / float64(leaderTargetDelay)).Encode()
	}
}

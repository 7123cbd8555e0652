package router

import (
	"bytes"
	"time"

	"github.com/primakv/primakv/internal/continuity/oracleclock"
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// recordTimestampProof keeps the proof of response unless the router has a higher one.
func (r *Router) recordTimestampProof(response *wire.Response) {
	if proof.GetTimestamp(response.TimestampProof) > proof.GetTimestamp(r.timestampProof) {
		r.timestampProof = bytes.Clone(response.TimestampProof)
	}
}

// GetTimestampProof returns the highest proof in any response, which is immutable.
func (r *Router) GetTimestampProof() []byte { return r.timestampProof }

// attachTimestampProof saves the receiver of request a call to the oracle. A relayed request may have a higher proof.
func (r *Router) attachTimestampProof(request *wire.Request) {
	switch request.Body.(type) {
	case *wire.Request_Read, *wire.Request_Scan, *wire.Request_Prewrite, *wire.Request_Validate, *wire.Request_Commit, *wire.Request_Fence, *wire.Request_Watch:
		if proof.GetTimestamp(r.timestampProof) > proof.GetTimestamp(request.TimestampProof) {
			request.TimestampProof = r.timestampProof
		}
		r.attachOracleTime(request)
	}
}

// attachOracleTime sends oracleclock.Unknown if the origin of a forwarded request disagrees with the router, whose
// process may be the restored one.
func (r *Router) attachOracleTime(request *wire.Request) {
	switch clock, now := r.timestamps.oracleClock, r.loop.Now(); {
	case !rpc.UsesLease(request):
	case request.OracleTimeMs == oracleclock.Absent || clock.Matches(request.OracleTimeMs, now):
		request.OracleTimeMs = clock.Read(now)
	default:
		request.OracleTimeMs = oracleclock.Unknown
	}
}

// limitLeaseUse must follow attachOracleTime for each copy of c.
func (c *call) limitLeaseUse(now time.Duration) {
	switch {
	case c.route == nil || c.request.OracleTimeMs <= oracleclock.Unknown || c.request.GetPrewrite() != nil: // The leader checks a failed condition itself.
	case now < c.route.confirmedReadsEnd:
		c.request.OracleTimeMs = oracleclock.Unknown
	case c.oracleTimeExpiry == 0:
		c.oracleTimeExpiry = now + oracleclock.MaxDelay
	}
}

// checkResponseDelay reports whether response is so late that its leader may have been restored from a snapshot while the request
// was in transit, which only the sender can notice. The next reads of a slow leader request a confirmation, which spares them the repetition.
func (c *call) checkResponseDelay(response *wire.Response, now time.Duration) (mayBeStale bool) {
	if delay := now - c.sentAt; delay >= oracleclock.MaxDelay && c.request.OracleTimeMs != oracleclock.Absent {
		c.route.confirmedReadsEnd = now + delay
	}
	return c.oracleTimeExpiry != 0 && now >= c.oracleTimeExpiry && response.Error == nil
}

// GetOracleClock returns the clock of the latest confirmed timestamp.
func (r *Router) GetOracleClock() oracleclock.Clock { return r.timestamps.oracleClock }

package coordinator

import (
	"testing"

	"github.com/primakv/primakv/internal/wire"
)

func TestRequestThatADelegateHasNoMemoryForIsSentDirectly(t *testing.T) {
	d := startDelegation(t)
	d.delegate.memorySize = d.delegate.memoryLimit / directDivisor
	d.client.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "forward@4")
	d.request = d.client.expectSent("forward@4")[0].CloneVT() // The Abort.
	d.request.Id = 1
	d.deliverRequest()
	d.node.expectSent()
	d.deliverLastResponse()
	d.client.expectSent("abort@1")
}

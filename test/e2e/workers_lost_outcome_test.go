package e2e

import (
	"testing"

	"github.com/primakv/primakv/jobqueue"
)

func TestExampleWorkersRepeatACompletionThatARecoveryHasLost(t *testing.T) {
	runForEachInterpreter(t, func(_ *testing.T, e interceptedExample) {
		e.enqueueJob(jobqueue.Job{MaxAttempts: 1})
		e.requireSingleAttempt(func(call interceptedCall) {
			if call.isCommit(2) { // The completion.
				call.respondWithError("out_of_range")
			} else {
				call.forward(call.writer)
			}
		})
	})
}

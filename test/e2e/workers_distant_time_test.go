package e2e

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
)

var distantTimeScripts = map[string][]string{
	"python3": {"-c", `
import sys
sys.path.insert(0, "../../examples/python")
from gateway import Gateway
from jobqueue import Queue
Queue(Gateway(sys.argv[3:]), *sys.argv[1:3]).enqueue_job(b"", ready_at=-5, deadline=2**70)`},
	"node": {"--input-type=module", "-e", `
import { Gateway } from "../../examples/nodejs/gateway.mjs";
import { Queue } from "../../examples/nodejs/jobqueue.mjs";
const [prefix, tenant, ...endpoints] = process.argv.slice(1);
await new Queue(new Gateway(endpoints), prefix, tenant).enqueueJob(Buffer.alloc(0), { readyAt: -5n, deadline: 2n ** 70n });`},
}

func TestExampleProducersStoreTheNearestTimeInRange(t *testing.T) {
	runForEachInterpreter(t, func(t *testing.T, e interceptedExample) {
		result := e.start(func(call interceptedCall) { call.forward(call.writer) }, distantTimeScripts[e.interpreter]...).wait()
		require.Zero(t, result.exitCode, "%s", result)
		e.requireCommit(func(txn *primakv.Txn) error {
			job := collectValues(t, e.ListJobs(t.Context(), txn, nil))[0]
			require.Equal(t, [2]time.Time{time.Unix(0, 1), time.Unix(0, math.MaxInt64)}, [2]time.Time{job.ReadyAt, job.Deadline})
			return nil
		})
	})
}

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/queue/layout"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/legacyqueue"
)

var singleJobScripts = map[string]string{"python3": "testdata/complete_one_job.py", "node": "testdata/complete_one_job.mjs"}

// interceptedCall is a call of the gateway that a test answers.
type interceptedCall struct {
	method      string
	commitCount int32 // The calls of Commit so far, this one included.
	writer      http.ResponseWriter
	forward     func(http.ResponseWriter)
}

func (c interceptedCall) isCommit(number int32) bool {
	return c.method == "Commit" && c.commitCount == number
}

func (c interceptedCall) respondWithError(code string) {
	c.writer.Header().Set("Content-Type", "application/json")
	c.writer.WriteHeader(http.StatusServiceUnavailable)
	_, _ = fmt.Fprintf(c.writer, `{"code": %q}`, code)
}

// interceptedExample runs the programs of one language on an empty queue.
type interceptedExample struct {
	sharedQueue
	cli                   cli
	interpreter, endpoint string
}

func runForEachInterpreter(t *testing.T, test func(*testing.T, interceptedExample)) {
	t.Parallel()
	for interpreter := range workerScripts {
		t.Run(interpreter, func(t *testing.T) {
			skipUnlessInstalled(t, interpreter)
			cluster, cli := startCluster(t, localcluster.Config{NodeCount: 1})
			test(t, interceptedExample{openSharedQueue(t, cluster.Endpoints()), cli.withVariable("PYTHONDONTWRITEBYTECODE", "1"), interpreter, cluster.Endpoints()[0]})
		})
	}
}

// start runs the interpreter with arguments, the queue, and the address of a proxy that passes each call to intercept.
func (e interceptedExample) start(intercept func(interceptedCall), arguments ...string) *process {
	forwarder, commitCount := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: e.endpoint}), new(atomic.Int32)
	forwarder.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		call := interceptedCall{path.Base(request.URL.Path), commitCount.Load(), writer, func(writer http.ResponseWriter) { forwarder.ServeHTTP(writer, request) }}
		if call.method == "Commit" {
			call.commitCount = commitCount.Add(1)
		}
		intercept(call)
	}))
	e.t.Cleanup(server.Close)
	return e.cli.startProgram(e.interpreter, append(arguments, queuePrefix, queueTenant, server.Listener.Addr().String())...)
}

// commitInProxy is requireCommit for another goroutine than the test's.
func (e interceptedExample) commitInProxy(body func(*primakv.Txn) error) {
	assert.NoError(e.t, e.client.Update(e.t.Context(), body))
}

// revokeLease waits until the lease has expired on a clock that is ahead by clockOffset.
func (e interceptedExample) revokeLease(id jobqueue.ID, clockOffset time.Duration) {
	partition := e.LocateEntry(jobqueue.Entry{State: jobqueue.Running, JobID: id})
	assert.Eventually(e.t, func() bool {
		return e.client.Update(e.t.Context(), func(txn *primakv.Txn) error {
			_, _, err := e.RequeueStalled(e.t.Context(), txn, partition, time.Now().Add(clockOffset))
			return err
		}) == nil
	}, time.Minute, 10*time.Millisecond)
}

// requireSingleAttempt runs the script of singleJobScripts, and returns the number of uncounted claims of the queue's only job.
func (e interceptedExample) requireSingleAttempt(intercept func(interceptedCall)) uint32 {
	result := e.start(intercept, singleJobScripts[e.interpreter]).wait()
	require.Zero(e.t, result.exitCode, "%s", result)
	job := e.requireEndedJobs()[0]
	require.Equal(e.t, jobqueue.Finished, job.State)
	require.EqualValues(e.t, 1, job.Attempt)
	return job.UncountedClaims
}

func TestExampleWorkersKeepTheReleaseOfAnEarlierClaim(t *testing.T) {
	runForEachInterpreter(t, func(t *testing.T, e interceptedExample) {
		job := e.enqueueJob(jobqueue.Job{Payload: []byte("not JSON"), MaxAttempts: 2})
		putJob := func(txn *primakv.Txn) error {
			return txn.Put(layout.Keys(queuePrefix).AppendJob(nil, job.ID[:]), layout.AppendJob(nil, layout.Job(job)))
		}
		job.Attempt = 1
		e.requireCommit(putJob)
		job.State, job.UncountedClaims = jobqueue.Running, 1
		e.start(func(call interceptedCall) {
			if call.isCommit(2) { // The retry.
				e.commitInProxy(putJob)
			}
			call.forward(call.writer)
		}, workerScripts[e.interpreter], "run")
		waitUntil(t, "the job is dead", func() bool { return e.getJob(job.ID).State == jobqueue.Dead })
		dead := e.requireEndedJobs()[0]
		assert.Equal(t, [2]uint32{2, 1}, [2]uint32{dead.Attempt, dead.UncountedClaims})
		assert.True(t, dead.ReadyAt.After(dead.EndedAt), "a further release would need the retry delay")
	})
}

// requireReleaseOfLastAttempt calls revoke before the worker gets the response to its claim of a job's only attempt.
func (e interceptedExample) requireReleaseOfLastAttempt(revoke func(jobqueue.ID, time.Duration)) {
	job := e.enqueueJob(jobqueue.Job{MaxAttempts: 1})
	require.NotZero(e.t, e.requireSingleAttempt(func(call interceptedCall) {
		if !call.isCommit(1) {
			call.forward(call.writer)
			return
		}
		response := httptest.NewRecorder()
		call.forward(response)
		revoke(job.ID, 0)
		call.writer.Header().Set("Content-Type", "application/json")
		_, _ = response.Body.WriteTo(call.writer)
	}))
}

func TestExampleWorkersReleaseARevokedClaim(t *testing.T) {
	runForEachInterpreter(t, func(_ *testing.T, e interceptedExample) {
		e.requireReleaseOfLastAttempt(e.revokeLease)
	})
}

func TestExampleWorkersReleaseAClaimThatThePreviousReleaseRevoked(t *testing.T) {
	runForEachInterpreter(t, func(_ *testing.T, e interceptedExample) {
		e.requireReleaseOfLastAttempt(e.revokeLeaseWithoutList)
	})
}

// revokeLeaseWithoutList does what the previous release's RequeueStalled does.
func (e interceptedExample) revokeLeaseWithoutList(id jobqueue.ID, clockOffset time.Duration) {
	e.revokeLease(id, clockOffset)
	e.commitInProxy(func(txn *primakv.Txn) error { return txn.Delete(layout.Keys(queuePrefix).AppendRevocations(nil, id)) })
}

// Another worker's claim writes the record that the aborted one would have written.
func TestExampleWorkersReleaseNoAbortedClaim(t *testing.T) {
	runForEachInterpreter(t, func(t *testing.T, e interceptedExample) {
		job := e.enqueueJob(jobqueue.Job{MaxAttempts: 1})
		var isUnavailable atomic.Bool
		abortAnswered := make(chan struct{})
		reportAbort := sync.OnceFunc(func() { close(abortAnswered) })
		worker := e.start(func(call interceptedCall) {
			if call.isCommit(1) {
				isUnavailable.Store(true)
				_, err := e.WaitAndClaim(t.Context(), e.client, queueTenant, 1)
				assert.NoError(t, err)
				e.revokeLeaseWithoutList(job.ID, time.Hour)
			} else if call.method == "Wait" { // The worker has left the claim.
				isUnavailable.Store(false)
			}
			if isUnavailable.Load() && slices.Contains([]string{"Commit", "Abort", "GetOutcome"}, call.method) {
				call.respondWithError("unavailable")
			} else if call.forward(call.writer); call.method == "Abort" {
				reportAbort()
			}
		}, singleJobScripts[e.interpreter])
		select {
		case <-abortAnswered:
		case <-newContext(t).Done():
			t.Fatal("the worker has not aborted its claim")
		}
		e.enqueueJob(jobqueue.Job{}) // A release takes fewer calls than this job.
		result := worker.wait()
		require.Zero(t, result.exitCode, "%s", result)
		stored := e.getJob(job.ID)
		require.Equal(t, jobqueue.Dead, stored.State)
		require.Zero(t, stored.UncountedClaims)
	})
}

func TestExampleWorkersUncountNoOtherAttemptAfterAnExpiredOutcome(t *testing.T) {
	runForEachInterpreter(t, func(t *testing.T, e interceptedExample) {
		job := e.enqueueJob(jobqueue.Job{MaxAttempts: 1})
		outcomeExpired := make(chan struct{})
		worker := e.start(func(call interceptedCall) {
			if !call.isCommit(1) {
				call.forward(call.writer)
				return
			}
			_, err := e.WaitAndClaim(t.Context(), e.client, queueTenant, 1)
			assert.NoError(t, err)
			e.revokeLeaseWithoutList(job.ID, time.Hour)
			call.respondWithError("out_of_range")
			close(outcomeExpired)
		}, singleJobScripts[e.interpreter])
		select {
		case <-outcomeExpired:
		case <-newContext(t).Done():
			t.Fatal("the worker has not sent the Commit of its claim")
		}
		e.enqueueJob(jobqueue.Job{}) // A release takes fewer calls than this job.
		result := worker.wait()
		require.Zero(t, result.exitCode, "%s", result)
		stored := e.getJob(job.ID)
		require.Equal(t, jobqueue.Dead, stored.State)
		require.Zero(t, stored.UncountedClaims)
	})
}

func TestExampleWorkersReleaseAClaimOfUnknownOutcome(t *testing.T) {
	runForEachInterpreter(t, func(t *testing.T, e interceptedExample) {
		e.enqueueJob(jobqueue.Job{MaxAttempts: 1})
		var isUnavailable atomic.Bool
		require.NotZero(t, e.requireSingleAttempt(func(call interceptedCall) {
			if call.isCommit(1) {
				call.forward(httptest.NewRecorder())
				isUnavailable.Store(true)
			} else if call.method == "Wait" { // The worker has left the claim.
				isUnavailable.Store(false)
			}
			if isUnavailable.Load() && slices.Contains([]string{"Commit", "Abort", "GetOutcome"}, call.method) {
				call.respondWithError("unavailable")
			} else {
				call.forward(call.writer)
			}
		}))
	})
}

func TestExampleWorkersRepeatAfterAFullDisk(t *testing.T) {
	runForEachInterpreter(t, func(_ *testing.T, e interceptedExample) {
		e.enqueueJob(jobqueue.Job{MaxAttempts: 1})
		e.requireSingleAttempt(func(call interceptedCall) {
			if call.isCommit(1) || call.isCommit(3) { // The first claim, and the first commit under its lease.
				call.writer.Header().Set("Primakv-Disk-Full", "true")
				call.respondWithError("resource_exhausted")
			} else {
				call.forward(call.writer)
			}
		})
	})
}

func TestExampleProducersSurviveTheLossOfThePartitionCount(t *testing.T) {
	runForEachInterpreter(t, func(t *testing.T, e interceptedExample) {
		const jobCount = 30
		countKey := layout.Keys(queuePrefix).PartitionCount(queueTenant)
		e.requireCommit(func(txn *primakv.Txn) error { return txn.Put(countKey, layout.EncodeInteger(100)) })
		e.cli = e.cli.withInput(strings.Repeat("[]\n", jobCount))
		result := e.start(func(call interceptedCall) {
			if call.isCommit(1) {
				e.commitInProxy(func(txn *primakv.Txn) error { return txn.Delete(countKey) })
			}
			call.forward(call.writer)
		}, workerScripts[e.interpreter], "enqueue").wait()
		require.Zero(t, result.exitCode, "%s", result)
		require.Equal(t, jobqueue.Counts{jobqueue.Ready: jobCount}, e.getCounts())
	})
}

func TestWaitingExampleWorkersFindARestoredQueueOfTheFirstVersion(t *testing.T) {
	runForEachExample(t, func(t *testing.T, queue sharedQueue, startWorker func() exampleWorker) {
		worker := startWorker()
		waitUntil(t, "the worker waits on a watch", worker.proxy.isClientWaiting)
		queue.requireCommit(func(txn *primakv.Txn) error {
			return legacyqueue.Enqueue(txn, queuePrefix, jobqueue.Job{ID: jobqueue.ID{15: 99}, Tenant: queueTenant, Payload: []byte(`["found"]`)}, 99)
		})
		worker.waitForOutput("found")
	})
}

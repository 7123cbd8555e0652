package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/queueservice"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/slowtest"
)

// version5Commit is the release whose latest cluster version is 5.
const version5Commit = "6de2e5dbf513f64af7f1476278ff6c3441f2c726"

// buildVersion5 returns a directory with the files of version5Commit, and its binary "primakv".
func buildVersion5(t *testing.T) (directory string) {
	directory = t.TempDir()
	archivePath := filepath.Join(directory, "release.tar")
	for _, command := range [][]string{
		{"git", "-C", "../..", "archive", "--output", archivePath, version5Commit},
		{"tar", "-x", "-f", archivePath, "-C", directory},
		{"go", "-C", directory, "build", "-buildvcs=false", "-o", "primakv", "./cmd/primakv"},
	} {
		output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return directory
}

// upgradedQueue is a queue that the released example workers serve while its cluster is upgraded.
type upgradedQueue struct {
	sharedQueue
	cli              cli
	cluster          *localcluster.Cluster
	releaseDirectory string
	expectedLines    []string // One for each job that must run.
}

func (u *upgradedQueue) startReleasedExample(interpreter, command, input string) *process {
	script := filepath.Join(u.releaseDirectory, strings.TrimPrefix(workerScripts[interpreter], "../.."))
	arguments := append([]string{script, command, queuePrefix, queueTenant}, u.cluster.Endpoints()...)
	return u.cli.withInput(input).startProgram(interpreter, arguments...)
}

func (u *upgradedQueue) generatePayload() string {
	line := fmt.Sprint("job", len(u.expectedLines))
	u.expectedLines = append(u.expectedLines, line)
	return fmt.Sprintf("[%q]", line)
}

// replaceNodes restarts each node with executable, while producers of both releases enqueue.
func (u *upgradedQueue) replaceNodes(executable string) {
	for index := range u.cluster.Endpoints() {
		var producers []*process
		for interpreter := range workerScripts {
			var input strings.Builder
			for range 100 {
				fmt.Fprintln(&input, u.generatePayload())
			}
			producers = append(producers, u.startReleasedExample(interpreter, "enqueue", input.String()))
		}
		u.enqueueJob(jobqueue.Job{Payload: []byte(u.generatePayload()), Deadline: time.Now().Add(time.Hour)})
		require.NoError(u.t, u.cluster.StopNode(index))
		u.cluster.SetExecutable(index, executable)
		require.NoError(u.t, u.cluster.Restart(index))
		require.NoError(u.t, u.cluster.WaitUntilReady(newContext(u.t)))
		for _, producer := range producers {
			result := producer.wait()
			require.Zero(u.t, result.exitCode, "%s", result)
		}
	}
}

func (u *upgradedQueue) waitForFinishedJobs() {
	waitUntil(u.t, "all jobs are finished", func() bool {
		return u.getCounts()[jobqueue.Finished] == int64(len(u.expectedLines))
	})
}

// postEnqueue calls the queue service, and returns the body of its response.
func (u *upgradedQueue) postEnqueue(payload string) string {
	body := fmt.Sprintf(`{"queue": "mail", "jobs": [{"id": "name", "tenant": %q, "payload": %q}]}`, queueTenant, payload)
	url := "http://" + u.cluster.Endpoints()[0] + queueservice.Path + "Enqueue"
	response, err := http.Post(url, "application/json", strings.NewReader(body))
	require.NoError(u.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(u.t, err)
	return string(content)
}

// requireOnlyVersion5Formats takes a queue that no worker serves.
func (u *upgradedQueue) requireOnlyVersion5Formats() {
	t, ctx := u.t, newContext(u.t)
	job := u.enqueueJob(jobqueue.Job{Payload: []byte(u.generatePayload()), Deadline: time.Now().Add(time.Hour)})
	update := func(body func(*primakv.Txn) error) error { return u.client.Update(ctx, body) }
	getError := func(_ any, err error) error { return err }
	for feature, err := range map[string]error{
		"Apply":   u.Apply(ctx, u.client, jobqueue.Operation{Kind: jobqueue.OperationCancel, Job: job})[0].Err,
		"Cancel":  update(func(txn *primakv.Txn) error { return getError(u.Cancel(ctx, txn, job.ID, time.Now())) }),
		"Redrive": update(func(txn *primakv.Txn) error { return getError(u.Redrive(ctx, txn, job.ID, time.Now(), time.Time{})) }),
		"SetTenantLimits": update(func(txn *primakv.Txn) error {
			return u.SetTenantLimits(ctx, txn, queueTenant, jobqueue.TenantLimits{IsPaused: true})
		}),
		"all tenants": getError(u.ClaimJobs(ctx, u.client, jobqueue.ClaimOptions{})),
		"request ID":  getError(u.ClaimJobs(ctx, u.client, jobqueue.ClaimOptions{Tenant: queueTenant, RequestID: "request"})),
		"Maintain":    u.Maintain(ctx, u.client, jobqueue.MaintenanceOptions{}),
		"RunWorkers":  u.RunWorkers(ctx, u.client, jobqueue.WorkerOptions{}, func(context.Context, jobqueue.ClaimedJob) error { return nil }),
	} {
		require.ErrorIs(t, err, primakv.ErrUpgradeNotFinalized, feature)
	}
	require.Regexp(t, `"failed_precondition".*upgrade finalize`, u.postEnqueue("[]"))
	u.cli.requireFailure(exitFailure, "upgrade finalize", "queue", "configure", "mail")

	claimed, err := u.ClaimJobs(ctx, u.client, jobqueue.ClaimOptions{Tenant: queueTenant})
	require.NoError(t, err)
	require.NoError(t, u.ReleaseClaim(ctx, u.client, jobqueue.ClaimOptions{}, claimed))
	require.NoError(t, u.Repair(ctx, u.client))
	u.requireCommit(func(txn *primakv.Txn) error {
		for _, pair := range collectValues(t, txn.Scan(ctx, nil, nil, primakv.ScanOptions{})) {
			key := strings.TrimPrefix(string(pair.Key), queuePrefix)
			require.NotRegexp(t, `^(_primakv/|}{x|}}|}{p}|{r[^}]*}.?$)`, key, "configuration, timer, claim record, limits or header")
			if key[0] == 'j' {
				require.LessOrEqual(t, pair.Value[0], byte(2), "version of the record %q", key)
			}
		}
		return nil
	})
}

// applyVersion6Operations leaves a Ready job after each operation that has a receipt, and returns their repetitions.
func (u *upgradedQueue) applyVersion6Operations() (repetitions []jobqueue.Operation) {
	ctx := newContext(u.t)
	for _, kinds := range [][]jobqueue.OperationKind{
		{jobqueue.OperationRetry}, {jobqueue.OperationRelease}, {jobqueue.OperationCancel, jobqueue.OperationRedrive},
	} {
		// Each job is older than those that the earlier operations have left.
		readyAt := time.Unix(int64(100-len(repetitions)), 0)
		job := u.enqueueJob(jobqueue.Job{Payload: []byte(u.generatePayload()), ReadyAt: readyAt, Deadline: time.Now().Add(time.Hour)})
		claimed, err := u.ClaimJobs(ctx, u.client, jobqueue.ClaimOptions{Tenant: queueTenant, ReadyBy: readyAt})
		require.NoError(u.t, err)
		require.Equal(u.t, job.ID, claimed[0].Job.ID)
		for _, kind := range kinds {
			operation := jobqueue.Operation{Kind: kind, Job: job, Lease: claimed[0].Lease, RequestID: "request"}
			require.NoError(u.t, u.Apply(ctx, u.client, operation)[0].Err)
			repetitions = append(repetitions, operation)
		}
	}
	return repetitions
}

func TestReleasedExamplesRunEachJobOnceThroughAnUpgrade(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	skipUnlessInstalled(t, "python3", "node")
	releaseDirectory, dataDirectory := buildVersion5(t), t.TempDir()
	releasedBinary := filepath.Join(releaseDirectory, "primakv")
	printLogsOnFailure(t, dataDirectory)
	cluster, err := localcluster.Start(newContext(t), localcluster.Config{Executable: releasedBinary, DataDirectory: dataDirectory, ShardCount: 4})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	u := &upgradedQueue{
		sharedQueue: openSharedQueue(t, cluster.Endpoints()), cli: newCLI(t).withEndpoints(cluster.Endpoints()...),
		cluster: cluster, releaseDirectory: releaseDirectory,
	}
	var lines []string
	// runWorkers runs the released workers of interpreters during step, and until no job is left.
	runWorkers := func(step func(), interpreters ...string) {
		var workers []*process
		for _, interpreter := range interpreters {
			workers = append(workers, u.startReleasedExample(interpreter, "run", ""))
		}
		step()
		u.waitForFinishedJobs()
		for _, worker := range workers {
			result := worker.stop(syscall.SIGTERM)
			require.Empty(t, result.stderr)
			lines = append(lines, strings.Fields(result.stdout)...)
		}
	}

	runWorkers(func() { u.replaceNodes(binaryPath) }, "python3", "node")
	u.requireOnlyVersion5Formats()
	runWorkers(func() {
		u.replaceNodes(releasedBinary)
		u.replaceNodes(binaryPath)
		u.cli.requireSuccess("upgrade", "finalize")
		require.NotContains(t, u.postEnqueue(u.generatePayload()), "error")
	}, "python3", "node")

	for interpreter := range workerScripts {
		repetitions := u.applyVersion6Operations()
		runWorkers(func() {}, interpreter)
		u.cli.requireSuccess("queue", "limit", "mail", queueTenant, "--max-running", "10") // The next worker meets headers.
		for _, result := range u.Apply(newContext(t), u.client, repetitions...) {
			require.NoError(t, result.Err)
			require.True(t, result.IsRepeated, "%s must keep the receipts", interpreter)
		}
	}
	require.ElementsMatch(t, u.expectedLines, lines)
	isUnfinished := func(job jobqueue.Job) bool { return job.State != jobqueue.Finished }
	require.False(t, slices.ContainsFunc(u.requireEndedJobs(), isUnfinished))
}

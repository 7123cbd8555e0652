package blackbox

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

var (
	loadDuration      = flag.Duration("duration", 8*time.Second, "time after which TestHistory starts no further fault")
	seed              = flag.Uint64("seed", 1, "seed of the transactions and the faults")
	workerCount       = flag.Uint64("workers", 16, "number of concurrent workers")
	maxOutage         = flag.Duration("max-outage", 2*time.Second, "longest fault; above 10s it exceeds the retention of old versions")
	updaterCount      = flag.Uint64("updaters", 16, "number of additional workers that call only Update, on one client; thousands overload it")
	coldKeyCount      = flag.Int("cold-keys", 1000, "number of 1 KiB values that TestHistory loads for the updaters")
	historyShardCount = flag.Int("shards", 8, "number of shards in TestHistory; only a node that leads none takes over from an overloaded one")
	memoryLimit       = flag.String("memory-limit", "512MiB", "--memory-limit of each node")
	binaryPath        = flag.String("binary", "", "primakv command to check (default: build ../../cmd/primakv)")
)

// livenessTimeout bounds every wait for progress. It detects a hang, and is not a latency limit.
const livenessTimeout = 2 * time.Minute

func TestMain(m *testing.M) {
	flag.Parse()
	os.Exit(runTests(m))
}

func runTests(m *testing.M) int {
	if *binaryPath != "" {
		return m.Run()
	}
	directory, err := os.MkdirTemp("", "blackbox-binary-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	*binaryPath = filepath.Join(directory, "primakv")
	if output, err := exec.Command("go", "build", "-o", *binaryPath, "../../cmd/primakv").CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build primakv: %v\n%s", err, output)
		return 1
	}
	return m.Run()
}

// listSourceDirectories makes the binary's sources inputs of the test cache, which tracks only the
// files that a running test opens.
var listSourceDirectories = sync.OnceValue(func() error {
	visit := func(_ string, _ fs.DirEntry, err error) error { return err }
	return errors.Join(filepath.WalkDir("../../cmd", visit), filepath.WalkDir("../../internal", visit), filepath.WalkDir("../../jobqueue", visit),
		filepath.WalkDir("../../api", visit))
})

type commandResult struct {
	stdout, stderr string
	exitCode       int
}

// runCommand runs primakv with no environment variable but PRIMAKV_ENDPOINTS and PRIMAKV_CERT_DIR.
func (c *cluster) runCommand(stdin string, arguments ...string) commandResult {
	ctx, cancel := context.WithTimeout(context.Background(), livenessTimeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, *binaryPath, arguments...)
	command.Env = []string{"PRIMAKV_ENDPOINTS=" + strings.Join(c.getEndpoints(), ","), "PRIMAKV_CERT_DIR=" + c.certificates.adminDirectory}
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(stdin), &stdout, &stderr
	if err := command.Run(); err != nil {
		fmt.Fprintln(&stderr, err)
	}
	return commandResult{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// waitUntil calls check until it returns nil.
func waitUntil(t *testing.T, condition string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(livenessTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("wait until %s: %v", condition, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

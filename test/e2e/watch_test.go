package e2e

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func testWatch(t *testing.T, cli cli) {
	cli.requireSuccess("put", "watched/a", "1")
	watcher, singleWatcher := cli.start("watch", "--prefix", "watched/"), cli.start("watch", "--prefix", "watched/", "--once", "--json")
	watcher.waitForOutput("watched/a\t1\n")
	singleWatcher.waitForOutput("watched/a")

	cli.requireSuccess("put", "watched/b", "2")
	watcher.waitForOutput("watched/b\t2\n")
	result := singleWatcher.wait()
	require.Zero(t, result.exitCode, result)
	require.Equal(t, `{"key":"watched/a","value":"1"}`+"\n"+`{"key":"watched/b","value":"2"}`+"\n", result.stdout)

	cli.requireSuccess("delete", "watched/a")
	cli.requireSuccess("put", "watched/b", "3")
	watcher.waitForOutput("watched/b\t3\n")
	require.Equal(t, "watched/a\t1\nwatched/b\t2\nwatched/a\nwatched/b\t3\n", watcher.stop(syscall.SIGINT).stdout)
	cli.requireFailure(exitUsage, "is not below", "watch", "--start", "b", "--end", "a")
}

package blackbox

import (
	"os"
	"path/filepath"
	"strings"
)

func (f fixture) expectExitCode(expected int, stdin string, arguments ...string) string {
	f.Helper()
	result := f.cluster.runCommand(stdin, arguments...)
	if result.exitCode != expected {
		f.Errorf("primakv %.40q exited with %d, expected %d: %s", arguments, result.exitCode, expected, result.stderr)
	}
	return result.stdout
}

func testCommandExitCodes(f fixture) {
	const binaryValue = "\x00\xff\n"
	f.expectExitCode(0, binaryValue, "put", "command/binary")
	if actual := f.expectExitCode(0, "", "get", "command/binary"); actual != binaryValue {
		f.Errorf("get printed %q, expected %q", actual, binaryValue)
	}
	f.expectExitCode(2, "put command/a 1\nadd command/b text\ncommit\n", "txn")
	f.expectExitCode(3, "", "get", "command/a")
	f.expectExitCode(2, "", "put", "", "value")
	f.expectExitCode(2, strings.Repeat("v", 1<<20+1), "put", "command/a")
	f.expectExitCode(2, "", "put", "--encoding", "hex", "0g", "00")
	f.expectExitCode(2, "", "resolve", "malformed")
	f.expectExitCode(1, "", "init", "--nodes", "3", "--shards", "8")
	f.expectExitCode(1, "", "node", "remove", f.cluster.members[0].address) // Three nodes must remain.
	f.expectExitCode(4, "", "get", "k", "--timeout", "200ms", "--endpoints", f.cluster.reserveAddresses(1)[0])

	txn := f.begin(makePut("command/locked", "1"))
	_, err := txn.Prepare(f.ctx)
	requireNoError(f.T, err)
	if output := f.expectExitCode(0, "", "locks"); !strings.Contains(output, txn.ID().String()) {
		f.Errorf("locks printed %q, expected %v", output, txn.ID())
	}
	f.expectExitCode(4, "", "get", "command/locked", "--timeout", "200ms")
	f.expectExitCode(0, "", "abort", txn.ID().String())
	f.expectExitCode(3, "", "get", "command/locked")
	txn = f.begin(makePut("command/committed", "1"))
	requireNoError(f.T, txn.Commit(f.ctx))
	f.expectExitCode(5, "", "abort", txn.ID().String())
}

func testBackupRefusals(f fixture) {
	f.commit(makePut("backup/a", "1"))
	path := filepath.Join(f.TempDir(), "backup.pkv")
	f.expectExitCode(0, "", "backup", path)
	if f.cluster.run("backup", path).exitCode == 0 {
		f.Error("backup overwrote an existing file")
	}
	f.expectExitCode(0, "", "restore", "--verify-only", path)
	f.expectExitCode(1, "", "restore", path) // The cluster is not empty.
	content, err := os.ReadFile(path)
	requireNoError(f.T, err)
	requireNoError(f.T, os.WriteFile(path, content[:len(content)-1], 0o600))
	f.expectExitCode(2, "", "restore", path)
	content[len(content)/2] ^= 1
	requireNoError(f.T, os.WriteFile(path, content, 0o600))
	f.expectExitCode(2, "", "restore", path)
}

package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryCommandHasHelpWithAnExample(t *testing.T) {
	cli := newCLI(t)
	require.Contains(t, cli.requireSuccess("--help"), "Exit codes:")
	for _, command := range []string{
		"demo", "local", "server", "init", "get", "put", "delete", "scan", "txn", "status", "locks", "resolve", "abort",
		"recover", "cert ca", "cert node", "cert admin", "cert client", "node drain", "node remove", "upgrade finalize", "version",
		"backup", "restore", "bench",
	} {
		require.Contains(t, cli.requireSuccess(append(strings.Fields(command), "--help")...), "Examples:", command)
	}
}

func TestVersionAndCompletion(t *testing.T) {
	cli := newCLI(t)
	require.Regexp(t, `^primakv \S+ go1\.`, cli.requireSuccess("version"))
	require.NotEmpty(t, decodeLastLine[map[string]string](t, cli.withVariable("PRIMAKV_JSON", "true").requireSuccess("version"))["version"])
	for _, shell := range []string{"bash", "zsh", "fish"} {
		require.Contains(t, cli.requireSuccess("completion", shell), "primakv")
	}
	require.Contains(t, cli.requireSuccess("__complete", "get", "--encoding", ""), "base64")
}

// The endpoint has no listener, so exitUsage also shows that the input is checked before any request.
func TestInvalidInputIsAUsageError(t *testing.T) {
	cli, directory := newCLI(t), t.TempDir()
	for _, test := range []struct{ commandLine, input, message string }{
		{"gte key", "", "Did you mean this?\n  get\n"},
		{"node drian 1", "", "unknown command"},
		{"get", "", "missing argument KEY"},
		{"put key", "", "missing argument VALUE"},
		{"put 6b --encoding hex", "\r\n", "missing argument VALUE"},
		{"put key two words", "", `unexpected argument "words"`},
		{"get key --color", "", "unknown flag"},
		{"get key --endpoints localhost", "", "host:port"},
		{"get key --endpoints=", "", "--endpoints is empty"},
		{"get key --timeout 0s", "", "positive duration"},
		{"get key --encoding rot13", "", "text, hex or base64"},
		{"get xyz --encoding hex", "", "not valid hex"},
		{"get key --cert-dir " + directory, "", "--cert-dir"},
		{"get " + strings.Repeat("k", 8<<10+1), "", "key is too large"},
		{"put key", strings.Repeat("v", 1<<20+1), "value is too large"},
		{"put key", strings.Repeat("v", 4<<20), "too large"},
		{"scan --prefix a --start b", "", "prefix"},
		{"scan --limit -1", "", "--limit"},
		{"txn", "put a 1\nfrobnicate\n", "line 2"},
		{"txn", "\xff\xfeg\x00e\x00t\x00", "UTF-16"},
		{"resolve nonsense", "", "nonsense"},
		{"abort", "", "missing argument TXN_ID"},
		{"cert ca --cert-dir=", "", "non-empty"},
		{"cert node --cert-dir " + directory, "", "missing argument HOST\n"},
		{"cert node host1 host2:7400 --cert-dir " + directory, "", `invalid host "host2:7400"`},
		{"local --data-dir=", "", "non-empty"},
		{"bench claim --cpu-profile " + directory + "/absent/profile --output " + directory + "/result", "", "--cpu-profile"},
		{"init --nodes 3", "", `"shards" not set`},
		{"recover --lost 1 --acknowledge", "", "none of the others can be"},
		{"server", "", `"data-dir" not set`},
		{"server --memory-limit lots --data-dir " + directory, "", "positive size"},
		{"server --listen 7400 --data-dir " + directory, "", "host:port"},
		{"local --nodes 0 --data-dir " + directory, "", "integer from 1"},
		{"local --memory-limit 1MiB --base-port 0 --data-dir " + directory + "/cluster", "", "below the minimum"},
		{"local --base-port 65535 --data-dir " + directory, "", "exceed port 65535"},
	} {
		result := cli.withInput(test.input).requireFailure(exitUsage, test.message, strings.Fields(test.commandLine)...)
		require.Empty(t, result.stdout)
	}
	require.NoFileExists(t, directory+"/result")
	require.NoDirExists(t, directory+"/cluster")
	cli.withVariable("PRIMAKV_TIMEOUT", "soon").requireFailure(exitUsage, "PRIMAKV_TIMEOUT", "get", "key")
	require.NotContains(t, cli.requireFailure(exitUsage, `\x1b`, "get", "--\x1b[2J").stderr, "\x1b")
}

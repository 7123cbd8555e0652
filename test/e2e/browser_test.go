package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/subprocess"
)

// browser is one page of a headless Chromium, controlled by the DevTools protocol on two pipes.
type browser struct {
	t         *testing.T
	commands  *os.File
	replies   *os.File
	reader    *bufio.Reader // Reads replies.
	lastID    int
	sessionID string
	// errorEvents holds the page's exceptions and its failed or blocked requests.
	errorEvents []string
}

// findChromium skips the test if the browser is not installed.
func findChromium(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("chromium is not on PATH")
	return ""
}

func openBrowser(t *testing.T, executable, url string) *browser {
	// Chromium's child processes may still write to the profile while it is removed.
	profileDirectory, err := os.MkdirTemp("", "primakv-chromium-")
	require.NoError(t, err)
	command := exec.Command(executable, "--headless", "--remote-debugging-pipe", "--user-data-dir="+profileDirectory, "--disable-gpu",
		"--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync")
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox")
	}
	commandReader, commandWriter, err := os.Pipe()
	require.NoError(t, err)
	replyReader, replyWriter, err := os.Pipe()
	require.NoError(t, err)
	command.ExtraFiles = []*os.File{commandReader, replyWriter}
	chromium, err := subprocess.Start(command)
	require.NoError(t, err)
	commandReader.Close()
	replyWriter.Close()
	t.Cleanup(func() {
		commandWriter.Close() // Chromium exits at the end of its input.
		chromium.WaitOrKill(hangTimeout)
		replyReader.Close()
		_ = os.RemoveAll(profileDirectory)
	})

	b := &browser{t: t, commands: commandWriter, replies: replyReader, reader: bufio.NewReader(replyReader)}
	target := b.callMethod("Target.createTarget", map[string]any{"url": "about:blank"})
	b.sessionID = b.callMethod("Target.attachToTarget", map[string]any{"targetId": target.TargetID, "flatten": true}).SessionID
	b.callMethod("Runtime.enable", nil)
	b.callMethod("Log.enable", nil)
	b.callMethod("Page.navigate", map[string]any{"url": url})
	return b
}

// methodResult has the fields of all methods that the tests call.
type methodResult struct {
	TargetID  string
	SessionID string
	Result    struct{ Value string }
}

func (b *browser) callMethod(method string, parameters map[string]any) methodResult {
	b.t.Helper()
	b.lastID++
	encoded, err := json.Marshal(struct {
		ID         int            `json:"id"`
		SessionID  string         `json:"sessionId,omitempty"`
		Method     string         `json:"method"`
		Parameters map[string]any `json:"params,omitempty"`
	}{b.lastID, b.sessionID, method, parameters})
	require.NoError(b.t, err)
	_, err = b.commands.Write(append(encoded, 0))
	require.NoError(b.t, err)
	require.NoError(b.t, b.replies.SetReadDeadline(time.Now().Add(hangTimeout)))
	for {
		text, err := b.reader.ReadString(0)
		require.NoError(b.t, err, "read the reply to %s", method)
		var message struct {
			ID     int
			Method string
			Result methodResult
			Error  struct{ Message string }
		}
		require.NoError(b.t, json.Unmarshal([]byte(strings.TrimSuffix(text, "\x00")), &message))
		if message.ID == b.lastID {
			require.Empty(b.t, message.Error.Message, method)
			return message.Result
		}
		if message.Method == "Runtime.exceptionThrown" || message.Method == "Log.entryAdded" {
			b.errorEvents = append(b.errorEvents, text)
		}
	}
}

// getText returns the visible text of the elements that match selector.
func (b *browser) getText(selector string) string {
	b.t.Helper()
	return b.evaluateScript(fmt.Sprintf(`[...document.querySelectorAll(%q)].map((element) => element.innerText).join("\n")`, selector))
}

// evaluateScript returns the value of a JavaScript expression, which must be a string or undefined.
func (b *browser) evaluateScript(expression string) string {
	b.t.Helper()
	return b.callMethod("Runtime.evaluate", map[string]any{"expression": expression}).Result.Value
}

// waitForText waits until the visible text of the elements that match selector matches pattern.
func (b *browser) waitForText(selector, pattern string) {
	b.t.Helper()
	var text string
	defer func() {
		if b.t.Failed() {
			b.t.Logf("text of %s: %q, errors: %q", selector, text, b.errorEvents)
		}
	}()
	expression := regexp.MustCompile(pattern)
	waitUntil(b.t, selector+" matches "+pattern, func() bool {
		text = b.getText(selector)
		return expression.MatchString(text)
	})
}

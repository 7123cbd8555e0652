package blackbox

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// certificates configures mutual TLS. The zero value selects plaintext.
type certificates struct {
	nodeDirectory, adminDirectory string
	clientConfig                  *tls.Config // Has the role "client".
}

// TestMutualTLSHistory is TestManyClientsHistory with a certificate for each role.
func TestMutualTLSHistory(t *testing.T) {
	t.Parallel()
	s := newManyClientsScenario(t)
	s.certificates = createCertificates(t)
	runScenario(t, s)
}

func createCertificates(t *testing.T) certificates {
	directory := t.TempDir()
	for _, arguments := range [][]string{
		{"cert", "ca", "--cert-dir", "ca"},
		{"cert", "node", "--ca-dir", "ca", "--cert-dir", "node", "127.0.0.1"},
		{"cert", "admin", "--ca-dir", "ca", "--cert-dir", "admin"},
		{"cert", "client", "--ca-dir", "ca", "--cert-dir", "client"},
	} {
		command := exec.Command(*binaryPath, arguments...)
		command.Dir, command.Env = directory, []string{}
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("primakv %v: %v\n%s", arguments, err, output)
		}
	}
	keyPair, err := tls.LoadX509KeyPair(filepath.Join(directory, "client/client.crt"), filepath.Join(directory, "client/client.key"))
	requireNoError(t, err)
	authority, err := os.ReadFile(filepath.Join(directory, "client/ca.crt"))
	requireNoError(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{keyPair}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	return certificates{filepath.Join(directory, "node"), filepath.Join(directory, "admin"), config}
}

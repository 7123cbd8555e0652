package security

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// caName is the base name of the CA's files.
const caName = "ca"

func getCertificatePath(directory, name string) string { return filepath.Join(directory, name+".crt") }

func getKeyPath(directory, name string) string { return filepath.Join(directory, name+".key") }

// readPEMFile drops the byte order mark that some editors add.
func readPEMFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return bytes.TrimPrefix(content, []byte("\ufeff")), err
}

func loadKeyPair(directory, name string) (pair tls.Certificate, err error) {
	certificate, certificateErr := readPEMFile(getCertificatePath(directory, name))
	key, keyErr := readPEMFile(getKeyPath(directory, name))
	if err = cmp.Or(certificateErr, keyErr); err == nil {
		pair, err = tls.X509KeyPair(certificate, key)
	}
	if err != nil {
		return pair, fmt.Errorf("load %s.crt and %s.key from %s: %w", name, name, directory, err)
	}
	return pair, nil
}

// loadCAs returns the certificates in ca.crt, which has several while a CA is being replaced.
func loadCAs(directory string) (*x509.CertPool, error) {
	path := getCertificatePath(directory, caName)
	content, err := readPEMFile(path)
	if err != nil {
		return nil, fmt.Errorf("load the CA certificate: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return pool, nil
}

// installCA writes ca to ca.crt in directory, unless that file already contains it.
func installCA(directory string, ca *x509.Certificate) error {
	path := getCertificatePath(directory, caName)
	installed, err := loadCAs(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return createPEMFile(path, 0o644, "CERTIFICATE", ca.Raw)
	}
	if err != nil {
		return err
	}
	if _, err := ca.Verify(x509.VerifyOptions{Roots: installed}); err != nil {
		return fmt.Errorf("%s belongs to another CA or has expired: %w", path, err)
	}
	return nil
}

// writeKeyPair creates both files or neither.
func writeKeyPair(directory, name string, certificate []byte, key crypto.Signer) error {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode %s key: %w", name, err)
	}
	keyPath := getKeyPath(directory, name)
	if err := createPEMFile(keyPath, 0o600, "PRIVATE KEY", encodedKey); err != nil {
		return err
	}
	if err := createPEMFile(getCertificatePath(directory, name), 0o644, "CERTIFICATE", certificate); err != nil {
		return errors.Join(err, os.Remove(keyPath))
	}
	return nil
}

// createPEMFile fails with fs.ErrExist if path exists, and leaves no partial file.
func createPEMFile(path string, mode fs.FileMode, blockType string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("refusing to overwrite %s: %w", path, fs.ErrExist)
	}
	if err != nil {
		return err
	}
	if err := errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: content}), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

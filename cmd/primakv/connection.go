package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/security"
)

const defaultAddress = "127.0.0.1:7400"

// connectionFlags are the flags of every command that talks to a cluster.
type connectionFlags struct {
	endpoints            []string
	certificateDirectory string
	json                 bool
}

// addConnectionFlags registers --endpoints, --cert-dir and --json on command and its subcommands.
func addConnectionFlags(command *cobra.Command) *connectionFlags {
	connection := &connectionFlags{endpoints: []string{defaultAddress}}
	flags := command.PersistentFlags()
	flags.Var(&addressList{target: &connection.endpoints}, "endpoints", "comma-separated host:port `addresses` of any nodes")
	addCertificateDirectoryFlag(flags, &connection.certificateDirectory)
	addJSONFlag(flags, &connection.json)
	return connection
}

// openClient connects a transactional client, which the caller closes.
func (c *connectionFlags) openClient(ctx context.Context) (*primakv.Client, error) {
	tlsConfig, err := c.validateAndLoadTLS()
	if err != nil {
		return nil, err
	}
	client, err := primakv.Open(ctx, primakv.Config{Endpoints: c.endpoints, TLS: tlsConfig})
	if err != nil {
		return nil, fmt.Errorf("%w\nCheck --endpoints %s and, for a cluster with TLS, --cert-dir; or start a cluster with 'primakv local'",
			err, strings.Join(c.endpoints, ","))
	}
	return client, nil
}

// dialAdmin returns an administrative client, which the caller closes.
func (c *connectionFlags) dialAdmin() (*admin.Client, error) {
	tlsConfig, err := c.validateAndLoadTLS()
	if err != nil {
		return nil, err
	}
	return admin.Dial(c.endpoints, tlsConfig), nil
}

// validateAndLoadTLS checks the endpoints and returns the TLS configuration, or nil without --cert-dir.
func (c *connectionFlags) validateAndLoadTLS() (*tls.Config, error) {
	if len(c.endpoints) == 0 {
		return nil, newUsageError("--endpoints is empty")
	}
	if err := validateAddresses("--endpoints", c.endpoints...); err != nil {
		return nil, err
	}
	return loadTLS(c.certificateDirectory, security.LoadClientConfig)
}

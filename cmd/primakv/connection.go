package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/primakv/primakv"
)

const defaultAddress = "127.0.0.1:7400"

// connectionFlags are the flags of every command that talks to a cluster.
type connectionFlags struct {
	endpoints            []string
	certificateDirectory string
	connectTimeout       time.Duration
	json                 bool
}

// addConnectionFlags registers --endpoints, --cert-dir, --connect-timeout and --json on command and
// its subcommands.
func addConnectionFlags(command *cobra.Command) *connectionFlags {
	connection := &connectionFlags{}
	flags := command.PersistentFlags()
	flags.StringSliceVar(&connection.endpoints, "endpoints", []string{defaultAddress}, "comma-separated host:port `addresses` of any nodes")
	flags.DurationVar(&connection.connectTimeout, "connect-timeout", 3*time.Second, "time limit for reaching the cluster")
	addCertificateDirectoryFlag(flags, &connection.certificateDirectory)
	addJSONFlag(flags, &connection.json)
	return connection
}

// openClient connects a transactional client, which the caller closes.
func (c *connectionFlags) openClient(ctx context.Context) (*primakv.Client, error) {
	if err := validateAddresses("--endpoints", c.endpoints...); err != nil {
		return nil, err
	}
	tlsConfig, err := c.loadClientTLS()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.connectTimeout)
	defer cancel()
	client, err := primakv.Open(ctx, primakv.Config{Endpoints: c.endpoints, TLS: tlsConfig})
	if err != nil {
		return nil, fmt.Errorf("cannot reach a cluster at %s: %w", strings.Join(c.endpoints, ","), err)
	}
	return client, nil
}

func (c *connectionFlags) loadClientTLS() (*tls.Config, error) {
	return nil, nil
}

package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/test/knownbug"
)

// startOnlySurvivor returns the running node of a cluster of three, and the configuration of a recovery without the others.
func startOnlySurvivor(t *testing.T) (*Server, generation.Config) {
	var servers []*Server
	var join []string
	for range 3 {
		config := newConfig(t)
		config.Join, config.RuntimeDirectory = join, t.TempDir()
		servers = append(servers, startServer(t, config))
		join = []string{servers[0].Address()}
	}
	initCluster(t, servers[0], len(servers))
	config := generation.Config{AcceptsDataLoss: true}
	for _, server := range servers[1:] {
		require.NoError(t, server.Close())
		config.LostNodes = append(config.LostNodes, server.Address())
	}
	return servers[0], config
}

func runRecovery(t *testing.T, server *Server, config generation.Config) (err error) {
	runAsAdmin(t, server, func(client *admin.Client, ctx context.Context) error {
		_, err = client.Recover(ctx, config)
		return nil
	})
	return err
}

func findEngineManifest(t *testing.T, config Config) string {
	paths, err := filepath.Glob(filepath.Join(config.DataDirectory, storeDirectoryName, engineDirectoryName, "MANIFEST-*"))
	require.NoError(t, err)
	return slices.Max(paths)
}

func overwriteFileStart(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString("damaged!")
	return errors.Join(err, file.Close())
}

func TestRecoverReportsNoSuccessBesideADamagedManifest(t *testing.T) {
	for name, damage := range map[string]func(path string) error{"overwritten": overwriteFileStart, "deleted": os.Remove} {
		t.Run(name, func(t *testing.T) {
			survivor, config := startOnlySurvivor(t)
			require.NoError(t, damage(findEngineManifest(t, survivor.config)))
			var failure *generation.VerificationError
			require.ErrorAs(t, runRecovery(t, survivor, config), &failure)
			require.Contains(t, failure.DamagedShards, uint32(0))
		})
	}
}

// See journal/bug-recover-trusts-an-unverified-copy.md.
func TestOnlyCopyAfterARecoveryStaysInPlace(t *testing.T) {
	survivor, recoveryConfig := startOnlySurvivor(t)
	require.NoError(t, runRecovery(t, survivor, recoveryConfig))
	require.NoError(t, survivor.Close())
	config := survivor.config
	config.Listen = survivor.Address()
	require.NoError(t, overwriteFileStart(findEngineManifest(t, config)))
	if server, err := Start(config); err == nil {
		require.NoError(t, server.Close())
	}
	var violation error
	if paths := listDamagedDirectories(t, config); len(paths) > 0 {
		violation = fmt.Errorf("the only copy of all groups was moved to %s", paths[0])
	}
	knownbug.Expect(t, violation)
}

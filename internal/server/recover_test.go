package server

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/generation"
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
	config := generation.Config{AcceptsDataLoss: true, AreLostDisksDestroyed: true}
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

// damageStoppedNode stops server, damages its manifest, and returns the configuration for its restart.
func damageStoppedNode(t *testing.T, server *Server) Config {
	require.NoError(t, server.Close())
	config := server.config
	config.Listen = server.Address()
	require.NoError(t, overwriteFileStart(findEngineManifest(t, config)))
	return config
}

func TestOnlyCopyAfterARecoveryStaysInPlace(t *testing.T) {
	survivor, recoveryConfig := startOnlySurvivor(t)
	require.NoError(t, runRecovery(t, survivor, recoveryConfig))
	config := damageStoppedNode(t, survivor)
	for range 2 { // A refusal keeps the file.
		_, err := Start(config)
		require.ErrorContains(t, err, "may be the only copy")
		require.ErrorContains(t, err, "delete "+survivor.directory.getRecoverySourcePath())
		require.ErrorContains(t, err, "all replicas of this node, including the intact ones")
		require.Empty(t, listDamagedDirectories(t, config))
	}

	require.NoError(t, os.Remove(survivor.directory.getRecoverySourcePath()))
	startServer(t, config)
	require.Len(t, listDamagedDirectories(t, config), 1)
}

func waitUntilRecoverySourceIsCleared(t *testing.T, server *Server) {
	require.Eventually(t, func() bool { return !server.directory.isRecoverySource() }, testTimeout, 10*time.Millisecond)
}

func TestRecoverySourceIsMovedAsideOnceItsGroupsAreReplicated(t *testing.T) {
	survivor, recoveryConfig := startOnlySurvivor(t)
	require.NoError(t, runRecovery(t, survivor, recoveryConfig))
	require.FileExists(t, survivor.directory.getRecoverySourcePath())
	for range 2 {
		config := newConfig(t)
		config.Join, config.RuntimeDirectory = []string{survivor.Address()}, t.TempDir()
		startServer(t, config)
	}
	waitUntilRecoverySourceIsCleared(t, survivor)

	config := damageStoppedNode(t, survivor)
	startServer(t, config)
	require.Len(t, listDamagedDirectories(t, config), 1)
}

func TestRecoverySourceOfAnEarlierProcessIsCleared(t *testing.T) {
	config := createStoppedNode(t, 3)
	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, storeDirectoryName, recoverySourceFileName), nil, 0o600))
	waitUntilRecoverySourceIsCleared(t, startServer(t, config))
}

func TestRecoverReportsNoSuccessWithoutTheFormatMarkerOfTheEngine(t *testing.T) {
	survivor, config := startOnlySurvivor(t)
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(findEngineManifest(t, survivor.config)), "marker.format-version.*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	var failure *generation.VerificationError
	require.ErrorAs(t, runRecovery(t, survivor, config), &failure)
	require.Contains(t, failure.DamagedShards, uint32(0))

	require.NoError(t, survivor.Close())
	_, err = Start(survivor.config)
	require.ErrorIs(t, err, engine.ErrCorrupt)
}

func TestAdviceAfterADiskFailureKeepsAnOnlyCopy(t *testing.T) {
	server := &Server{directory: &dataDirectory{path: t.TempDir()}}
	require.ErrorContains(t, server.explainDiskError(syscall.EIO), "if every shard serves without this node, start it on an empty directory")
}

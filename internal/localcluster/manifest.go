package localcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/primakv/primakv/internal/durable"
)

const (
	manifestName    = "cluster.json"
	manifestVersion = 1
)

// ErrInvalidConfig reports a Config that is out of range or contradicts its DataDirectory.
var ErrInvalidConfig = errors.New("invalid cluster configuration")

// manifest is what a later Start needs to resume a cluster.
type manifest struct {
	Version     int             `json:"version"`
	ShardCount  int             `json:"shard_count"`
	BasePort    int             `json:"base_port"` // 0 if the ports are not consecutive.
	Initialized bool            `json:"initialized"`
	Nodes       []nodeAddresses `json:"nodes"`
}

type nodeAddresses struct {
	Listen    string `json:"listen"`
	Advertise string `json:"advertise"`
}

// Exists reports whether dataDirectory holds a cluster that Start would resume.
func Exists(dataDirectory string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, manifestName))
	return err == nil
}

// prepareManifest loads or creates the manifest, and checks that its ports are free.
func prepareManifest(ctx context.Context, config Config, ports *PortReservations) (manifest, error) {
	if config.NodeCount < 0 || config.ShardCount < 0 || config.BasePort < 0 {
		return manifest{}, fmt.Errorf("%w: node count %d, shard count %d and base port %d must not be negative",
			ErrInvalidConfig, config.NodeCount, config.ShardCount, config.BasePort)
	}
	if !Exists(config.DataDirectory) {
		return createManifest(config, ports)
	}
	stored, err := loadManifest(config.DataDirectory)
	if err != nil {
		return manifest{}, err
	}
	if err := stored.checkConfig(config); err != nil {
		return manifest{}, err
	}
	return stored, waitUntilPortsAreFree(ctx, stored.Nodes)
}

func createManifest(config Config, ports *PortReservations) (manifest, error) {
	created := manifest{
		Version:    manifestVersion,
		ShardCount: cmp.Or(config.ShardCount, DefaultShardCount),
		BasePort:   config.BasePort,
	}
	if err := created.addNodes(cmp.Or(config.NodeCount, DefaultNodeCount), config, ports); err != nil {
		return manifest{}, err
	}
	return created, created.save(config.DataDirectory)
}

func loadManifest(dataDirectory string) (manifest, error) {
	path := filepath.Join(dataDirectory, manifestName)
	content, err := os.ReadFile(path)
	if err != nil {
		return manifest{}, err
	}
	var stored manifest
	if err := json.Unmarshal(content, &stored); err != nil {
		return manifest{}, fmt.Errorf("parse %s: %w", path, err)
	}
	if stored.Version != manifestVersion {
		return manifest{}, fmt.Errorf("%s has format version %d, but this binary supports version %d", path, stored.Version, manifestVersion)
	}
	return stored, nil
}

func (m *manifest) checkConfig(config Config) error {
	for _, setting := range []struct {
		name              string
		stored, requested int
	}{
		{"node count", len(m.Nodes), config.NodeCount},
		{"shard count", m.ShardCount, config.ShardCount},
		{"base port", m.BasePort, config.BasePort},
	} {
		if setting.requested != 0 && setting.requested != setting.stored {
			return fmt.Errorf("%w: %s holds a cluster with %s %d, not %d; omit the setting to resume it, or use another directory",
				ErrInvalidConfig, config.DataDirectory, setting.name, setting.stored, setting.requested)
		}
	}
	return nil
}

// addNodes appends the addresses of count nodes, or none if it fails.
func (m *manifest) addNodes(count int, config Config, ports *PortReservations) error {
	listenAddresses, err := m.chooseAddresses(count, ports)
	if err != nil {
		return err
	}
	nodes := m.Nodes
	for _, listen := range listenAddresses {
		advertise := listen
		if config.Advertise != nil {
			if advertise, err = config.Advertise(len(nodes), listen); err != nil {
				return fmt.Errorf("get the advertised address of node %d: %w", len(nodes)+1, err)
			}
		}
		nodes = append(nodes, nodeAddresses{Listen: listen, Advertise: advertise})
	}
	m.Nodes = nodes
	return nil
}

func (m *manifest) chooseAddresses(count int, ports *PortReservations) ([]string, error) {
	if m.BasePort == 0 {
		return ports.Reserve(count)
	}
	return listConsecutiveAddresses(m.BasePort+len(m.Nodes), count)
}

func (m *manifest) listEndpoints() []string {
	endpoints := make([]string, len(m.Nodes))
	for index, node := range m.Nodes {
		endpoints[index] = node.Advertise
	}
	return endpoints
}

func (m *manifest) save(dataDirectory string) error {
	content, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(vfs.Default, filepath.Join(dataDirectory, manifestName), append(content, '\n'))
}

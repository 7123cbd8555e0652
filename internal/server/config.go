package server

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"time"
)

// ErrInvalidConfig matches the errors of Start for a Config that no retry can make usable.
var ErrInvalidConfig = errors.New("invalid configuration")

// Config configures Start.
type Config struct {
	DataDirectory string   // Created if absent.
	Listen        string   // host:port. Port 0 selects a free port.
	Advertise     string   // The host:port by which others reach the node. Defaults to Listen.
	Zone          string   // The failure domain. May be empty.
	Join          []string // Some nodes of the cluster. May include this one.

	// MemoryLimit is the budget of the process in bytes. Zero selects DefaultMemoryLimit. It covers
	// garbage only if the process has called TuneGarbageCollector.
	MemoryLimit int64
	// OutcomeRetention and ReplaceAfter are passed to node.Config.
	OutcomeRetention time.Duration
	ReplaceAfter     time.Duration

	// TLS serves both the listener and the connections to other nodes. Nil selects plain TCP.
	TLS *tls.Config
	// Insecure allows a non-loopback Listen address without mutual TLS.
	Insecure bool
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// complete applies the defaults and checks the settings that need no I/O.
func (c *Config) complete() error {
	c.MemoryLimit = cmp.Or(c.MemoryLimit, DefaultMemoryLimit)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	switch {
	case c.DataDirectory == "":
		return errors.New("no data directory is set")
	case c.MemoryLimit < MinMemoryLimit:
		return fmt.Errorf("memory limit of %d bytes is below the minimum of %d MiB", c.MemoryLimit, MinMemoryLimit>>20)
	}
	return nil
}

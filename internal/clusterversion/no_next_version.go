//go:build !nextversion

package clusterversion

const testVersionCount Version = 0

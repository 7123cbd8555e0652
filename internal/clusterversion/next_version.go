//go:build nextversion

package clusterversion

// testVersionCount adds the version that internal/node/next_version.go implements for the tests of rolling upgrades.
const testVersionCount Version = 1

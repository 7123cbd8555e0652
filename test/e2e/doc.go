// Package e2e tests the primakv binary as its users run it: real processes, sockets and disks.
//
// TestMain builds the binary once. harness_test.go runs commands, and cluster_test.go starts clusters.
package e2e

// Package claim defines the claim workload independently of any store, so that all stores run the
// same one. A claim reads 3 keys and writes 5, with plain reads and puts.
package claim

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
)

const (
	// JobsPerTenant is the number of jobs among which a claim chooses.
	JobsPerTenant = 10
	// MaxBatchSize is the most keys in a call of a BatchStore: etcd's limit per transaction.
	MaxBatchSize = 128
	// KeysPerTenant is the number of entries that GenerateEntries returns.
	KeysPerTenant = 2 + 3*JobsPerTenant

	// KeySize is the length of every key.
	KeySize = 15
	// KeyPrefix is the first byte of every key.
	KeyPrefix = 'k'
)

// The kinds of keys. A claim reads the first ReadKeyCount kinds and writes all WriteKeyCount kinds.
const (
	KindJob = iota
	KindQueueHead
	KindCounter
	KindLease
	KindLeaseExpiry

	ReadKeyCount  = 3
	WriteKeyCount = 5
)

var valueSizes = [WriteKeyCount]int{256, 32, 8, 64, 16}

// Entry is one key-value pair.
type Entry struct{ Key, Value []byte }

// Keys holds the keys of one claim, indexed by kind.
type Keys [WriteKeyCount][]byte

// BatchStore loads and verifies the workload's keys. It is safe for concurrent use.
type BatchStore interface {
	// WriteBatch atomically writes entries, whose keys are absent.
	WriteBatch(ctx context.Context, entries []Entry) error
	// ReadBatch returns the values of keys in the same order, with nil for an absent key.
	ReadBatch(ctx context.Context, keys [][]byte) ([][]byte, error)
}

// Store is the adapter of a system under test.
type Store interface {
	BatchStore
	// RunClaim reads keys[:ReadKeyCount] and writes the result of ComputeWrites in one serializable
	// transaction, which it retries on conflict. An error means an unknown outcome.
	RunClaim(ctx context.Context, keys Keys) (attemptCount int, err error)
}

// HashUint64 is the SplitMix64 finalizer.
func HashUint64(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// IsPerTenant reports whether all jobs of a tenant share one key of kind.
func IsPerTenant(kind int) bool { return kind == KindQueueHead || kind == KindCounter }

// EncodeKeys returns the keys of one job. Each is KeyPrefix, an 8-byte hash, kind, tenant and job. The
// hash distributes the keys of one claim over the shards of a range-sharded store.
func EncodeKeys(tenant, job int) (keys Keys) {
	buffer := make([]byte, WriteKeyCount*KeySize)
	for kind := range keys {
		keyJob := job
		if IsPerTenant(kind) {
			keyJob = 0
		}
		key := buffer[kind*KeySize:][:KeySize:KeySize]
		key[0], key[9], key[14] = KeyPrefix, byte(kind), byte(keyJob)
		binary.BigEndian.PutUint64(key[1:], HashUint64(uint64(kind)<<48|uint64(tenant)<<8|uint64(keyJob)))
		binary.BigEndian.PutUint32(key[10:], uint32(tenant))
		keys[kind] = key
	}
	return keys
}

// generateValue returns incompressible bytes of the size of kind. The first 8 bytes hold sequence.
func generateValue(kind int, sequence uint64) []byte {
	value := binary.LittleEndian.AppendUint64(make([]byte, 0, valueSizes[kind]), sequence)
	for len(value) < valueSizes[kind] {
		value = binary.LittleEndian.AppendUint64(value, rand.Uint64())
	}
	return value
}

// DecodeSequence returns the number of claims that have written value, whose kind is one that is read.
func DecodeSequence(kind int, value []byte) (uint64, error) {
	if len(value) != valueSizes[kind] {
		return 0, fmt.Errorf("value of key kind %d has %d bytes, expected %d", kind, len(value), valueSizes[kind])
	}
	return binary.LittleEndian.Uint64(value), nil
}

// ComputeWrites increments the sequence of each value in reads and generates the two lease values.
func ComputeWrites(reads [ReadKeyCount][]byte) (writes [WriteKeyCount][]byte, err error) {
	for kind, value := range reads {
		sequence, err := DecodeSequence(kind, value)
		if err != nil {
			return writes, err
		}
		writes[kind] = generateValue(kind, sequence+1)
	}
	writes[KindLease] = generateValue(KindLease, rand.Uint64())
	writes[KindLeaseExpiry] = generateValue(KindLeaseExpiry, rand.Uint64())
	return writes, nil
}

// GenerateEntries returns the initial entries of tenant, with every sequence at 0.
func GenerateEntries(tenant int) []Entry {
	entries := make([]Entry, 0, KeysPerTenant)
	for job := range JobsPerTenant {
		for kind, key := range EncodeKeys(tenant, job) {
			if job == 0 || !IsPerTenant(kind) {
				entries = append(entries, Entry{key, generateValue(kind, 0)})
			}
		}
	}
	return entries
}

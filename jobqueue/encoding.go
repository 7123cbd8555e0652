package jobqueue

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/primakv/primakv"
)

// The keys, after Config.Prefix. docs/jobqueue.md specifies them and their values.
//
//	j ID                                      job record
//	l ID                                      lease
//	{r PARTITION : TENANT} TIME SEQUENCE ID   Ready index; version 1 has no SEQUENCE
//	{x PARTITION} TIME ID                     Running (lease-expiry) index
//	{f PARTITION} TIME ID                     Finished index
//	{d PARTITION} TIME ID                     Dead (dead-letter) index
//	{c PARTITION : TENANT} STATE              counter
//	{c0: TENANT} e                            excess that the recount has removed
//	{p} TENANT                                highest partition count so far
//	v {p}                                     marker of a finished discovery
//
// A hash tag keeps each index partition on one shard, so a head scan is one request.
const (
	kindJob           = 'j'
	kindLease         = 'l'
	kindCounter       = 'c'
	kindMarker        = 'v'
	excessSuffix      = 'e'
	partitionCountTag = "{p}"

	jobVersion   = 1
	leaseVersion = 2 // Version 1 has no token.
	// entryHeader precedes the tenant in the value of an index entry of version 2. A value of version 1
	// is the tenant alone, which contains no brace.
	entryHeader = "{\x02"
	// sizedEntryHeader starts version 3, in which the payload's size precedes the tenant. Only a Ready
	// entry whose payload exceeds maxUnsizedPayloadSize has that version.
	sizedEntryHeader     = "{\x03"
	payloadSizeFieldSize = 4
	// maxUnsizedPayloadSize lets MaxBatchSize payloads fit maxBatchPayloadSize.
	maxUnsizedPayloadSize = 4 << 10

	integerSize        = 8 // Of a time, a sequence number, a token or a counter.
	minEntrySuffixSize = integerSize + len(ID{})
	maxEntrySuffixSize = minEntrySuffixSize + integerSize
	jobHeaderSize      = 38
	leaseHeaderSize    = 13 // Without the token.
)

var indexKinds = [...]byte{Ready: 'r', Running: 'x', Finished: 'f', Dead: 'd'}

func (q *Queue) appendRecordKey(buffer []byte, kind byte, idPrefix []byte) []byte {
	key := slices.Grow(buffer, len(q.config.Prefix)+1+len(idPrefix))
	return append(append(append(key, q.config.Prefix...), kind), idPrefix...)
}

// appendTag appends the key prefix that ends with a hash tag, and leaves capacity for any suffix.
func (q *Queue) appendTag(buffer []byte, kind byte, tenant string, partition int) []byte {
	key := slices.Grow(buffer, len(q.config.Prefix)+len("{k0000:}")+len(tenant)+maxEntrySuffixSize)
	key = strconv.AppendInt(append(append(key, q.config.Prefix...), '{', kind), int64(partition), 10)
	if tenant != "" {
		key = append(append(key, ':'), tenant...)
	}
	return append(key, '}')
}

func (q *Queue) appendIndexPrefix(buffer []byte, state State, tenant string, partition int) []byte {
	if state != Ready {
		tenant = ""
	}
	return q.appendTag(buffer, indexKinds[state], tenant, partition)
}

// appendEntryKey appends a new key for each call with a Ready entry, so only a scan finds that key again.
func (q *Queue) appendEntryKey(buffer []byte, entry Entry) []byte {
	return q.appendEntryKeyInPartition(buffer, entry, q.LocateEntry(entry))
}

func (q *Queue) appendEntryKeyInPartition(buffer []byte, entry Entry, partition int) []byte {
	key := q.appendIndexPrefix(buffer, entry.State, entry.Tenant, partition)
	key = binary.BigEndian.AppendUint64(key, encodeTime(entry.Time))
	if entry.State == Ready {
		key = binary.BigEndian.AppendUint64(key, encodeTime(readIncreasingClock()))
	}
	return append(key, entry.JobID[:]...)
}

func appendEntryValue(buffer []byte, entry Entry, payloadSize int) []byte {
	if entry.State == Ready && payloadSize > maxUnsizedPayloadSize {
		return append(binary.BigEndian.AppendUint32(append(buffer, sizedEntryHeader...), uint32(payloadSize)), entry.Tenant...)
	}
	return append(append(buffer, entryHeader...), entry.Tenant...)
}

func (q *Queue) appendCounterKey(buffer []byte, state State, tenant string, partition int) []byte {
	return append(q.appendTag(buffer, kindCounter, tenant, partition), indexKinds[state])
}

func (q *Queue) encodeExcessKey(tenant string) []byte {
	return append(q.appendTag(nil, kindCounter, tenant, 0), excessSuffix)
}

// decodeCounter returns 0 for an absent value.
func decodeCounter(key, value []byte) (int64, error) {
	if value == nil {
		return 0, nil
	}
	if len(value) != integerSize {
		return 0, fmt.Errorf("counter %q has %d bytes, expected %d: %w", key, len(value), integerSize, ErrCorrupt)
	}
	return int64(binary.LittleEndian.Uint64(value)), nil
}

func (q *Queue) encodePartitionCountKey(tenant string) []byte {
	return []byte(q.config.Prefix + partitionCountTag + tenant)
}

// encodeDiscoveryMarkerKey returns a key on the shard of the partition counts, but outside the range of their scans.
func (q *Queue) encodeDiscoveryMarkerKey() []byte {
	return []byte(q.config.Prefix + string(kindMarker) + partitionCountTag)
}

// storedEntry is an index entry with its key.
type storedEntry struct {
	Entry
	key []byte
	// isVersion1 means that a duplicate Enqueue may have replaced the job record since.
	isVersion1  bool
	payloadSize int // 0 if the entry does not hold it.
}

// decodeEntry returns false for a key that is not an index entry, such as one of a queue with a
// shorter prefix.
func decodeEntry(state State, pair primakv.KeyValue, prefixSize int) (storedEntry, bool) {
	suffix := pair.Key[prefixSize:]
	if len(suffix) != minEntrySuffixSize && (state != Ready || len(suffix) != maxEntrySuffixSize) {
		return storedEntry{}, false
	}
	tenant, hasHeader := bytes.CutPrefix(pair.Value, []byte(entryHeader))
	payloadSize := 0
	if body, isSized := bytes.CutPrefix(pair.Value, []byte(sizedEntryHeader)); isSized && len(body) >= payloadSizeFieldSize {
		tenant, hasHeader, payloadSize = body[payloadSizeFieldSize:], true, int(min(binary.BigEndian.Uint32(body), primakv.MaxValueSize))
	}
	entry := Entry{state, decodeTime(suffix), ID(suffix[len(suffix)-len(ID{}):]), string(tenant)}
	return storedEntry{entry, pair.Key, !hasHeader, payloadSize}, true
}

// encodeTime maps the zero time to 0, and clamps any other to the range 1 to math.MaxInt64.
func encodeTime(t time.Time) uint64 {
	if t.IsZero() {
		return 0
	}
	return uint64(max(1, t.Sub(time.Unix(0, 0)))) // Sub saturates, unlike UnixNano.
}

func decodeTime(data []byte) time.Time {
	if nanoseconds := binary.BigEndian.Uint64(data); nanoseconds != 0 {
		return time.Unix(0, int64(nanoseconds))
	}
	return time.Time{}
}

func appendJob(buffer []byte, job Job) []byte {
	value := append(slices.Grow(buffer, jobHeaderSize+len(job.Tenant)+len(job.Payload)), jobVersion, byte(job.State))
	value = binary.BigEndian.AppendUint32(value, job.Attempt)
	value = binary.BigEndian.AppendUint32(value, job.MaxAttempts)
	value = binary.BigEndian.AppendUint64(value, encodeTime(job.ReadyAt))
	value = binary.BigEndian.AppendUint64(value, encodeTime(job.Deadline))
	value = binary.BigEndian.AppendUint64(value, encodeTime(job.EndedAt))
	value = binary.BigEndian.AppendUint32(value, uint32(len(job.Tenant)))
	return append(append(value, job.Tenant...), job.Payload...)
}

func decodeJob(id ID, value []byte) (Job, error) {
	if len(value) < jobHeaderSize || value[0] != jobVersion || State(value[1]) < Ready || State(value[1]) > Dead {
		return Job{}, fmt.Errorf("job %v has no record of format version %d: %w", id, jobVersion, ErrCorrupt)
	}
	tenantSize, body := binary.BigEndian.Uint32(value[34:]), value[jobHeaderSize:]
	if tenantSize > uint32(len(body)) {
		return Job{}, fmt.Errorf("record of job %v is truncated: %w", id, ErrCorrupt)
	}
	return Job{
		ID:          id,
		State:       State(value[1]),
		Attempt:     binary.BigEndian.Uint32(value[2:]),
		MaxAttempts: binary.BigEndian.Uint32(value[6:]),
		ReadyAt:     decodeTime(value[10:]),
		Deadline:    decodeTime(value[18:]),
		EndedAt:     decodeTime(value[26:]),
		Tenant:      string(body[:tenantSize]),
		Payload:     body[tenantSize:],
	}, nil
}

func appendLease(buffer []byte, lease Lease) []byte {
	value := append(slices.Grow(buffer, leaseHeaderSize+integerSize+len(lease.Tenant)), leaseVersion)
	value = binary.BigEndian.AppendUint32(value, lease.Attempt)
	value = binary.BigEndian.AppendUint64(value, encodeTime(lease.Expiry))
	return append(binary.BigEndian.AppendUint64(value, lease.Token), lease.Tenant...)
}

func decodeLease(id ID, value []byte) (Lease, error) {
	lease := Lease{JobID: id}
	switch {
	case len(value) >= leaseHeaderSize && value[0] == 1:
		lease.Tenant = string(value[leaseHeaderSize:])
	case len(value) >= leaseHeaderSize+integerSize && value[0] == leaseVersion:
		lease.Token, lease.Tenant = binary.BigEndian.Uint64(value[leaseHeaderSize:]), string(value[leaseHeaderSize+integerSize:])
	default:
		return Lease{}, fmt.Errorf("job %v has no lease of format version 1 to %d: %w", id, leaseVersion, ErrCorrupt)
	}
	lease.Attempt, lease.Expiry = binary.BigEndian.Uint32(value[1:]), decodeTime(value[5:])
	return lease, nil
}

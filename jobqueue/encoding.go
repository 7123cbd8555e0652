package jobqueue

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	"github.com/primakv/primakv"
)

// The keys, after Config.Prefix. Times are big-endian Unix nanoseconds, so they sort in order.
//
//	j ID                             job record
//	l ID                             lease
//	{r PARTITION : TENANT} TIME ID   Ready index; the value of every index entry is the tenant
//	{x PARTITION} TIME ID            Running (lease-expiry) index
//	{f PARTITION} TIME ID            Finished index
//	{d PARTITION} TIME ID            Dead (dead-letter) index
//	{c PARTITION : TENANT} STATE     counter
//
// A hash tag keeps each index partition on one shard, so a head scan is one request.
const (
	kindJob     = 'j'
	kindLease   = 'l'
	kindCounter = 'c'

	formatVersion   = 1
	entrySuffixSize = 8 + len(ID{})
	jobHeaderSize   = 38
	leaseHeaderSize = 13
)

var indexKinds = [...]byte{Ready: 'r', Running: 'x', Finished: 'f', Dead: 'd'}

func (q *Queue) encodeRecordKey(kind byte, idPrefix []byte) []byte {
	key := make([]byte, 0, len(q.config.Prefix)+1+len(idPrefix))
	return append(append(append(key, q.config.Prefix...), kind), idPrefix...)
}

// encodeTag returns the key prefix that ends with a hash tag, with spare capacity for any suffix.
func (q *Queue) encodeTag(kind byte, tenant string, partition int) []byte {
	key := make([]byte, 0, len(q.config.Prefix)+len("{k0000:}")+len(tenant)+entrySuffixSize)
	key = strconv.AppendInt(append(append(key, q.config.Prefix...), '{', kind), int64(partition), 10)
	if tenant != "" {
		key = append(append(key, ':'), tenant...)
	}
	return append(key, '}')
}

func (q *Queue) encodeIndexPrefix(state State, tenant string, partition int) []byte {
	if state != Ready {
		tenant = ""
	}
	return q.encodeTag(indexKinds[state], tenant, partition)
}

func (q *Queue) encodeEntryKey(entry Entry) []byte {
	key := q.encodeIndexPrefix(entry.State, entry.Tenant, q.LocateEntry(entry))
	return append(binary.BigEndian.AppendUint64(key, encodeTime(entry.Time)), entry.JobID[:]...)
}

func (q *Queue) encodeCounterKey(state State, tenant string, partition int) []byte {
	return append(q.encodeTag(kindCounter, tenant, partition), indexKinds[state])
}

func decodeEntry(state State, pair primakv.KeyValue, prefixSize int) (Entry, error) {
	suffix := pair.Key[prefixSize:]
	if len(suffix) != entrySuffixSize {
		return Entry{}, fmt.Errorf("index key %q is malformed: %w", pair.Key, ErrCorrupt)
	}
	return Entry{state, decodeTime(suffix), ID(suffix[8:]), string(pair.Value)}, nil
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

func encodeJob(job Job) []byte {
	value := append(make([]byte, 0, jobHeaderSize+len(job.Tenant)+len(job.Payload)), formatVersion, byte(job.State))
	value = binary.BigEndian.AppendUint32(value, job.Attempt)
	value = binary.BigEndian.AppendUint32(value, job.MaxAttempts)
	value = binary.BigEndian.AppendUint64(value, encodeTime(job.ReadyAt))
	value = binary.BigEndian.AppendUint64(value, encodeTime(job.Deadline))
	value = binary.BigEndian.AppendUint64(value, encodeTime(job.EndedAt))
	value = binary.BigEndian.AppendUint32(value, uint32(len(job.Tenant)))
	return append(append(value, job.Tenant...), job.Payload...)
}

func decodeJob(id ID, value []byte) (Job, error) {
	if len(value) < jobHeaderSize || value[0] != formatVersion || State(value[1]) < Ready || State(value[1]) > Dead {
		return Job{}, fmt.Errorf("job %v has no record of format version %d: %w", id, formatVersion, ErrCorrupt)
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

func encodeLease(lease Lease) []byte {
	value := append(make([]byte, 0, leaseHeaderSize+len(lease.Tenant)), formatVersion)
	value = binary.BigEndian.AppendUint32(value, lease.Attempt)
	return append(binary.BigEndian.AppendUint64(value, encodeTime(lease.Expiry)), lease.Tenant...)
}

func decodeLease(id ID, value []byte) (Lease, error) {
	if len(value) < leaseHeaderSize || value[0] != formatVersion {
		return Lease{}, fmt.Errorf("job %v has no lease of format version %d: %w", id, formatVersion, ErrCorrupt)
	}
	return Lease{id, string(value[leaseHeaderSize:]), binary.BigEndian.Uint32(value[1:]), decodeTime(value[5:])}, nil
}

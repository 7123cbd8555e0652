package jobqueue

import (
	"bytes"
	"context"
	"hash/maphash"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/queue/layout"
)

// auditBucketCount bounds the memory of an audit of a consistent queue.
const auditBucketCount = 1 << 22

// queueAudit compares the records, leases, entries and counters of one snapshot.
type queueAudit struct {
	// suspects include every inconsistent job, and those that share a bucket with one.
	suspects map[ID]*suspectJob
	tenants  map[string]*tenantAudit
}

type suspectJob struct {
	record  Job // Without its payload. Zero if it is absent.
	entries []layout.StoredEntry
}

type tenantAudit struct {
	differences     Counts // The entries minus the counters.
	correctionCount int64  // The value of the key that marks a correction, or 0 if it is absent.
	partitionCount  int    // Covers every Ready entry and counter.
}

// jobPart is a record, a lease or an index entry. The parts of a consistent job form a chain, in which each implies
// the next: the record implies the entry, or if it is Running the lease, which implies the entry.
type jobPart struct {
	id                ID
	identity, implied Entry // Zero for a record and for an entry, respectively. That of a lease has no State.
	record            *Job
	entry             *layout.StoredEntry
}

// auditQueue sums the hashes of what the parts are, minus those of what they imply, in buckets by job ID. It scans
// the queue again to collect the jobs of the buckets whose sum is not 0.
func (q *Queue) auditQueue(ctx context.Context, snapshot *primakv.Txn) (queueAudit, error) {
	audit := queueAudit{map[ID]*suspectJob{}, map[string]*tenantAudit{}}
	seed, sums, unreadable := maphash.MakeSeed(), map[uint64]uint64{}, map[ID]bool{}
	getBucket := func(id ID) uint64 { return maphash.Comparable(seed, id) % auditBucketCount }
	hashEntry := func(entry Entry) uint64 {
		if entry == (Entry{}) {
			return 0
		}
		return maphash.Comparable(seed, struct {
			State  State
			Time   int64
			JobID  ID
			Tenant string
		}{entry.State, entry.Time.UnixNano(), entry.JobID, entry.Tenant})
	}
	if err := q.scanJobParts(ctx, snapshot, unreadable, func(part jobPart) {
		if entry := part.entry; entry != nil {
			tenant := audit.getTenant(entry.Tenant)
			if tenant.differences[entry.State]++; entry.State == Ready {
				tenant.coverPartition(entry.Partition)
			}
		}
		if bucket := getBucket(part.id); !unreadable[part.id] {
			if sums[bucket] += hashEntry(part.identity) - hashEntry(part.implied); sums[bucket] == 0 {
				delete(sums, bucket)
			}
		}
	}); err != nil {
		return audit, err
	}
	if len(sums) == 0 {
		return audit, q.auditCounters(ctx, snapshot, audit)
	}
	return audit, q.scanJobParts(ctx, snapshot, unreadable, func(part jobPart) {
		if sums[getBucket(part.id)] != 0 {
			audit.addSuspectPart(part)
		}
	})
}

func (q *Queue) auditCounters(ctx context.Context, snapshot *primakv.Txn, audit queueAudit) error {
	for _, isLegacy := range []bool{false, true} {
		if err := q.scanCounters(ctx, snapshot, isLegacy, func(counter layout.Counter, value int64) bool {
			tenant := audit.getTenant(counter.Tenant)
			if tenant.coverPartition(counter.Partition); counter.State != 0 {
				tenant.differences[counter.State] -= value
			} else if !isLegacy {
				tenant.correctionCount = value
			}
			return true
		}); err != nil {
			return err
		}
	}
	return nil
}

// scanJobParts adds the IDs of unreadable records to unreadable, before it visits their other parts. It omits unreadable leases.
func (q *Queue) scanJobParts(ctx context.Context, snapshot *primakv.Txn, unreadable map[ID]bool, visit func(jobPart)) error {
	visitRecord := func(id ID, value []byte) {
		switch job, err := decodeJob(id, value); {
		case err != nil:
			unreadable[id] = true
		case job.State == Running:
			visit(jobPart{id: id, implied: Entry{JobID: id, Tenant: job.Tenant}, record: &job})
		default:
			visit(jobPart{id: id, implied: job.Entry(), record: &job})
		}
	}
	visitLease := func(id ID, value []byte) {
		if lease, err := decodeLease(id, value); err == nil {
			visit(jobPart{id: id, identity: Entry{JobID: id, Tenant: lease.Tenant}, implied: lease.Entry()})
		}
	}
	if err := q.scanRecords(ctx, snapshot, q.keys.AppendJob(nil, nil), visitRecord); err != nil {
		return err
	}
	if err := q.scanRecords(ctx, snapshot, q.keys.AppendLease(nil, nil), visitLease); err != nil {
		return err
	}
	for state := Ready; state <= Dead; state++ {
		for entry, err := range q.scanEntries(ctx, snapshot, state, q.keys.IndexPrefix(state)) {
			if err != nil {
				return err
			}
			visit(jobPart{id: entry.JobID, identity: Entry(entry.Entry), entry: &entry})
		}
	}
	return nil
}

func (q *Queue) scanRecords(ctx context.Context, snapshot *primakv.Txn, prefix []byte, visit func(id ID, value []byte)) error {
	for pair, err := range scanPrefix(ctx, snapshot, prefix) {
		if err != nil {
			return err
		}
		if id, ok := q.keys.DecodeRecordKey(pair.Key, pair.Value); ok {
			visit(id, pair.Value)
		}
	}
	return nil
}

func (a queueAudit) getTenant(name string) *tenantAudit {
	if a.tenants[name] == nil {
		a.tenants[name] = new(tenantAudit)
	}
	return a.tenants[name]
}

func (t *tenantAudit) coverPartition(partition int) {
	t.partitionCount = max(t.partitionCount, min(partition+1, MaxPartitionCount))
}

func (a queueAudit) addSuspectPart(part jobPart) {
	if a.suspects[part.id] == nil {
		a.suspects[part.id] = new(suspectJob)
	}
	switch suspect := a.suspects[part.id]; {
	case part.record != nil:
		suspect.record = *part.record
		suspect.record.Payload = nil
	case part.entry != nil:
		entry := *part.entry
		entry.Key = bytes.Clone(entry.Key) // It would retain its page.
		suspect.entries = append(suspect.entries, entry)
	}
}

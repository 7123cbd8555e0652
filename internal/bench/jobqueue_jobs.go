package bench

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/primakv/primakv/jobqueue"
)

const (
	// A record is about 45 bytes longer than its payload. These sizes give records of 100 B to 10 KB
	// with a median of 250 B and a mean of 350 B.
	minPayloadSize      = 55
	maxPayloadSize      = 10_000 - 45
	medianPayloadExcess = 150
	payloadSizeSigma    = 1.0

	// expiringFraction of the jobs expire: half by their deadline, half by their attempt limit.
	expiringFraction = 0.01
)

// payloadTable makes each payload a cheap function of its job ID, so verification stores none.
type payloadTable struct {
	// content is large enough that the records in one compressed block share no bytes.
	content [1<<22 + maxPayloadSize]byte
	sizes   [1 << 16]uint16 // The quantiles of a log-normal distribution.
}

var getPayloadTable = sync.OnceValue(func() *payloadTable {
	table := new(payloadTable)
	_, _ = rand.NewChaCha8([32]byte{}).Read(table.content[:]) // Documented never to fail.
	for index := range table.sizes {
		normalQuantile := math.Sqrt2 * math.Erfinv((2*float64(index)+1)/float64(len(table.sizes))-1)
		table.sizes[index] = uint16(min(minPayloadSize+medianPayloadExcess*math.Exp(payloadSizeSigma*normalQuantile), maxPayloadSize))
	}
	return table
})

// getPayload returns the payload of job id, which the caller must not modify.
func getPayload(id jobqueue.ID) []byte {
	table := getPayloadTable()
	offset := binary.LittleEndian.Uint32(id[2:]) % uint32(len(table.content)-maxPayloadSize)
	return table.content[offset:][:table.sizes[binary.LittleEndian.Uint16(id[6:])]]
}

// generateJob draws a job of tenant. Its ID is random whatever the seed, so that it is unique.
func generateJob(random *rand.Rand, tenant string, now time.Time) jobqueue.Job {
	id := jobqueue.NewID()
	job := jobqueue.Job{ID: id, Tenant: tenant, Payload: getPayload(id), ReadyAt: now}
	if draw := random.Float64(); draw < expiringFraction/2 {
		job.Deadline = now
	} else if draw < expiringFraction {
		job.MaxAttempts = 1 // The worker of such a job always asks for a retry.
	}
	return job
}

func formatTenant(tenant int) string { return strconv.Itoa(tenant) }

// computePartitions gives each Zipf tenant partitions in proportion to its traffic.
func computePartitions(options *Options) map[string]int {
	partitions := map[string]int{}
	if options.Distribution != Zipf || options.Tenants == 1 {
		return partitions
	}
	for tenant := range options.Tenants {
		count := int(math.Ceil(float64(options.Partitions) * getZipfWeight(tenant)))
		if count <= 1 {
			break
		}
		partitions[formatTenant(tenant)] = count
	}
	return partitions
}

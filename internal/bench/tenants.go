package bench

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	zipfTheta = 0.99
	// busiestTenant is the index of the tenant with the most traffic.
	busiestTenant = 0
)

// tenantSampler draws tenant indexes. It holds their cumulative weights.
type tenantSampler []float64

func newTenantSampler(distribution Distribution, tenantCount int) tenantSampler {
	sampler, total := make(tenantSampler, tenantCount), 0.0
	for tenant := range sampler {
		if distribution == Zipf {
			total += getZipfWeight(tenant)
		} else {
			total++
		}
		sampler[tenant] = total
	}
	return sampler
}

// getZipfWeight returns the traffic of tenant relative to that of busiestTenant.
func getZipfWeight(tenant int) float64 { return math.Pow(float64(tenant+1), -zipfTheta) }

func (s tenantSampler) drawTenant(random *rand.Rand) int {
	tenant, _ := slices.BinarySearch(s, random.Float64()*s[len(s)-1])
	return tenant
}

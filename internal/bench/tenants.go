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

// TenantSampler draws tenant indexes. It holds their cumulative weights.
type TenantSampler []float64

// NewTenantSampler returns a sampler of the indexes below tenantCount.
func NewTenantSampler(distribution Distribution, tenantCount int) TenantSampler {
	sampler, total := make(TenantSampler, tenantCount), 0.0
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

// GetShare returns the probability with which DrawTenant returns tenant.
func (s TenantSampler) GetShare(tenant int) float64 {
	weight := s[tenant]
	if tenant > 0 {
		weight -= s[tenant-1]
	}
	return weight / s[len(s)-1]
}

// DrawTenant returns a random tenant index.
func (s TenantSampler) DrawTenant(random *rand.Rand) int {
	tenant, _ := slices.BinarySearch(s, random.Float64()*s[len(s)-1])
	return tenant
}

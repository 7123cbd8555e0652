package jobqueue

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/primakvtest"
	"github.com/primakv/primakv/test/knownbug"
)

// See journal/queue-revocation-list.md and journal/bug-release-uncounts-another-attempt.md.
func TestReleaseUncountsAClaimThatNoRevocationListHas(t *testing.T) {
	client := primakvtest.StartCluster(t)
	expectAttempt := func(f releaseFixture, deliveryCount uint32) {
		job, err := f.getJob()
		require.NoError(f, err)
		if job.Attempt != deliveryCount {
			err = fmt.Errorf("the job is %v with Attempt %d after %d deliveries", job.State, job.Attempt, deliveryCount)
		}
		knownbug.Expect(f, err)
	}
	t.Run("later revocations have filled the list", func(t *testing.T) {
		f, unreturned := startRevokedClaim(t, client, Job{})
		for range maxRevocationCount {
			f.revokeLease(f.claimJob())
		}
		f.startReleases(unreturned)
		expectAttempt(f, maxRevocationCount)
	})
	t.Run("the previous release has revoked a claim whose outcome has expired", func(t *testing.T) {
		f := startClaimCall(t, client, 1)
		f.expireAsEarlierVersion(f.claimed[0])
		f.startReleasesAfter(primakv.Pending, f.claimed, f.sequences)
		expectAttempt(f, 0)
	})
}

// See journal/bug-undone-claim-loses-its-position.md.
func TestUndoneClaimKeepsItsPositionAfterARequeue(t *testing.T) {
	readyAt := time.Unix(1, 0)
	f, unreturned := startRevokedClaim(t, primakvtest.StartCluster(t), Job{ReadyAt: readyAt})
	f.startReleases(unreturned)
	var violation error
	if job := f.requireJob(Ready, 0); !job.ReadyAt.Equal(readyAt) {
		violation = fmt.Errorf("ReadyAt is %v, expected %v", job.ReadyAt, readyAt)
	}
	knownbug.Expect(t, violation)
}

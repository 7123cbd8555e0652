package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestValidationReadsUncachedKeysOutsideTheLoop(t *testing.T) {
	const keyCount = 500
	for _, test := range []struct {
		name, lastKey, expected string
	}{{"unchanged", "absent", "validate: ok"}, {"changed", "changed", "validate: error CONFLICT"}} {
		t.Run(test.name, func(t *testing.T) {
			validate := &wire.ValidateRequest{StartTs: 10, CommitTs: 12}
			h, loop := newSlowDiskHarness(t, time.Millisecond, func(s *Shard) {
				for index := range keyCount {
					validate.Keys = append(validate.Keys, formatNumberedKey(index))
					s.store.Put(formatNumberedKey(index), make([]byte, 32<<10), 2)
				}
				s.store.Put([]byte(localTag+"changed"), make([]byte, 32<<10), 11)
				for index := range 600 { // They make the checkpoint write back the earlier values.
					s.store.Put(formatNumberedKey(keyCount+index), make([]byte, 32<<10), 200_000)
				}
			})
			validate.Keys = append(validate.Keys, []byte(localTag+test.lastKey))
			h.sendLabelled("validate", &wire.Request{Body: &wire.Request_Validate{Validate: validate}})
			responses := h.output
			if len(responses) == 0 {
				responses = h.waitForResponses(1)
			}
			require.Contains(t, responses[0], test.expected)
			require.Greater(t, loop.readCount, keyCount/2)
			require.Zero(t, loop.loopReadCount, "reads of the disk on the loop")
		})
	}
}

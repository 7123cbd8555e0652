package backup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/test/partition"
	"github.com/primakv/primakv/test/slowtest"
)

// startNodeBehindLink returns a client whose link to a new cluster carries bytesPerSecond in each direction.
func startNodeBehindLink(t *testing.T, bytesPerSecond rate.Limit) *client.Client {
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { proxy.Close() })
	address := reserveAddress(t)
	go partition.ServeSlowLink(proxy, address, bytesPerSecond)
	startSingleNode(t, address, proxy.Addr().String())
	return openClient(t, []string{proxy.Addr().String()})
}

func TestRestoreAndBackupFinishOverASlowLink(t *testing.T) {
	slowtest.Require(t)
	for _, link := range []struct {
		name           string
		bytesPerSecond rate.Limit
		valueCount     int
	}{
		{"all values need over 5 s", 1 << 20, 16},
		{"one value needs over 5 s", 160 << 10, 1},
	} {
		t.Run(link.name, func(t *testing.T) {
			t.Parallel()
			cluster := startNodeBehindLink(t, link.bytesPerSecond)
			entries, random, value := map[string]string{}, rand.NewChaCha8([32]byte{}), make([]byte, keyspace.MaxValueSize)
			for index := range link.valueCount {
				_, _ = random.Read(value) // Never fails.
				entries[fmt.Sprint("key", index)] = string(value)
			}
			options := Options{Concurrency: 16, Timeout: 30 * time.Second, OnProgress: func(int) {}}
			require.NoError(t, openEntries(t, entries).Restore(t.Context(), cluster, options))
			require.True(t, maps.Equal(entries, backUpEntries(t, cluster, options)))
		})
	}
}

package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZoneIsTrimmedOrRefused(t *testing.T) {
	for zone, expected := range map[string]string{"a": "a", "a ": "a", "a\r": "a", "\ufeff a\u00a0\r\n": "a", " ": "", "rack 1": "rack 1"} {
		config := Config{DataDirectory: "data", Zone: zone}
		require.NoError(t, config.complete())
		require.Equal(t, expected, config.Zone)
	}
	for _, zone := range []string{"a\nb", "a\u200b", "a\xff"} {
		config := Config{DataDirectory: "data", Zone: zone}
		require.ErrorContains(t, config.complete(), "is not printable")
	}
}

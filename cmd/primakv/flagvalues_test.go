package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestByteSize(t *testing.T) {
	for text, expected := range map[string]byteSize{"4GiB": 4 << 30, "1.5gb": 1.5e9, "512 MiB": 512 << 20, "2G": 2 << 30, "1025": 1025} {
		var size, reparsed byteSize
		require.NoError(t, size.Set(text))
		require.Equal(t, expected, size)
		require.NoError(t, reparsed.Set(size.String()))
		require.Equal(t, expected, reparsed)
	}
	for _, text := range []string{"", "0", "-1GiB", "GiB", "4 gigabytes", "NaN", "Inf", "9999999TiB"} {
		require.Error(t, new(byteSize).Set(text), text)
	}
}

func TestAddressList(t *testing.T) {
	addresses := []string{"default:1"}
	list := &addressList{target: &addresses}
	require.NoError(t, list.Set("a:1, b:2\r"))
	require.NoError(t, list.Set(""))
	require.NoError(t, list.Set("[::1]:3"))
	require.Equal(t, []string{"a:1", "b:2", "[::1]:3"}, addresses)
	require.Equal(t, "a:1,b:2,[::1]:3", list.String())
}

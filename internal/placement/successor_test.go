package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestLeadershipsOfOneNodeHaveDifferentSuccessors(t *testing.T) {
	for name, getZone := range map[string]func(index int) int{
		"alternating zones": func(index int) int { return index % 3 },
		"consecutive zones": func(index int) int { return index / 16 },
		"one zone":          func(int) int { return 0 },
	} {
		var nodes []*wire.Node
		for index := range 48 {
			nodes = append(nodes, &wire.Node{Address: fmt.Sprintf("host-%02d:7400", index), Zone: fmt.Sprint(getZone(index))})
		}
		pairs := map[[2]uint32]bool{}
		for _, shard := range CreateMap("id", nodes, 128).Groups[1:] {
			pairs[[2]uint32(shard.NodeIds)] = true
		}
		require.Greater(t, len(pairs), 120, "distinct pairs of a leader and its successor, with %s", name)
	}
}

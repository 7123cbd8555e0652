package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/multiraft"
)

type damagedReplica struct{ multiraft.Replica }

func (damagedReplica) DescribeRefusal(reason string) string { return reason + "; table 1 is damaged" }

func TestStepDownErrorNamesTheDamageOfTheReplica(t *testing.T) {
	h := newHarness(t)
	h.leader.config.Replica = damagedReplica{h}
	require.Contains(t, h.leader.newStepDownError().Message, "stepped down; table 1 is damaged")
}

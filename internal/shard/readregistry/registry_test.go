package readregistry

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
)

var firstToken, secondToken = Token{11, []byte("first")}, Token{23, []byte("second")}

func TestCommitMustCoverEveryToken(t *testing.T) {
	r := New(NewBudget(1<<20), 0)
	require.Equal(t, Complete, r.Check(10, EmptyDigest))
	for _, token := range []Token{secondToken, firstToken, secondToken} {
		r.Add(10, token)
	}
	require.Equal(t, Incomplete, r.Check(10, EmptyDigest))
	require.Equal(t, Incomplete, r.Check(10, EmptyDigest.Add(11)))
	require.Equal(t, Complete, r.Check(10, EmptyDigest.Add(11).Add(23)))
	require.Equal(t, [][]byte{firstToken.Content, secondToken.Content}, r.ListContents(10))
}

func TestReadsOfAnEarlierLeaderAreUnknown(t *testing.T) {
	r := New(NewBudget(1<<20), 10)
	r.Add(10, secondToken)
	require.Equal(t, Unknown, r.Check(10, EmptyDigest.Add(23)))
	require.Equal(t, Unknown, r.Check(9, EmptyDigest))
	require.Equal(t, Complete, r.Check(11, EmptyDigest))
}

func TestLargeTokensEvictNoTxn(t *testing.T) {
	r := New(NewBudget(1<<20), 0)
	r.Add(1, firstToken)
	for startTS := keyspace.Timestamp(2); startTS <= 1000; startTS++ {
		r.Add(startTS, Token{7, make([]byte, MaxContentSize/2)})
	}
	require.Equal(t, Complete, r.Check(1, EmptyDigest.Add(11)))
	require.Equal(t, Complete, r.Check(1000, EmptyDigest.Add(7)))
	require.Equal(t, Unknown, r.Check(1000, EmptyDigest))
}

func TestFullBudgetEvictsTheOldestTxnsOfTheLargerRegistry(t *testing.T) {
	budget := NewBudget(64 << 10)
	busy, quiet := New(budget, 0), New(budget, 0)
	for startTS := range keyspace.Timestamp(10_000) {
		busy.Add(startTS, firstToken)
		require.LessOrEqual(t, budget.usedSize.Load(), budget.limit)
	}
	quiet.Add(1, firstToken)
	quiet.Add(2, firstToken)
	require.Equal(t, Complete, quiet.Check(1, EmptyDigest.Add(11)))
	require.Equal(t, Complete, busy.Check(9_900, EmptyDigest.Add(11)))
	require.Equal(t, Unknown, busy.Check(1, EmptyDigest))
	busy.Close()
	quiet.Remove(2)
	quiet.ExpireThrough(1)
	require.Zero(t, budget.usedSize.Load())
}

func TestNoEvictionHidesAToken(t *testing.T) {
	random, r := rand.New(rand.NewPCG(1, 2)), New(NewBudget(4<<10), 0)
	hashesByTxn, completeCount := map[keyspace.Timestamp][]uint64{}, 0
	const stepCount = 20_000
	for step := range keyspace.Timestamp(stepCount) {
		startTS, hash := 1+step/4+random.Uint64N(40), random.Uint64()
		r.Add(startTS, Token{hash, make([]byte, random.IntN(100))})
		hashesByTxn[startTS] = append(hashesByTxn[startTS], hash)
		// An eviction would hide the earliest tokens.
		digest, hashes := EmptyDigest, hashesByTxn[startTS]
		for index := len(hashes) - 1; index >= 0; index-- {
			require.NotEqual(t, Complete, r.Check(startTS, digest))
			digest = digest.Add(hashes[index])
		}
		if r.Check(startTS, digest) == Complete {
			completeCount++
		}
	}
	require.InDelta(t, stepCount/2, completeCount, 0.4*stepCount)
}

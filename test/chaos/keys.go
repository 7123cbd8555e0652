package chaos

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
)

const (
	listsPerBucket = 16
	txnsPerBucket  = 48
	// txnsPerActiveBucket is the rate, per second, at which each bucket in use is picked.
	txnsPerActiveBucket = 100
	countersPerShard    = 2
)

// keyLayout places the keys of one workload. Lists belong to buckets, and the window of buckets in
// use moves with the clock. So lists stay short, and processes with equal layouts contend.
type keyLayout struct {
	Prefix       string
	Tags         []string // One hash tag, with braces, for each shard that is used.
	BucketPeriod time.Duration
	WindowSize   int
}

// newKeyLayout returns a layout for rate transactions per second.
func newKeyLayout(prefix string, tags []string, rate int) keyLayout {
	return keyLayout{
		Prefix: prefix, Tags: tags,
		BucketPeriod: txnsPerBucket * time.Second / time.Duration(rate),
		WindowSize:   max(rate/txnsPerActiveBucket, 1),
	}
}

// findShardTags returns a hash tag for each shard, in the order of the shards.
func findShardTags(shardCount int) []string {
	tags := make([]string, shardCount)
	for candidate, foundCount := 0, 0; foundCount < shardCount; candidate++ {
		tag := fmt.Sprintf("{%d}", candidate)
		if index := keyspace.LocateKey([]byte(tag), shardCount) - 1; tags[index] == "" {
			tags[index] = tag
			foundCount++
		}
	}
	return tags
}

func (l *keyLayout) drawBucket(random *rand.Rand) int {
	return int(readClock()/l.BucketPeriod) + random.IntN(l.WindowSize)
}

// getBucketPrefix returns the prefix of a bucket's lists on all shards.
func (l *keyLayout) getBucketPrefix(bucket int) string {
	return fmt.Sprintf("%slist/%x/", l.Prefix, bucket)
}

// getShardPrefix returns the prefix of a bucket's lists on the shard of the list listIndex.
func (l *keyLayout) getShardPrefix(bucket, listIndex int) string {
	return l.getBucketPrefix(bucket) + l.Tags[(bucket*listsPerBucket+listIndex)%len(l.Tags)]
}

// drawListIndexes returns count distinct indexes of the lists of a bucket.
func drawListIndexes(random *rand.Rand, count int) []int { return random.Perm(listsPerBucket)[:count] }

func (l *keyLayout) formatListKeys(bucket int, listIndexes []int) []string {
	keys := make([]string, len(listIndexes))
	for index, listIndex := range listIndexes {
		keys[index] = fmt.Sprintf("%s%x", l.getShardPrefix(bucket, listIndex), listIndex)
	}
	return keys
}

// counterID identifies a counter of a keyLayout.
type counterID struct{ tagIndex, index int }

func (l *keyLayout) drawCounter(random *rand.Rand) counterID {
	return counterID{tagIndex: random.IntN(len(l.Tags)), index: random.IntN(countersPerShard)}
}

func (l *keyLayout) formatCounterKey(counter counterID) string {
	return fmt.Sprintf("%scounter/%s%d", l.Prefix, l.Tags[counter.tagIndex], counter.index)
}

package shard

import (
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/shard/locktable"
	"github.com/primakv/primakv/internal/wire"
)

// maxIntentCount bounds the cost of checking a read against the intents.
const maxIntentCount = 128

// intentTable holds the one-phase commits that are proposed but not applied. Such a command already
// has its commit timestamp and takes no lock, so reads at or above that timestamp must wait for it.
type intentTable struct {
	commands []*wire.ShardCommand // In log order, which is also the order of their timestamps.
	// conditionKeys holds the keys of the conditions that wait for intents. Later one-phase prewrites of these keys wait
	// behind them, because their intents would extend that wait without a bound.
	conditionKeys map[string]bool
}

// planOnePhase makes command commit when it is applied, if its coordinator allows that and the
// leader can compute a commit timestamp.
func (l *leader) planOnePhase(command *wire.ShardCommand) {
	commitTS := l.getMinCommitTS(command.Prewrite)
	if command.Prewrite.OnePhase && commitTS%keyspace.TimestampStep != 0 && len(l.intents.commands) < maxIntentCount {
		command.OnePhaseCommitTs = commitTS
		l.observeTimestamp(commitTS)
		l.intents.commands = append(l.intents.commands, command)
	}
}

func (l *leader) removeOldestIntent() {
	l.intents.commands = slices.Delete(l.intents.commands, 0, 1)
	clear(l.intents.conditionKeys)
	l.wake(&l.waiters[awaitsIntents])
}

func (l *leader) waitForIntents(r request) {
	l.park(&l.waiters[awaitsIntents], len(l.waiters[awaitsIntents]), r)
}

// delaysCondition reports whether prewrite writes one of conditionKeys.
func (t *intentTable) delaysCondition(prewrite *wire.PrewriteRequest) bool {
	return len(t.conditionKeys) > 0 && slices.ContainsFunc(prewrite.Mutations, func(m *wire.Mutation) bool { return t.conditionKeys[keyspace.AliasKey(m.Key)] })
}

// coversRange reports whether an intent may write a key in [start, end) at or below ts.
func (t *intentTable) coversRange(ts keyspace.Timestamp, start, end []byte) bool {
	for _, command := range t.commands {
		if command.OnePhaseCommitTs > ts {
			break
		}
		if locktable.HasMutationInRange(command.Prewrite.Mutations, start, end) {
			return true
		}
	}
	return false
}

// coversKeys is like coversRange for single keys.
func (t *intentTable) coversKeys(ts keyspace.Timestamp, keys ...[]byte) bool {
	return len(t.commands) > 0 && slices.ContainsFunc(keys, func(key []byte) bool { return t.coversRange(ts, key, keyspace.Successor(key)) })
}

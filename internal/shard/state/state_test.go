package state

import (
	"fmt"
	"log/slog"
	"math"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/mvcc"
	"github.com/primakv/primakv/internal/shard/locktable"
	"github.com/primakv/primakv/internal/wire"
)

type testState = State[struct{}]

func openState(space engine.Space) *testState {
	return Open[struct{}](Config{
		Group: 1, ShardCount: 1, Space: space, StoreBudget: mvcc.NewBudget(64 << 20), LockBudget: locktable.NewBudget(64 << 20),
		Logger: slog.New(slog.DiscardHandler), Versions: clusterversion.Supported,
	}, 0)
}

func reopenState(s *testState) *testState {
	write, end := s.BeginCheckpoint(nil)
	batch := s.config.Space.NewBatch()
	write(batch)
	batch.Commit()
	end()
	s.Close()
	return openState(s.config.Space)
}

// TestEvents applies each command to two replicas, one of which restarts from a checkpoint in between.
func TestEvents(t *testing.T) {
	running, restarted := openState(engine.NewMemory().Space(1)), openState(engine.NewMemory().Space(1))
	datadriven.RunTest(t, "testdata/events", func(t *testing.T, data *datadriven.TestData) string {
		restarted = reopenState(restarted)
		output := applyAndDescribe(running, parseCommand(t, data))
		require.Equal(t, output, applyAndDescribe(restarted, parseCommand(t, data)))
		return output
	})
}

func parseCommand(t *testing.T, data *datadriven.TestData) *wire.ShardCommand {
	var startTS, ts keyspace.Timestamp
	data.MaybeScanArgs(t, "txn", &startTS)
	data.MaybeScanArgs(t, "at", &ts)
	key := []byte("key")
	switch data.Cmd {
	case "prewrite":
		mutations := []*wire.Mutation{{Key: key, Value: fmt.Append(nil, startTS), Blind: data.HasArg("blind")}}
		return &wire.ShardCommand{Prewrite: &wire.PrewriteRequest{StartTs: startTS, Primary: key, Participants: []uint32{1}, Mutations: mutations}, OnePhaseCommitTs: ts}
	case "commit":
		return &wire.ShardCommand{Commit: &wire.CommitRequest{StartTs: startTS, Primary: key, CommitTs: ts}}
	case "abort":
		return &wire.ShardCommand{Abort: &wire.AbortRequest{StartTs: startTS, Primary: key}}
	case "safe-point":
		return &wire.ShardCommand{Watermarks: &wire.Watermarks{SafePoint: ts}}
	}
	data.Fatalf(t, "unknown command %q", data.Cmd)
	return nil
}

func applyAndDescribe(s *testState, command *wire.ShardCommand) string {
	defer s.EndEntry()
	events := s.Apply(command, 0)
	output := events.Record.State.String()
	if events.Err != nil {
		output += " error=" + events.Err.Code.String()
	}
	if events.IsLocked {
		output += " locked"
	}
	if events.Prepared != nil {
		output += fmt.Sprint(" prepared=", events.Prepared.Prewrite.StartTs)
	}
	if events.IsDecided {
		output += fmt.Sprintf(" decided=%d unlocked=%t", events.Decided.StartTS, events.Decided.Unlocked != nil)
	}
	return fmt.Sprintf("%s\nlocks=%d value=%s floor=%d", output, s.Locks().LockCount(), s.Store().Get([]byte("key"), math.MaxUint64).Value, s.GetRecordFloor())
}

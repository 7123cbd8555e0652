package waitqueue

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// TestScripts runs testdata. "add" and "find" print the entry that blocks each span.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var q Queue[struct{}]
		var now time.Duration
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) (output string) {
			getNumber := func(name string) (number uint64) {
				data.MaybeScanArgs(t, name, &number)
				return number
			}
			priority, attempt, spans := getNumber("priority"), uint32(getNumber("attempt")), parseSpans(data)
			switch data.Cmd {
			case "add":
				if _, err := q.Add(&wire.AcquireSpansRequest{Priority: priority, Attempt: attempt, Spans: spans}, now); err != nil {
					return err.Error()
				}
			case "find":
			case "remove":
				return fmt.Sprint(q.Remove(priority, attempt, now) != nil)
			case "renew":
				q.Renew(priority, now)
			case "inherit":
				q.InheritPriority(getNumber("txn"), priority, now)
				return fmt.Sprint(q.GetPriority(getNumber("txn"), 0))
			case "sleep":
				now += time.Duration(getNumber("ms")) * time.Millisecond
				for _, entry := range q.RemoveExpired(now) {
					output += fmt.Sprintln("expired", entry.priority)
				}
			default:
				data.Fatalf(t, "unknown command %q", data.Cmd)
			}
			for _, span := range spans {
				if blocker := q.FindBlocker(priority, span); blocker != nil {
					output += fmt.Sprintln("behind", blocker.priority)
				} else {
					output += "free\n"
				}
			}
			return output
		})
		q.RemoveExpired(now + rpc.QueueEntryTTL)
		require.Zero(t, q.size+q.Len()+q.keys.Len()+q.ranges.countOlder(1000)+len(q.inherited))
	})
}

// parseSpans parses MODE=(KEY, START-END), in which END may be empty.
func parseSpans(data *datadriven.TestData) (spans []*wire.Span) {
	for _, argument := range data.CmdArgs {
		mode, isMode := wire.SpanMode_value["SPAN_MODE_"+strings.ToUpper(argument.Key)]
		for _, text := range argument.Vals {
			if start, end, isRange := strings.Cut(text, "-"); isMode && isRange {
				spans = append(spans, &wire.Span{Mode: wire.SpanMode(mode), Range: &wire.KeyRange{Start: []byte(start), End: []byte(end)}})
			} else if isMode {
				spans = append(spans, &wire.Span{Mode: wire.SpanMode(mode), Key: []byte(text)})
			}
		}
	}
	return spans
}

func TestAddRefusesAWaitAboveItsLimit(t *testing.T) {
	const serviceTime = 10 * time.Millisecond
	var q Queue[struct{}]
	var now time.Duration
	addEntry := func(priority uint64, maxWaitMs uint32) error {
		_, err := q.Add(&wire.AcquireSpansRequest{Priority: priority, Spans: []*wire.Span{{Key: []byte("k")}}, MaxWaitMs: maxWaitMs}, now)
		return err
	}
	for priority := range uint64(200) {
		require.NoError(t, addEntry(priority, 1), "nothing is known of the rate")
	}
	for priority := range uint64(100) {
		if now += serviceTime; priority == 99 {
			now += time.Minute // One slow holder.
		}
		q.Remove(priority, 0, now)
	}
	require.ErrorIs(t, addEntry(200, 900), ErrLongWait)
	require.NoError(t, addEntry(200, 1100))
	require.NoError(t, addEntry(1, 1), "only older entries count")
}

func TestFullQueueRefusesEntries(t *testing.T) {
	for expectedCount, span := range map[int]*wire.Span{maxRangeCount: {Range: &wire.KeyRange{}}, 2001: {Key: make([]byte, 8000)}} {
		var q Queue[struct{}]
		var err error
		for err == nil {
			_, err = q.Add(&wire.AcquireSpansRequest{Priority: uint64(q.Len()), Spans: []*wire.Span{span}}, 0)
		}
		require.ErrorIs(t, err, ErrFull)
		require.Equal(t, expectedCount, q.Len())
	}
}

// The second key has an earlier conflict of another caller, and its shard has 1,000 unrelated conflicts per second.
func TestKeysOfARetryLoopPauseTogether(t *testing.T) {
	const duration = 20 * time.Second
	for _, retryDelay := range []time.Duration{time.Millisecond, 25 * time.Millisecond, 800 * time.Millisecond} {
		var first, second PauseTable
		var pausedTime, commonTime time.Duration
		key := []byte("k")
		second.RecordConflict(key, 1, 0)
		for now := 350 * time.Millisecond; now < duration; now += time.Millisecond {
			if second.RecordConflict(fmt.Append(nil, now), uint64(now)+1, now); now%retryDelay == 0 {
				first.RecordConflict(key, uint64(now), now)
				second.RecordConflict(key, uint64(now), now)
			}
			if first.IsPaused(key, now) {
				if pausedTime += time.Millisecond; second.IsPaused(key, now) {
					commonTime += time.Millisecond
				}
			}
		}
		require.InEpsilon(t, duration/8, pausedTime, 0.5, "delay %v", retryDelay)
		require.Greater(t, commonTime, pausedTime/2, "delay %v", retryDelay)
		require.LessOrEqual(t, len(second.byKeyHash), maxPausedKeyCount)
		require.True(t, first.IsEmpty(duration+conflictRetention))
	}
}

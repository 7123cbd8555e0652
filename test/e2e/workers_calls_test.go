package e2e

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/primakv/primakv/api/gateway"
)

var expectedMethods = map[string][]string{
	"enqueue": {"Commit"}, "claim": {"Scan", "Read", "Commit"}, "heartbeat": {"Commit"}, "complete": {"Commit"},
}

// requireCallsPerOperation compares the calls of each operation with expectedMethods, and returns how
// many operations of each kind it compared. It exempts one that met a failure or had no valid next_txn.
// It also requires that a Wait follows each empty Scan.
func requireCallsPerOperation(t *testing.T, calls []gatewayCall) map[string]int {
	t.Helper()
	operationCounts := map[string]int{}
	var methods []string
	var nextTxnExpiry time.Time
	var hasFailed, isIdle bool
	for _, call := range calls {
		if call.method == "Wait" {
			methods, isIdle = nil, false
			continue
		}
		if isPartitionCountRead(t, call) {
			continue
		}
		require.False(t, isIdle, "%s follows an empty Scan, expected Wait", call.method)
		methods = append(methods, call.method)
		switch {
		case call.response == nil:
			hasFailed = true
		case call.method == "Scan":
			isIdle = len(decodeMessage(t, call.response, &gateway.ScanResponse{}).Entries) == 0
		case call.method == "Commit":
			if !hasFailed && call.startTime.Before(nextTxnExpiry) {
				operation := classifyCommit(decodeMessage(t, call.request, &gateway.CommitRequest{}))
				require.Equal(t, expectedMethods[operation], methods, operation)
				operationCounts[operation]++
			}
			methods, nextTxnExpiry = nil, call.startTime.Add(5*time.Second) // Half of its lifetime, for a stalled client.
			hasFailed = decodeMessage(t, call.response, &gateway.Outcome{}).NextTxn == ""
		}
	}
	return operationCounts
}

func isPartitionCountRead(t *testing.T, call gatewayCall) bool {
	if call.method == "Scan" {
		// The scan for the counters of all partitions but the first.
		scan := decodeMessage(t, call.request, &gateway.ScanRequest{})
		return scan.KeysOnly && scan.Start+string(scan.StartBytes) == queuePrefix+"{c1" && scan.End+string(scan.EndBytes) == queuePrefix+"{c:"
	}
	if call.method != "Read" {
		return false
	}
	request := decodeMessage(t, call.request, &gateway.ReadRequest{})
	return strings.Join(request.Keys, "")+string(bytes.Join(request.KeysBytes, nil)) == queuePrefix+"{p}"+queueTenant+queuePrefix+"v{p}"
}

// classifyCommit names an operation by its mutation of the lease.
func classifyCommit(request *gateway.CommitRequest) string {
	for _, mutation := range request.Mutations {
		switch {
		case !bytes.HasPrefix(mutation.KeyBytes, []byte(queuePrefix+"l")):
		case mutation.GetDelete():
			return "complete"
		case mutation.Condition != nil:
			return "heartbeat"
		default:
			return "claim"
		}
	}
	return "enqueue"
}

func decodeMessage[Message proto.Message](t *testing.T, content []byte, message Message) Message {
	t.Helper()
	require.NoError(t, protojson.Unmarshal(content, message))
	return message
}

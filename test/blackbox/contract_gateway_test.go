package blackbox

import (
	"slices"
	"strings"

	"github.com/primakv/primakv"
)

// expectCode sends a request to the node at nodeIndex. An empty expected code means success.
func (f fixture) expectCode(nodeIndex int, method string, request object, expectedCodes ...string) gatewayReply {
	f.Helper()
	reply := f.cluster.callAnyNode(f.ctx, nodeIndex, livenessTimeout, method, request)
	if !slices.Contains(expectedCodes, reply.Code) {
		f.Errorf("%s returned code %q (%.200s), expected one of %q", method, reply.Code, reply.Message, expectedCodes)
	}
	return reply
}

func (f fixture) buildCommitRequest(mutations ...object) object {
	return object{"txn": f.expectCode(0, "Begin", object{}, "").Txn, "noReads": true, "mutations": mutations}
}

func testGatewayErrors(f fixture) {
	refusals := []string{"invalid_argument", "resource_exhausted"}
	f.expectCode(0, "Read", object{"keys": slices.Repeat([]string{"k"}, 1000)}, "")
	f.expectCode(0, "Read", object{"keys": slices.Repeat([]string{"k"}, 1001)}, refusals...)
	f.expectCode(0, "Read", object{"keys": []string{""}}, refusals...)
	f.expectCode(0, "Read", object{"keys": []string{strings.Repeat("k", 8<<10+1)}}, refusals...)
	f.expectCode(0, "Read", object{"keys": []string{"k"}, "txn": "malformed"}, refusals...)
	f.expectCode(0, "Read", object{"keys": []string{"k"}, "txn": primakv.TxnID{StartTS: 1 << 62, Primary: []byte("k")}}, refusals...)
	f.expectCode(0, "Begin", object{"unknownField": 1}, refusals...)
	f.expectCode(0, "Scan", object{"limit": 10_001}, refusals...)
	f.expectCode(0, "Scan", object{"prefix": "a", "start": "a"}, refusals...)
	f.expectCode(0, "Commit", f.buildCommitRequest(object{"key": "k"}), refusals...)
	f.expectCode(0, "Commit", f.buildCommitRequest(object{"key": "k", "delete": false}), refusals...)
	f.expectCode(0, "Commit", f.buildCommitRequest(object{"key": "k", "put": strings.Repeat("v", 1<<20+1)}), refusals...)
	request := f.buildCommitRequest(object{"key": "k", "put": ""})
	request["noReads"], request["readTokens"] = false, []string{f.expectCode(0, "Read", object{"keys": []string{"k"}}, "").ReadToken}
	f.expectCode(0, "Commit", request, refusals...) // The token is from another transaction.
	f.expectValue("k", nil)
}

func testGatewayRetries(f fixture) {
	for _, primary := range []string{"", "retry/n"} { // Two-phase and one-phase.
		f.commit(operation{Kind: deleteKind, Key: "retry/n"})
		id := f.expectCode(0, "Begin", object{"primary": primary}, "").Txn
		for nodeIndex := range 3 {
			f.expectCode(nodeIndex, "Commit", object{"txn": id, "noReads": true, "mutations": []object{{"key": "retry/n", "add": 1}}}, "")
			f.expectCode(nodeIndex, "Commit", object{"txn": id, "noReads": true, "mutations": []object{{"key": "retry/n", "add": 2}}}, "already_exists")
			f.expectCode(nodeIndex, "Commit", object{"txn": id, "noReads": true, "mutations": []object{{"key": "retry/other", "put": ""}}}, "already_exists")
			f.expectCode(nodeIndex, "Abort", object{"txn": id}, "failed_precondition")
		}
		f.expectValue("retry/n", encodeInteger(1))
		f.expectValue("retry/other", nil)
	}
	f.commit(makePut("retry/text", "text"))
	f.expectCode(0, "Commit", f.buildCommitRequest(object{"key": "retry/text", "add": 1}), "failed_precondition")
	request := f.buildCommitRequest(object{"key": "retry/text", "delete": true})
	f.expectCode(1, "Abort", object{"txn": request["txn"]}, "")
	f.expectCode(2, "Commit", request, "aborted")
	f.expectValue("retry/text", []byte("text"))
}

// testConditionUnderSnapshotIsolation overwrites a read key with its own value, which no condition detects.
func testConditionUnderSnapshotIsolation(f fixture) {
	put := makePut("isolation/key", "value")
	f.commit(put)
	conditionalPut := operation{Kind: putKind, Key: put.Key, Value: []byte("new"), IsConditional: true, Expected: put.Value}
	scanner := f.beginWith(primakv.Snapshot, operation{Kind: scanKind, Key: "isolation/"}, conditionalPut)
	txn := f.expectCode(0, "Read", object{"keys": []string{put.Key}}, "").Txn
	f.commit(put)
	f.expectCode(0, "Commit", object{"txn": txn, "snapshotIsolation": true, "mutations": []object{encodeMutation(conditionalPut)}}, "aborted")
	f.commit(put)
	f.expectError("Commit", scanner.Commit(f.ctx), primakv.ErrConflict)
}

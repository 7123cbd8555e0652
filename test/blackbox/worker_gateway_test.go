package blackbox

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/primakv/primakv"
)

// callAnyNode repeats a request on successive nodes, starting at nodeIndex, until one answers or ctx ends.
func (c *cluster) callAnyNode(ctx context.Context, nodeIndex int, attemptTimeout time.Duration, method string, body object) gatewayReply {
	for ; ; nodeIndex++ {
		endpoints := c.getEndpoints()
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		reply := c.callGateway(attemptCtx, endpoints[nodeIndex%len(endpoints)], method, body)
		cancel()
		if reply.Code != "unavailable" || ctx.Err() != nil {
			return reply
		}
		attemptTimeout = time.Second
		time.Sleep(5 * time.Millisecond)
	}
}

func (w *worker) callAnyNode(ctx context.Context, method string, body object) gatewayReply {
	return w.cluster.callAnyNode(ctx, w.random.IntN(60), time.Second, method, body)
}

// runGatewayTxn runs p again for as long as its Commit returns a retry token.
func (w *worker) runGatewayTxn(ctx context.Context, p program) {
	for retryToken := w.runGatewayAttempt(ctx, p, ""); retryToken != ""; {
		retryToken = w.runGatewayAttempt(ctx, p, retryToken)
	}
}

// beginOnGateway returns a nil record if Begin fails.
func (w *worker) beginOnGateway(ctx context.Context, p program, retryToken string) (txn string, r *txnRecord) {
	begin := object{"retryToken": retryToken}
	if last := p.operations[len(p.operations)-1]; w.random.IntN(2) == 0 {
		begin["primary"] = last.Key
	}
	invoked := getElapsedTime()
	workload, hasNoSnapshot := "gateway", retryToken == "" && w.nextTxn != "" && !p.hasReads()
	if retryToken != "" {
		workload = "gateway retry"
	}
	if hasNoSnapshot {
		workload, txn, w.nextTxn = "gateway nextTxn", w.nextTxn, ""
	} else if txn = w.callAnyNode(ctx, "Begin", begin).Txn; txn == "" {
		return "", nil
	}
	r = w.addRecord(workload, p, primakv.TxnID{}, invoked)
	r.HasNoSnapshot = hasNoSnapshot
	// txn is opaque, but the checker needs its timestamp. It ends with the text of a TxnID, after any "~".
	if err := r.ID.UnmarshalText([]byte(txn[strings.LastIndex(txn, "~")+1:])); err != nil {
		r.addError("gateway Begin", err)
	}
	return txn, r
}

// runGatewayAttempt runs the reads of p and then its writes, each request on a random node.
func (w *worker) runGatewayAttempt(ctx context.Context, p program, retryToken string) (nextRetryToken string) {
	txn, r := w.beginOnGateway(ctx, p, retryToken)
	if r == nil {
		return ""
	}
	var readTokens []string
	var writes []operation
	for _, o := range p.operations {
		if o.isWrite() {
			writes = append(writes, o)
			continue
		}
		tokens, ok := w.readFromGateway(ctx, r, txn, &o)
		if !ok {
			return ""
		}
		r.Operations, r.Returned = append(r.Operations, o), getElapsedTime()
		readTokens, writes = append(readTokens, tokens...), append(writes, listClaimDeletes(o)...)
	}
	commit := object{"txn": txn, "readTokens": readTokens, "noReads": len(readTokens) == 0}
	if p.isolation == primakv.Snapshot && !r.HasNoSnapshot {
		commit = object{"txn": txn, "snapshotIsolation": true}
	}
	if len(writes) == 0 {
		return ""
	}
	r.Operations = append(r.Operations, writes...)
	return w.commitOnGateway(ctx, r, commit, writes)
}

// readFromGateway stores the result in o. It reads an unlimited scan in small pages.
func (w *worker) readFromGateway(ctx context.Context, r *txnRecord, txn string, o *operation) (readTokens []string, ok bool) {
	method, request := "Read", object{"txn": txn, "format": "BYTES", "keys": []string{o.Key}}
	if o.Kind == scanKind {
		method, request = "Scan", object{
			"txn": txn, "format": "BYTES", "prefix": o.Key, "limit": o.Options.Limit,
			"reverse": o.Options.Reverse, "keysOnly": o.Options.KeysOnly, "skipLocked": o.Options.SkipLocked,
		}
		if o.Options.Limit == 0 {
			request["limit"] = 7
		}
	}
	for {
		reply := w.callAnyNode(ctx, method, request)
		if reply.Code != "" {
			r.checkGatewayCode(method, reply, "unavailable", "aborted")
			return nil, false
		}
		readTokens = append(readTokens, reply.ReadToken)
		if o.Kind == getKind {
			o.Value = reply.Entries[0].ValueBytes
			return readTokens, true
		}
		for _, e := range reply.Entries {
			o.Entries = append(o.Entries, entry{string(e.KeyBytes), e.ValueBytes})
		}
		if request["cursor"] = reply.Cursor; reply.Cursor == "" || o.Options.Limit != 0 {
			return readTokens, true
		}
	}
}

// commitOnGateway sends the same Commit to several nodes at once, disconnects early, and may race an Abort.
func (w *worker) commitOnGateway(ctx context.Context, r *txnRecord, commit object, writes []operation) (retryToken string) {
	var mutations []object
	for _, o := range writes {
		mutations = append(mutations, encodeMutation(o))
	}
	commit["mutations"] = mutations
	if w.random.IntN(2) == 0 {
		commit["nextPrimary"] = writes[0].Key
	}
	var group sync.WaitGroup
	var replies [5]gatewayReply
	// A repeated Commit reports the failed condition that decided the transaction, so the first one starts its interval.
	getFirstCommitTime := sync.OnceValue(getElapsedTime)
	for index, method := range []string{"Commit", "Commit", "Commit", "GetOutcome", "Abort"}[:1+w.random.IntN(5)] {
		request := object{"txn": commit["txn"]}
		if method == "Commit" {
			request = commit
		}
		nodeIndex, delay, firstTimeout := w.random.IntN(60), w.chooseShortDelay(), 4*w.chooseShortDelay()
		group.Go(func() {
			time.Sleep(delay)
			var firstCommitInvoked time.Duration
			if method == "Commit" {
				firstCommitInvoked = getFirstCommitTime()
			}
			invoked := getElapsedTime()
			replies[index] = w.cluster.callAnyNode(ctx, nodeIndex, firstTimeout, method, request)
			r.recordGatewayOutcome(method, invoked, firstCommitInvoked, replies[index])
		})
	}
	group.Wait()
	r.checkRepeatedCommits(replies[:3])
	for _, reply := range replies {
		w.nextTxn, retryToken = cmp.Or(reply.NextTxn, w.nextTxn), cmp.Or(retryToken, reply.RetryToken)
	}
	return retryToken
}

// checkRepeatedCommits requires all replies that report a failure of one commit to give the same code and key.
func (r *txnRecord) checkRepeatedCommits(replies []gatewayReply) {
	failures := slices.DeleteFunc(slices.Clone(replies), func(reply gatewayReply) bool {
		return reply.Code != "aborted" && reply.Code != "failed_precondition"
	})
	for _, reply := range failures {
		if reply.Code != failures[0].Code || reply.ConditionKey != failures[0].ConditionKey {
			r.addError("repeated gateway Commit", fmt.Errorf("reply %+v differs from reply %+v", reply, failures[0]))
		}
	}
}

func (r *txnRecord) recordGatewayOutcome(method string, invoked, firstCommitInvoked time.Duration, reply gatewayReply) {
	states := map[string]primakv.State{"PENDING": primakv.Pending, "COMMITTED": primakv.Committed, "ABORTED": primakv.Aborted}
	switch state, isValid := states[reply.State]; {
	case isValid && (method == "GetOutcome" || reply.State == map[string]string{"Commit": "COMMITTED", "Abort": "ABORTED"}[method]):
		r.addReport("gateway "+method, invoked, primakv.Outcome{State: state, CommitTS: reply.CommitTS})
	case method == "Commit" && reply.Code == "aborted":
		r.setCannotCommit("gateway Commit: " + reply.Message)
	case method == "Commit" && reply.Code == "failed_precondition":
		key, _ := base64.RawStdEncoding.DecodeString(strings.TrimRight(reply.ConditionKey, "=")) // The checker rejects a wrong key.
		r.addMismatch(key, firstCommitInvoked)
	case method == "Abort" && reply.Code == "failed_precondition":
		r.addReport("gateway Abort", invoked, primakv.Outcome{State: primakv.Committed})
	default:
		r.checkGatewayCode(method, reply, "unavailable")
	}
}

func (r *txnRecord) checkGatewayCode(method string, reply gatewayReply, expectedCodes ...string) {
	if !slices.Contains(expectedCodes, reply.Code) {
		r.addError("gateway "+method, fmt.Errorf("reply %+v, expected a code in %q", reply, expectedCodes))
	}
}

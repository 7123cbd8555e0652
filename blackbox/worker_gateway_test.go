package blackbox

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/primakv/primakv"
)

// callAnyNode repeats a request on successive nodes, starting at nodeIndex, until one answers or ctx ends.
func (c *cluster) callAnyNode(ctx context.Context, nodeIndex int, attemptTimeout time.Duration, method string, body object) gatewayReply {
	for ; ; nodeIndex++ {
		endpoints := c.getEndpoints()
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		reply := callGateway(attemptCtx, endpoints[nodeIndex%len(endpoints)], method, body)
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

// runGatewayTxn runs the reads of p and then its writes, each request on a random node.
func (w *worker) runGatewayTxn(ctx context.Context, p program) {
	begin := object{}
	if last := p.operations[len(p.operations)-1]; w.random.IntN(2) == 0 {
		begin["primary"] = last.Key
	}
	invoked := getElapsedTime()
	reply := w.callAnyNode(ctx, "Begin", begin)
	var id primakv.TxnID
	if reply.Code != "" || id.UnmarshalText([]byte(reply.Txn)) != nil {
		return
	}
	r := w.addRecord("gateway", p, id, invoked)
	var readTokens []string
	var writes []operation
	for _, o := range p.operations {
		if o.isWrite() {
			writes = append(writes, o)
			continue
		}
		tokens, ok := w.readFromGateway(ctx, r, &o)
		if !ok {
			return
		}
		r.Operations, r.Returned = append(r.Operations, o), getElapsedTime()
		readTokens, writes = append(readTokens, tokens...), append(writes, listClaimDeletes(o)...)
	}
	commit := object{"txn": r.ID, "readTokens": readTokens, "noReads": len(readTokens) == 0}
	if p.isolation == primakv.Snapshot {
		commit = object{"txn": r.ID, "snapshotIsolation": true}
	}
	if len(writes) > 0 {
		r.Operations = append(r.Operations, writes...)
		w.commitOnGateway(ctx, r, commit, writes)
	}
}

// readFromGateway stores the result in o. It reads an unlimited scan in small pages.
func (w *worker) readFromGateway(ctx context.Context, r *txnRecord, o *operation) (readTokens []string, ok bool) {
	method, request := "Read", object{"txn": r.ID, "format": "BYTES", "keys": []string{o.Key}}
	if o.Kind == scanKind {
		method, request = "Scan", object{
			"txn": r.ID, "format": "BYTES", "prefix": o.Key, "limit": o.Options.Limit,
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
func (w *worker) commitOnGateway(ctx context.Context, r *txnRecord, commit object, writes []operation) {
	var mutations []object
	for _, o := range writes {
		mutations = append(mutations, encodeMutation(o))
	}
	commit["mutations"] = mutations
	var group sync.WaitGroup
	for _, method := range []string{"Commit", "Commit", "Commit", "GetOutcome", "Abort"}[:1+w.random.IntN(5)] {
		request := object{"txn": r.ID}
		if method == "Commit" {
			request = commit
		}
		nodeIndex, delay, firstTimeout := w.random.IntN(60), w.chooseShortDelay(), 4*w.chooseShortDelay()
		group.Go(func() {
			time.Sleep(delay)
			invoked := getElapsedTime()
			r.recordGatewayOutcome(method, invoked, w.cluster.callAnyNode(ctx, nodeIndex, firstTimeout, method, request))
		})
	}
	group.Wait()
}

func (r *txnRecord) recordGatewayOutcome(method string, invoked time.Duration, reply gatewayReply) {
	states := map[string]primakv.State{"PENDING": primakv.Pending, "COMMITTED": primakv.Committed, "ABORTED": primakv.Aborted}
	switch state, isValid := states[reply.State]; {
	case isValid && (method == "GetOutcome" || reply.State == map[string]string{"Commit": "COMMITTED", "Abort": "ABORTED"}[method]):
		r.addReport("gateway "+method, invoked, primakv.Outcome{State: state, CommitTS: reply.CommitTS})
	case method == "Commit" && reply.Code == "aborted":
		r.setCannotCommit("gateway Commit: " + reply.Message)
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

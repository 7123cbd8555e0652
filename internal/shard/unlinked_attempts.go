package shard

import (
	"cmp"
	"math"
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/shard/waitqueue"
	"github.com/primakv/primakv/internal/wire"
)

// This file serves the retry loops that pass no priority: with pauses, and with inferred entries once one starves.

func (l *leader) handleReportConflict(r request, report *wire.ReportConflictRequest) {
	now, response := l.config.Loop.Now(), new(wire.Response)
	for _, key := range report.RetractedKeys[:min(len(report.RetractedKeys), rpc.MaxSpanCount)] {
		l.retractConflict(key, report.StartTs)
	}
	attempt, isMeasured := l.measureAttempt(report)
	var inferred *wire.InferredLoop
	for _, key := range report.Keys[:min(len(report.Keys), rpc.MaxSpanCount)] {
		if len(key) == 0 {
			continue
		}
		if time.Duration(report.DurationUs)*time.Microsecond <= rpc.QueuePauseDuration { // No pause would suffice otherwise.
			l.queue.pauses.RecordConflict(key, report.StartTs, now)
		}
		if isMeasured {
			inferred = cmp.Or(inferred, l.queue.ExtendInference(key, attempt), l.queue.loops.RecordConflict(key, attempt, l.queue.EstimateHolderDuration(key), now))
		}
	}
	if inferred != nil {
		response.Body = &wire.Response_InferredLoop{InferredLoop: inferred}
	}
	r.Reply(response)
}

// measureAttempt returns false if the duration of the attempt is unknown, or if another leader could take an inferred
// entry for an ordinary one, which would stop the loop itself.
func (l *leader) measureAttempt(report *wire.ReportConflictRequest) (attempt waitqueue.FailedAttempt, isMeasured bool) {
	now := l.config.Loop.Now()
	age := l.queue.ages.EstimateAge(report.StartTs, now)
	attempt = waitqueue.FailedAttempt{StartTS: report.StartTs, FailedAt: now, Duration: age}
	if report.DurationUs != 0 {
		attempt.FailedAt, attempt.Duration = time.Duration(report.FailedAtUs)*time.Microsecond, time.Duration(report.DurationUs)*time.Microsecond
		if age < attempt.Duration*3/4 { // The shard was idle when the attempt began.
			age = attempt.Duration * 7 / 8
		}
	}
	attempt.PrewriteAge = max(age-time.Duration(report.CommitDurationUs)*time.Microsecond, 0)
	return attempt, (report.DurationUs != 0 || report.HasRead) && l.ClusterVersion() >= clusterversion.Version5
}

// retractConflict undoes the report of the attempt startTS on key, because its retry has a priority.
func (l *leader) retractConflict(key []byte, startTS keyspace.Timestamp) {
	l.queue.loops.RemoveLoop(key, startTS)
	if l.queue.pauses.RecordRetry(key, startTS, l.config.Loop.Now()) {
		l.config.Loop.Defer(func() {
			if l.isCurrent() {
				l.wake(&l.waiters[awaitsPauseEnd])
			}
		})
	}
}

// startInferredEntry follows the Add of acquire. Nobody waits for its grant, so it holds its spans at once.
func (l *leader) startInferredEntry(acquire *wire.AcquireSpansRequest) {
	// Another leader has measured this age. This one's own measurement is preferred, since it will also judge the prewrites.
	prewriteAge := time.Duration(acquire.Loop.PrewriteAgeUs) * time.Microsecond * 7 / 8
	for _, span := range acquire.Spans {
		key := span.Key
		if span.Range != nil {
			key = keyspace.GetLowestKey(span.Range.Start)
		}
		if failed, exists := l.queue.loops.RemoveLoop(key, acquire.Loop.FailedTs); exists {
			prewriteAge = failed.PrewriteAge
		}
	}
	l.queue.SetMinAge(acquire.Priority, prewriteAge)
	l.queue.MarkGranted(acquire.Priority)
}

// getInferredPriority returns the priority that an inferred entry lends to prewrite, or 0.
func (l *leader) getInferredPriority(prewrite *wire.PrewriteRequest) keyspace.Timestamp {
	if len(l.queue.ListInferences()) == 0 || prewrite.Priority != 0 || prewrite.FailFast {
		return 0
	}
	now := l.config.Loop.Now()
	return l.queue.AdmitPrewrite(prewrite, l.queue.ages.EstimateAge(prewrite.StartTs, now), now)
}

// releaseInferredEntry removes the entry, if any, that the committed transaction startTS has used, on all of its shards.
func (l *leader) releaseInferredEntry(startTS keyspace.Timestamp) {
	if used := l.queue.FindAdmission(startTS); used != nil {
		acquire := used.Request
		for _, span := range acquire.Spans {
			l.queue.loops.RecordUse(span.Key, used, l.config.Loop.Now())
		}
		release := &wire.ReleaseSpansRequest{Priority: acquire.Priority, Attempt: math.MaxUint32}
		l.sendToOtherShards(acquire.Loop.Shards, &wire.Request{Body: &wire.Request_ReleaseSpans{ReleaseSpans: release}})
		l.wakeSuccessors(l.queue.Remove(release.Priority, release.Attempt, l.config.Loop.Now()))
	}
}

// sampleOracle keeps the ages precise while inferred entries leave the shard idle. Each sweep calls it.
func (l *leader) sampleOracle() {
	now := l.config.Loop.Now()
	for _, inference := range l.queue.ListInferences() {
		if now-l.queue.sampledAt >= inference.MinAge/waitqueue.AgeResolution {
			l.queue.sampledAt = now
			l.syncOracle(l.lease.maxTS)
			return
		}
	}
}

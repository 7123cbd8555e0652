package metadata

import (
	"cmp"
	"time"
)

// Settings are the durations that the metadata leader applies. Zero selects the default.
type Settings struct {
	// VersionRetention is how far the safe point trails the oracle, and how long a pin lasts without
	// renewal. The default is 10 s.
	VersionRetention time.Duration
	// OutcomeRetention is how long a primary record outlasts its decision. The default is 1 h.
	OutcomeRetention time.Duration
	// MaxPinAge is the farthest that a pin can hold the safe point behind the oracle. The default is 1 h.
	MaxPinAge time.Duration
	// ReportInterval is the period of node reports, of watermark updates and of rebalancing. The
	// default is 1 s, or half of VersionRetention if that is less.
	ReportInterval time.Duration
	// ReplaceAfter is the time without a report after which a node's replicas are moved. The default is 5 min.
	ReplaceAfter time.Duration
}

// WithDefaults returns s with each zero duration replaced by its default.
func (s Settings) WithDefaults() Settings {
	s.VersionRetention = cmp.Or(s.VersionRetention, 10*time.Second)
	s.OutcomeRetention = cmp.Or(s.OutcomeRetention, time.Hour)
	s.MaxPinAge = cmp.Or(s.MaxPinAge, time.Hour)
	s.ReportInterval = cmp.Or(s.ReportInterval, min(time.Second, max(time.Millisecond, s.VersionRetention/2)))
	s.ReplaceAfter = cmp.Or(s.ReplaceAfter, 5*time.Minute)
	return s
}

// getLiveTimeout returns the time without a report after which a node no longer counts as live.
func (s Settings) getLiveTimeout() time.Duration { return 2*s.ReportInterval + time.Second }

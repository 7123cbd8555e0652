package volume

import (
	"log/slog"
	"time"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/wire"
)

// recoveryTime is how long a better level lasts before it is logged. Near a threshold, each compaction crosses it twice.
const recoveryTime = 30 * time.Second

// levelReporter logs the changes of a diskspace.Level.
type levelReporter struct {
	logger *slog.Logger
	level  diskspace.Level // The last one logged.
	seenAt time.Time       // Of level.
}

func (r *levelReporter) reportLevel(space *wire.DiskSpace, now time.Time) {
	level := diskspace.GetLevel(space)
	switch {
	case level < r.level && now.Sub(r.seenAt) < recoveryTime:
		return
	case level == r.level:
	case level == diskspace.Ample:
		r.logger.Info("this node " + diskspace.DescribeSpace(space))
	default:
		r.logger.Warn("this node " + diskspace.DescribeSpace(space) + "; " + diskspace.DescribeEffect(level))
	}
	r.level, r.seenAt = level, now
}

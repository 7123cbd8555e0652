package wal

import "slices"

const (
	maxFreeSegmentCount = 8
	// newFreeSegmentName is the file of a free segment that was never a segment. Recovery ignores it.
	newFreeSegmentName = "SPARE"
)

// runRecycler keeps the creation and deletion of files, which take milliseconds, off the writer's path.
func (l *FileLog) runRecycler() {
	for range l.recyclerWakeup {
		l.recycleReleased()
		if l.takeFreeSegmentRequest() {
			l.createFreeSegment()
		}
	}
}

func (l *FileLog) recycleReleased() {
	l.mutex.Lock()
	count := l.findSegment(l.released)
	released, firstStart := slices.Clone(l.segments[:count]), l.segments[count].start
	l.segments = slices.Delete(l.segments, 0, count)
	l.mutex.Unlock()
	if count > 0 {
		l.updateManifest(func(m *manifest) { m.firstStart = firstStart })
	}
	for _, segment := range released {
		segment.readers.Wait()
		l.keepOrRemove(segment)
	}
}

func (l *FileLog) takeFreeSegmentRequest() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	needsFreeSegment := l.needsFreeSegment && len(l.freeSegments) == 0 && !l.isClosing
	l.needsFreeSegment = false
	return needsFreeSegment
}

// createFreeSegment lets a log that has released nothing yet overwrite its next segment instead of growing it,
// which makes each sync slower. See journal/write-ahead-log.md.
func (l *FileLog) createFreeSegment() {
	free, err := l.openFile(l.getPath(newFreeSegmentName), 0)
	l.check(err)
	l.check(free.fillWithZeros(int64(l.config.segmentSize)))
	l.check(free.releaseFile())
	l.keepOrRemove(free)
}

func (l *FileLog) keepOrRemove(free *segment) {
	if !l.tryKeepFreeSegment(free) {
		l.check(l.config.fileSystem.Remove(free.path))
	}
}

func (l *FileLog) tryKeepFreeSegment(free *segment) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.freeSegments) == maxFreeSegmentCount {
		return false
	}
	l.freeSegments = append(l.freeSegments, free)
	return true
}

// takeFreeSegment withdraws the request for a new free segment, whose name is in use until the result is renamed.
func (l *FileLog) takeFreeSegment() *segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.needsFreeSegment = false
	if len(l.freeSegments) == 0 {
		return nil
	}
	free := l.freeSegments[0]
	l.freeSegments = slices.Delete(l.freeSegments, 0, 1)
	return free
}

package wal

import "slices"

const (
	maxSpareCount = 8
	// newSpareName is the file of a spare that was never a segment. Recovery ignores it.
	newSpareName = "SPARE"
)

// runRecycler keeps the creation and deletion of files, which take milliseconds, off the writer's path.
func (l *FileLog) runRecycler() {
	for range l.recyclerWakeup {
		l.recycleReleased()
		if l.takeSpareRequest() {
			l.createSpare()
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

func (l *FileLog) takeSpareRequest() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	needsSpare := l.needsSpare && len(l.spares) == 0 && !l.isClosing
	l.needsSpare = false
	return needsSpare
}

// createSpare lets a log that has released nothing yet overwrite its next segment instead of growing it,
// which makes each sync slower. See journal/write-ahead-log.md.
func (l *FileLog) createSpare() {
	spare, err := l.openFile(l.getPath(newSpareName), 0)
	l.check(err)
	l.check(spare.fillWithZeros(int64(l.config.segmentSize)))
	l.keepOrRemove(spare)
}

func (l *FileLog) keepOrRemove(spare *segment) {
	if !l.tryKeepSpare(spare) {
		l.check(spare.file.Close())
		l.check(l.config.fileSystem.Remove(spare.path))
	}
}

func (l *FileLog) tryKeepSpare(spare *segment) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.spares) == maxSpareCount {
		return false
	}
	l.spares = append(l.spares, spare)
	return true
}

// takeSpare withdraws the request for a new spare, whose name is in use until the result is renamed.
func (l *FileLog) takeSpare() *segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.needsSpare = false
	if len(l.spares) == 0 {
		return nil
	}
	spare := l.spares[0]
	l.spares = slices.Delete(l.spares, 0, 1)
	return spare
}

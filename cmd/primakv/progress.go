package main

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
)

// unknownTotal makes showProgress draw a count without a bar.
const unknownTotal = -1

// showProgress draws a progress bar while work runs, rarely if output is a log. A bar that cannot be
// written is no reason to stop.
func showProgress(output io.Writer, description string, total int64, work func(onProgress func(int)) error, options ...progressbar.Option) error {
	onProgress, endProgress := startProgress(output, description, total, options...)
	err := work(onProgress)
	endProgress(err == nil)
	return err
}

// startProgress draws a bar until the first call of endProgress.
func startProgress(output io.Writer, description string, total int64, options ...progressbar.Option) (onProgress func(int), endProgress func(isComplete bool)) {
	interval := 5 * time.Second
	if isTerminal(output) {
		interval = 100 * time.Millisecond
	}
	if total == 0 {
		total = unknownTotal
	}
	bar := progressbar.NewOptions64(total, append(options,
		progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description), progressbar.OptionShowCount(),
		progressbar.OptionSetWidth(20), progressbar.OptionThrottle(interval), progressbar.OptionSetSpinnerChangeInterval(0),
		progressbar.OptionShowTotalBytes(total != unknownTotal), progressbar.OptionSetRenderBlankState(true))...)
	var once sync.Once
	return func(count int) { _ = bar.Add(count) }, func(isComplete bool) {
		once.Do(func() {
			if isComplete {
				_ = bar.Finish()
			}
			fmt.Fprintln(output)
		})
	}
}

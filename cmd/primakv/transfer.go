package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/backup"
	"github.com/primakv/primakv/internal/client"
)

const maxTransferConcurrency = 1024

// transferFlags are the flags of backup and restore.
type transferFlags struct {
	*connectionFlags
	options backup.Options
}

func addTransferFlags(command *cobra.Command, concurrency int, concurrencyUsage string) *transferFlags {
	transfer := &transferFlags{addConnectionFlags(command), backup.Options{Concurrency: concurrency, Timeout: time.Minute}}
	command.Flags().Var(boundedCount{&transfer.options.Concurrency, maxTransferConcurrency}, "concurrency", concurrencyUsage)
	command.Flags().Var((*positiveDuration)(&transfer.options.Timeout), "timeout", "time limit for connecting, and for a shard that makes no progress")
	return transfer
}

// transferKeys calls transfer with a connected client and with options that drive a progress bar.
func (t *transferFlags) transferKeys(command *cobra.Command, description string, keyCount int64,
	transfer func(context.Context, *client.Client, backup.Options) error,
) error {
	opened, err := t.connectWithinTimeout(command.Context(), command.ErrOrStderr())
	if err != nil {
		return err
	}
	defer opened.Close()
	onProgress, endProgress := startProgress(command.ErrOrStderr(), description, keyCount, progressbar.OptionShowIts(), progressbar.OptionSetItsString("keys"))
	options := t.options
	options.OnProgress = onProgress
	options.OnRestored = func(isAlreadyRestored bool) error {
		endProgress(true)
		return t.options.OnRestored(isAlreadyRestored)
	}
	err = transfer(command.Context(), (*client.Client)(opened), options)
	endProgress(err == nil)
	return err
}

// connectInterval is the minimum time between the starts of two attempts to connect.
const connectInterval = 5 * time.Second

// connectWithinTimeout retries until --timeout. It prints each failed attempt, so that a wrong address is reported long before that.
func (t *transferFlags) connectWithinTimeout(ctx context.Context, diagnostics io.Writer) (opened *primakv.Client, err error) {
	err = withTimeout(ctx, t.options.Timeout, func(ctx context.Context) (err error) {
		for {
			nextAttempt := time.After(connectInterval)
			if opened, err = t.openClient(ctx); !errors.Is(err, primakv.ErrUnavailable) || ctx.Err() != nil {
				return err
			}
			fmt.Fprintf(diagnostics, "retrying until --timeout %v: %s\n", t.options.Timeout, escapeControlCharacters(err.Error()))
			select {
			case <-nextAttempt:
			case <-ctx.Done():
				return err
			}
		}
	})
	return opened, err
}

func (t *transferFlags) printSummary(output io.Writer, verb, path string, summary backup.Summary, duration time.Duration) error {
	result := struct {
		Path       string        `json:"path"`
		KeyCount   int64         `json:"keys"`
		FileSize   int64         `json:"bytes"`
		SnapshotTS timestampJSON `json:"snapshot_ts"`
		CreatedAt  string        `json:"created_at"`
		Checksum   string        `json:"checksum"`
		Seconds    float64       `json:"seconds"`
	}{
		path, summary.KeyCount, summary.FileSize, timestampJSON(summary.SnapshotTS),
		summary.CreatedAt.UTC().Format(time.RFC3339), fmt.Sprintf("%016x", summary.Checksum), duration.Seconds(),
	}
	text := fmt.Sprintf("%s %s: keys=%d bytes=%d created_at=%s checksum=%s seconds=%.1f",
		verb, encodingText.format([]byte(path)), result.KeyCount, result.FileSize, result.CreatedAt, result.Checksum, result.Seconds)
	return writeResult(output, t.json, result, text)
}

package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/primakv/primakv"
)

// maxWatchedSize bounds the keys and values that `watch` holds, and reads again after each change.
const maxWatchedSize = 64 << 20

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch",
		Short: "List keys and values, and then their changes",
		Long: `List a range as scan does, and then each difference between its consecutive snapshots: a key with its
new value, or a deleted key alone. Writes in quick succession may appear as one. The range may hold up
to 64 MiB. --timeout limits each read, not the wait for a change.`,
		Example: `  primakv watch --prefix config/
  primakv watch --prefix job/7/ --once --json`,
		Args: requireArguments(),
	}
	watch := addRangeFlags(command)
	isOnce := command.Flags().Bool("once", false, "exit after the first change")
	command.RunE = func(command *cobra.Command, _ []string) error {
		start, end, err := watch.decodeRange()
		if err != nil {
			return err
		}
		if len(end) > 0 && bytes.Compare(start, end) >= 0 {
			return newUsageError("--start %q is not below --end %q", watch.start, watch.end)
		}
		return watch.printChanges(command.Context(), bufio.NewWriter(command.OutOrStdout()), start, end, *isOnce)
	}
	return command
}

func (s *scanFlags) printChanges(ctx context.Context, output *bufio.Writer, start, end []byte, isOnce bool) error {
	var client *primakv.Client
	if err := withTimeout(ctx, s.timeout, func(ctx context.Context) (err error) {
		client, err = s.openClient(ctx)
		return err
	}); err != nil {
		return err
	}
	defer client.Close()
	var previous watchedSnapshot
	for {
		var current watchedSnapshot
		if err := withTimeout(ctx, s.timeout, func(ctx context.Context) error {
			return client.View(ctx, func(txn *primakv.Txn) error { return current.readRange(ctx, txn, start, end) })
		}); err != nil {
			return err
		}
		isChanged, err := s.printDifferences(output, previous.entries, current.entries)
		if err = errors.Join(err, output.Flush()); err != nil || isOnce && isChanged && previous.watch != nil {
			return err
		}
		if err := current.watch.Wait(ctx); err != nil {
			return err
		}
		previous = current
	}
}

type watchedSnapshot struct {
	entries []primakv.KeyValue
	watch   *primakv.Watch
}

func (w *watchedSnapshot) readRange(ctx context.Context, txn *primakv.Txn, start, end []byte) error {
	w.entries, w.watch = nil, txn.Watch(start, end)
	size := 0
	for entry, err := range txn.Scan(ctx, start, end, primakv.ScanOptions{}) {
		if err != nil {
			return err
		}
		if size += len(entry.Key) + len(entry.Value); size > maxWatchedSize {
			return newUsageError("the range holds more than %d MiB; watch a narrower one", maxWatchedSize>>20)
		}
		w.entries = append(w.entries, entry)
	}
	return nil
}

// printDifferences merges two lists of entries in key order.
func (s *scanFlags) printDifferences(output io.Writer, previous, current []primakv.KeyValue) (isChanged bool, err error) {
	for err == nil && len(previous)+len(current) > 0 {
		if len(current) == 0 || len(previous) > 0 && bytes.Compare(previous[0].Key, current[0].Key) < 0 {
			isChanged, err, previous = true, s.printKey(output, previous[0].Key), previous[1:]
			continue
		}
		isKept := len(previous) > 0 && bytes.Equal(previous[0].Key, current[0].Key)
		if !isKept || !bytes.Equal(previous[0].Value, current[0].Value) {
			isChanged, err = true, s.printEntry(output, current[0])
		}
		if current = current[1:]; isKept {
			previous = previous[1:]
		}
	}
	return isChanged, err
}

package main

import (
	"bufio"
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
)

type scanFlags struct {
	*requestFlags
	encoding           *encoding
	prefix, start, end string
	options            primakv.ScanOptions
}

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan",
		Short: "List keys and values in key order, from one snapshot",
		Long: `List keys and values in key order, from one snapshot. Each line has a key, a tab and a value, and
either is quoted if it is not printable. --timeout limits the time without progress, not the whole scan.`,
		Example: `  primakv scan --prefix job/
  primakv scan --start a --end n --reverse --limit 10 --keys-only`,
		Args: requireArguments(),
	}
	scan, flags := addRangeFlags(command), command.Flags()
	flags.IntVar(&scan.options.Limit, "limit", 0, "maximum `number` of entries; 0 means all")
	flags.BoolVar(&scan.options.Reverse, "reverse", false, "list in descending key order")
	flags.BoolVar(&scan.options.KeysOnly, "keys-only", false, "omit the values")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if scan.options.Limit < 0 {
			return newUsageError("--limit %d is negative", scan.options.Limit)
		}
		start, end, err := scan.decodeRange()
		if err != nil {
			return err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		return errors.Join(scan.printRange(command.Context(), output, start, end), output.Flush())
	}
	return command
}

func addRangeFlags(command *cobra.Command) *scanFlags {
	scan := &scanFlags{requestFlags: addRequestFlags(command, defaultRequestTimeout), encoding: addEncodingFlag(command)}
	flags := command.Flags()
	flags.StringVar(&scan.prefix, "prefix", "", "list only the keys that start with this `prefix`")
	flags.StringVar(&scan.start, "start", "", "lowest `key` of the range")
	flags.StringVar(&scan.end, "end", "", "first `key` after the range")
	command.MarkFlagsMutuallyExclusive("prefix", "start")
	command.MarkFlagsMutuallyExclusive("prefix", "end")
	return scan
}

func (s *scanFlags) decodeRange() (start, end []byte, err error) {
	if s.prefix != "" {
		start, err = s.decodeBound("--prefix", s.prefix)
		return start, primakv.PrefixEnd(start), err
	}
	if start, err = s.decodeBound("--start", s.start); err != nil {
		return nil, nil, err
	}
	end, err = s.decodeBound("--end", s.end)
	return start, end, err
}

func (s *scanFlags) decodeBound(flagName, text string) ([]byte, error) {
	return decodeWithLimit(*s.encoding, flagName, text, primakv.MaxKeySize)
}

// printRange streams the entries. It uses Begin, because a rerun by View would print entries twice.
func (s *scanFlags) printRange(ctx context.Context, output io.Writer, start, end []byte) error {
	ctx, timeout := newIdleTimeout(ctx, s.timeout)
	defer timeout.stop()
	cluster, err := s.openClient(ctx)
	if err != nil {
		return timeout.describe(err)
	}
	defer cluster.Close()
	s.extendRequestTimeout(cluster)
	timeout.enableGracePeriod()
	txn, err := cluster.Begin(ctx, primakv.WithIsolation(primakv.Snapshot))
	if err != nil {
		return timeout.describe(err)
	}
	keyRange := coordinator.KeyRange{Start: start, End: end}
	for entry, err := range (*client.Txn)(txn).ScanWithProgress(ctx, keyRange, coordinator.ScanOptions(s.options), timeout.recordProgress) {
		if err != nil {
			return timeout.describe(err)
		}
		if err := timeout.suspendDuring(func() error { return s.printEntry(output, primakv.KeyValue(entry)) }); err != nil {
			return err
		}
	}
	return txn.Commit(ctx)
}

func (s *scanFlags) printEntry(output io.Writer, entry primakv.KeyValue) error {
	if s.options.KeysOnly {
		return s.printKey(output, entry.Key)
	}
	return writeResult(output, s.json, s.encoding.newEntryJSON(entry.Key, entry.Value), s.encoding.format(entry.Key)+"\t"+s.encoding.format(entry.Value))
}

func (s *scanFlags) printKey(output io.Writer, key []byte) error {
	return writeResult(output, s.json, s.encoding.newKeyJSON(key), s.encoding.format(key))
}

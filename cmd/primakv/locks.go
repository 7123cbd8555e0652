package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/primakv/primakv"
)

func newLocksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "locks",
		Short: "List the locks of undecided or unfinished transactions",
		Long: `List the locks of undecided or unfinished transactions. Each line has a key, a transaction ID and
the lock's age, separated by tabs. No output means no locks.`,
		Example: `  primakv locks
  primakv locks --json | jq -r .txn_id | sort -u`,
		Args: requireArguments(),
	}
	flags, encoding := addRequestFlags(command, defaultRequestTimeout), addEncodingFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		output := bufio.NewWriter(command.OutOrStdout())
		err := flags.withClient(command.Context(), func(ctx context.Context, client *primakv.Client) error {
			flags.extendRequestTimeout(client)
			for lock, err := range client.ListLocks(ctx) {
				if err != nil {
					return err
				}
				if err := writeLock(output, flags.json, *encoding, lock); err != nil {
					return err
				}
			}
			return nil
		})
		return errors.Join(err, output.Flush())
	}
	return command
}

func writeLock(output io.Writer, asJSON bool, encoding encoding, lock primakv.Lock) error {
	result := struct {
		entryJSON
		TxnID primakv.TxnID `json:"txn_id"`
		AgeMs int64         `json:"age_ms"`
	}{encoding.newKeyJSON(lock.Key), lock.Txn, lock.Age.Milliseconds()}
	text := fmt.Sprintf("%s\t%s\t%v", encoding.format(lock.Key), lock.Txn, lock.Age.Round(time.Millisecond))
	return writeResult(output, asJSON, result, text)
}

func newResolveCommand() *cobra.Command {
	return addOutcomeRunner((*primakv.Client).Resolve, &cobra.Command{
		Use:   "resolve TXN_ID [KEY...]",
		Short: "Print a transaction's outcome and remove its leftover locks",
		Long: `Print a transaction's outcome (committed, aborted or pending) and, once it is decided, remove its
locks. A transaction whose locks have expired is aborted; a live one stays pending. Each KEY names a
shard to search for locks first. Repeating the command is safe.`,
		Example: `  primakv resolve "$(primakv locks | head -1 | cut -f2)"`,
	})
}

func newAbortCommand() *cobra.Command {
	return addOutcomeRunner((*primakv.Client).Abort, &cobra.Command{
		Use:   "abort TXN_ID [KEY...]",
		Short: "Abort a transaction, unless it has committed, and remove its locks",
		Long: `Abort a transaction, even a live one, and remove its locks. If it has committed, it stays committed
and the exit code is 5. Exit code 0 means that no lock remains. Each KEY names a shard to search for
locks first. Repeating the command is safe.`,
		Example: `  primakv abort "$(primakv locks | head -1 | cut -f2)"`,
	})
}

// outcomeMethod is Client.Resolve or Client.Abort.
type outcomeMethod func(*primakv.Client, context.Context, primakv.TxnID, ...[]byte) (primakv.Outcome, error)

// addOutcomeRunner makes command call method with its arguments and print the outcome.
func addOutcomeRunner(method outcomeMethod, command *cobra.Command) *cobra.Command {
	flags, encoding := addRequestFlags(command, defaultRequestTimeout), addEncodingFlag(command)
	command.Args = requireArguments("TXN_ID", "[KEY...]")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var id primakv.TxnID
		if err := id.UnmarshalText([]byte(arguments[0])); err != nil {
			return newUsageError("%w; 'primakv locks' lists transaction IDs", err)
		}
		var keys [][]byte
		for _, argument := range arguments[1:] {
			key, err := decodeKey(*encoding, argument)
			if err != nil {
				return err
			}
			keys = append(keys, key)
		}
		return flags.withClient(command.Context(), func(ctx context.Context, client *primakv.Client) error {
			flags.extendRequestTimeout(client)
			outcome, err := method(client, ctx, id, keys...)
			// Some errors, such as ErrCleanupPending, come with the decided outcome.
			if err != nil && outcome.State == primakv.Pending {
				return err
			}
			return errors.Join(err, writeOutcome(command.OutOrStdout(), flags.json, id, outcome))
		})
	}
	return command
}

func writeOutcome(output io.Writer, asJSON bool, id primakv.TxnID, outcome primakv.Outcome) error {
	result := struct {
		TxnID    primakv.TxnID `json:"txn_id"`
		State    string        `json:"state"`
		CommitTS timestampJSON `json:"commit_ts,omitempty"`
	}{id, outcome.State.String(), timestampJSON(outcome.CommitTS)}
	text := result.State
	if outcome.State == primakv.Committed {
		text += fmt.Sprintf(" at timestamp %d", outcome.CommitTS)
	}
	return writeResult(output, asJSON, result, text)
}

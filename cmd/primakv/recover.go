package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover [--lost NODES]",
		Short: "Restart all shards from the surviving disks, if some cannot elect a leader",
		Long: `Restart all shards from the surviving disks, if some cannot elect a leader. First start every node
that still has its disk. Name the others in --lost, and any whose disk is an old copy: they are
retired for good, and must be stopped. The cluster serves no transaction while the command runs.

Unless the surviving disks provably have all acknowledged writes, it names the shards, changes
nothing and exits with code 2. A node that has restarted or paused cannot prove that its disk is
current. Name it in --confirm-current only if it was not restored from a copy or a snapshot, not
named in --lost before, and has been ready since it last started on an empty store.

It also exits with 2 if the missing disks could serve as a second cluster. Erase or detach them,
and then add --confirm-destroyed. The result names each confirmation on which it rests.

A loss that shows only once the shards have restarted leaves its shards closed, with exit code 1.
Once the shards serve, it reads a copy of each that has fewer than three, and exits with 1 if all
of its copies are damaged. A repeated command repeats that check.

With --accept-data-loss it continues without a proof, lists each partly applied transaction that it
can identify, and leaves a report in "primakv status" until "primakv recover --acknowledge".

If the command fails or is interrupted, run it again.`,
		Example: `  primakv recover --lost 10.0.0.2:7400 --dry-run
  primakv recover --lost 2 --confirm-current 3
  primakv recover --lost 2,3 --accept-data-loss --confirm-destroyed
  primakv recover --acknowledge`,
		Args: requireArguments(),
	}
	flags := addRequestFlags(command, 10*time.Minute)
	var config generation.Config
	command.Flags().Var(&addressList{target: &config.LostNodes}, "lost", "comma-separated IDs or advertised addresses of the `nodes` to retire")
	command.Flags().Var(&addressList{target: &config.CurrentNodes}, "confirm-current", "confirm that these `nodes` were not restored from a copy or a snapshot, retired or half rebuilt")
	command.Flags().BoolVar(&config.AreLostDisksDestroyed, "confirm-destroyed", false, "confirm that no node runs or can ever start on a missing disk")
	command.Flags().BoolVar(&config.AcceptsDataLoss, "accept-data-loss", false, "continue even if acknowledged writes may be lost")
	command.Flags().BoolVar(&config.ClosesLossyShards, "close-lossy-shards", false, "continue, but keep the shards closed that may have lost writes")
	command.Flags().BoolVar(&config.IsDryRun, "dry-run", false, "check the plan, and change nothing")
	acknowledges := command.Flags().Bool("acknowledge", false, "only remove the reports of earlier data losses from the status")
	for _, name := range []string{"lost", "confirm-current", "confirm-destroyed", "accept-data-loss", "close-lossy-shards", "dry-run"} {
		command.MarkFlagsMutuallyExclusive("acknowledge", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.withAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			if *acknowledges {
				return acknowledgeDataLoss(ctx, client, command.OutOrStdout(), flags.json)
			}
			return recoverCluster(ctx, client, config, command.OutOrStdout(), flags.json)
		})
	}
	return command
}

func acknowledgeDataLoss(ctx context.Context, client *admin.Client, output io.Writer, asJSON bool) error {
	losses, err := client.AcknowledgeDataLoss(ctx)
	if err != nil {
		return err
	}
	return writeResult(output, asJSON, map[string]int{"acknowledged": len(losses)}, fmt.Sprintf("acknowledged loss reports: %d", len(losses)))
}

type partialTxnJSON struct {
	StartTS      timestampJSON      `json:"start_ts"`
	CommitTS     timestampJSON      `json:"commit_ts,omitempty"`
	Participants []keyspace.GroupID `json:"participants"`
	LostShards   []keyspace.GroupID `json:"lost_shards"`
	IsAborted    bool               `json:"aborted,omitempty"`
}

type recoveryJSON struct {
	IsNeeded         bool               `json:"needed"`
	IsRecovered      bool               `json:"recovered"`
	RetiredNodes     []string           `json:"retired_nodes,omitempty"`
	LossyShards      []keyspace.GroupID `json:"lossy_shards,omitempty"`
	UnconfirmedNodes []string           `json:"unconfirmed_nodes,omitempty"`
	UnverifiedShards []keyspace.GroupID `json:"unverified_shards,omitempty"`
	DamagedShards    []keyspace.GroupID `json:"damaged_shards,omitempty"`

	AssumedCurrentNodes        []string `json:"assumed_current_nodes,omitempty"`
	AssumesEarlierConfirmation bool     `json:"assumes_earlier_confirmation,omitempty"`
	AssumesDestroyedDisks      bool     `json:"assumes_destroyed_disks,omitempty"`
	MayLoseAccessChanges       bool     `json:"may_lose_access_changes,omitempty"`
}

func recoverCluster(ctx context.Context, client *admin.Client, config generation.Config, output io.Writer, asJSON bool) error {
	var writeErr error
	config.VisitPartialTxn = func(txn *wire.PartialTxn) {
		value := partialTxnJSON{timestampJSON(txn.StartTs), timestampJSON(txn.CommitTs), txn.Participants, txn.LostShards, txn.IsAborted}
		writeErr = cmp.Or(writeErr, writeResult(output, asJSON, value, describePartialTxn(txn)))
	}
	result, err := client.Recover(ctx, config)
	summary := recoveryJSON{IsNeeded: result.IsNeeded, IsRecovered: err == nil && result.Generation != 0, LossyShards: result.LossyShards, UnverifiedShards: result.UnverifiedShards}
	summary.AssumedCurrentNodes = result.Assumptions.CurrentNodes
	summary.AssumesEarlierConfirmation = result.Assumptions.HasInheritedConfirmation
	summary.AssumesDestroyedDisks = result.Assumptions.AreLostDisksDestroyed
	summary.MayLoseAccessChanges = result.MayLoseAccessChanges
	for _, node := range result.RetiredNodes {
		summary.RetiredNodes = append(summary.RetiredNodes, node.Address)
	}
	var loss *generation.DataLossError
	if errors.As(err, &loss) && asJSON { // The message names only the first shards.
		writeErr = cmp.Or(writeErr, writeJSON(output, recoveryJSON{IsNeeded: true, LossyShards: loss.Shards, UnconfirmedNodes: loss.UnconfirmedNodes}))
	}
	var splitBrain *generation.SplitBrainError
	if errors.As(err, &splitBrain) && asJSON {
		refusal := recoveryJSON{IsNeeded: true, LossyShards: result.LossyShards, UnconfirmedNodes: splitBrain.UnconfirmedNodes}
		writeErr = cmp.Or(writeErr, writeJSON(output, refusal))
	}
	var verificationErr *generation.VerificationError
	if errors.As(err, &verificationErr) && asJSON {
		summary.DamagedShards = verificationErr.DamagedShards
		writeErr = cmp.Or(writeErr, writeJSON(output, summary))
	}
	switch {
	case errors.Is(err, generation.ErrInvalidLostNodes), errors.Is(err, generation.ErrInvalidCurrentNodes), errors.Is(err, generation.ErrDiskFull),
		errors.Is(err, generation.ErrOutdatedNode), loss != nil && !loss.AreClosed, splitBrain != nil:
		return usageError{err}
	case errors.Is(err, generation.ErrNodeUnavailable):
		return fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	case loss != nil, verificationErr != nil && result.Loss != nil:
		return fmt.Errorf("%s: %w", clusterstatus.DescribeLoss(result.Loss), err)
	case err != nil:
		return err
	}
	return cmp.Or(writeErr, writeResult(output, asJSON, summary, describeRecovery(summary, result.Loss)))
}

func describePartialTxn(txn *wire.PartialTxn) string {
	outcome := fmt.Sprintf("committed at %d, but its writes are missing on", txn.CommitTs)
	if txn.IsAborted {
		outcome = "was aborted, but its writes are applied except on"
	} else if txn.CommitTs == 0 {
		outcome = "may have committed, but its writes are missing on"
	}
	return fmt.Sprintf("transaction %d on %s %s %s", txn.StartTs, clusterstatus.NameGroups(txn.Participants), outcome, clusterstatus.NameGroups(txn.LostShards))
}

// describeRecovery takes the result of a run that has succeeded. loss may be nil.
func describeRecovery(summary recoveryJSON, loss *wire.LossReport) string {
	lines := []string{"the cluster is recovered"}
	if !summary.IsRecovered {
		lines[0] = "the cluster can be recovered; nothing was changed"
	}
	switch {
	case !summary.IsNeeded:
		lines[0] = "all shards serve and no node is lost; nothing was changed"
	case loss != nil:
		lines = append(lines, clusterstatus.DescribeLoss(loss)+"; `primakv status` shows this until `primakv recover --acknowledge`")
	case len(summary.LossyShards) > 0:
		lines = append(lines, "the surviving disks may lack acknowledged writes of "+clusterstatus.NameGroups(summary.LossyShards))
	default:
		lines = append(lines, describeLosslessResult(summary))
	}
	lines = append(lines, describeAssumptions(summary)...)
	if summary.MayLoseAccessChanges {
		lines = append(lines, "the latest changes of credentials, quotas and revoked certificates may be lost: "+
			"check `primakv credential list` and `primakv quota list`, and repeat recent revocations")
	}
	if len(summary.UnverifiedShards) > 0 {
		lines = append(lines, generation.DescribeUnverifiedShards(summary.UnverifiedShards))
	}
	if len(summary.RetiredNodes) > 0 {
		lines = append(lines, "a recovery retires "+strings.Join(summary.RetiredNodes, ", ")+"; keep those nodes stopped, and start each replacement on an empty data directory")
	}
	return strings.Join(lines, "\n")
}

func describeLosslessResult(summary recoveryJSON) string {
	var exceptions []string
	if len(summary.AssumedCurrentNodes) > 0 || summary.AssumesEarlierConfirmation || summary.AssumesDestroyedDisks {
		exceptions = append(exceptions, "an assumption below is false")
	}
	if len(summary.UnverifiedShards) > 0 {
		exceptions = append(exceptions, "a table is damaged")
	}
	if len(exceptions) == 0 {
		return "no acknowledged write is lost"
	}
	return "no acknowledged write is lost, unless " + strings.Join(exceptions, " or ")
}

func describeAssumptions(summary recoveryJSON) (lines []string) {
	if len(summary.AssumedCurrentNodes) > 0 {
		lines = append(lines, "assumed without proof (--confirm-current): the disks of "+
			strings.Join(summary.AssumedCurrentNodes, ", ")+
			" are current; if one is an old copy, the writes after that copy may be lost without a report")
	}
	if summary.AssumesEarlierConfirmation {
		lines = append(lines, "assumed without proof: any --confirm-current of the interrupted run was true")
	}
	if summary.AssumesDestroyedDisks {
		lines = append(lines, "assumed without proof (--confirm-destroyed): no node runs on a missing disk; "+
			"otherwise a second cluster may acknowledge writes that this one never has")
	}
	return lines
}

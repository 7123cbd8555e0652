package main

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --node ADDRESS [--yes]",
		Short: "Declare a restarted node's disk current, so that its replicas vote again",
		Long: `Declare a restarted node's disk current, so that its replicas vote again. A majority of each
shard's nodes must run.

After a reboot, a replica counts toward a quorum only once its peers have confirmed that its disk is
not a stale copy. If they are down, its shard waits. Start them if you can: if the disk is a stale
copy, recover loses acknowledged writes. A shard elects no replica while a running node has later
writes; status then names that node.

It first states what could be lost, with --json for each replica. Without --yes it then changes
nothing and exits with code 2.`,
		Example: `  primakv recover --node 10.0.0.2:7400
  primakv recover --node 10.0.0.2:7400 --yes`,
		Args: requireArguments(),
	}
	flags := addRequestFlags(command, defaultRequestTimeout)
	address := command.Flags().String("node", "", "host:port `address` of the restarted node")
	isConfirmed := command.Flags().Bool("yes", false, "accept the possible loss and recover")
	markFlagsRequired(command, "node")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := validateAddresses("--node", *address); err != nil {
			return err
		}
		return flags.withAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			return recoverNode(ctx, client, *address, *isConfirmed, command.OutOrStdout(), flags.json)
		})
	}
	return command
}

func recoverNode(ctx context.Context, client *admin.Client, address string, isConfirmed bool, output io.Writer, asJSON bool) error {
	preview, err := client.Recover(ctx, address, true)
	if err != nil {
		return err
	}
	if err := writeResult(output, asJSON, newRecoveryJSON(preview, false), summarizePossibleLoss(address, preview.GetReplicas())); err != nil {
		return err
	}
	if len(preview.GetReplicas()) == 0 {
		return nil
	}
	if !isConfirmed {
		return newUsageError("nothing was changed; repeat the command with --yes to accept the possible loss")
	}
	recovered, err := client.Recover(ctx, address, false)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("recovered %d replicas on node %s", len(recovered.GetReplicas()), address)
	return writeResult(output, asJSON, newRecoveryJSON(recovered, true), text)
}

// summarizePossibleLoss returns a few lines, whatever the number of replicas.
func summarizePossibleLoss(address string, replicas []*wire.ReplicaStatus) string {
	summary := fmt.Sprintf("node %s has %d unconfirmed replicas", address, len(replicas))
	if len(replicas) == 0 {
		return summary
	}
	groups := make([]keyspace.GroupID, len(replicas))
	for index, replica := range replicas {
		groups[index] = replica.Group
	}
	slices.Sort(groups)
	summary += "\nIf this disk is a stale copy or the other disks are lost, whatever is missing from this disk is lost:"
	if groups[0] == keyspace.MetadataGroup {
		summary, groups = summary+"\n- membership changes of the metadata group", groups[1:]
	}
	if len(groups) > 0 {
		summary += "\n- acknowledged commits of " + clusterstatus.NameGroups(groups)
	}
	return summary + "\n--json lists the last log index and term of each replica."
}

type recoveryJSON struct {
	Recovered    bool     `json:"recovered"`
	ReplicaCount int      `json:"replicas"`
	Warnings     []string `json:"warnings,omitempty"`
}

func newRecoveryJSON(response *wire.RecoverResponse, recovered bool) recoveryJSON {
	return recoveryJSON{Recovered: recovered, ReplicaCount: len(response.GetReplicas()), Warnings: response.GetWarnings()}
}

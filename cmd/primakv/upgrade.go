package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/clusterversion"
)

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Finalize a rolling upgrade",
		Long: `Finalize a rolling upgrade.

First restart the nodes with the new release, one at a time, and then upgrade the Go clients. Until
"primakv upgrade finalize", the cluster keeps its formats, and each node can return to the previous
release. "primakv status" shows each node's versions and the next step.`,
	}
	command.AddCommand(newFinalizeCommand())
	return command
}

func newFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Switch the cluster to the formats of this release, which ends rollbacks",
		Long: `Switch the cluster to the formats of this release. Earlier releases can then no longer run as nodes
or connect as clients. Transactions continue meanwhile.

It changes nothing while a node is down, or a node or a connected Go client is too old. Once begun,
the switch continues even if the command is interrupted, and repeating the command waits again.`,
		Example: "  primakv upgrade finalize --endpoints 10.0.0.1:7400",
		Args:    requireArguments(),
	}
	flags := addRequestFlags(command, time.Minute)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.withAdmin(command.Context(), func(ctx context.Context, client *admin.Client) error {
			previousVersion, err := client.FinalizeUpgrade(ctx)
			if err != nil {
				return err
			}
			result := struct {
				PreviousVersion clusterversion.Version `json:"previous_version"`
				ClusterVersion  clusterversion.Version `json:"cluster_version"`
			}{previousVersion, clusterversion.Latest}
			text := fmt.Sprintf("the cluster is upgraded from version %d to %d", previousVersion, result.ClusterVersion)
			if previousVersion == result.ClusterVersion {
				text = fmt.Sprintf("the cluster already has version %d", previousVersion)
			}
			return writeResult(command.OutOrStdout(), flags.json, result, text)
		})
	}
	return command
}

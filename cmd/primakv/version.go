package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/primakv/primakv/internal/clusterversion"
)

func newVersionCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  primakv version --json",
		Args:    requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			build := struct {
				Version         string `json:"version"`
				GoVersion       string `json:"go_version"`
				Platform        string `json:"platform"`
				ClusterVersions string `json:"cluster_versions"`
			}{clusterversion.Release, runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH, clusterversion.Supported.FormatBounds()}
			text := fmt.Sprintf("primakv %s %s %s (cluster %v)", build.Version, build.GoVersion, build.Platform, clusterversion.Supported)
			return writeResult(command.OutOrStdout(), asJSON, build, text)
		},
	}
	addJSONFlag(command.Flags(), &asJSON)
	return command
}

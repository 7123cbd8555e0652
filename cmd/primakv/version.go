package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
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
				Version   string `json:"version"`
				GoVersion string `json:"go_version"`
				Platform  string `json:"platform"`
			}{getVersion(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
			text := fmt.Sprintf("primakv %s %s %s", build.Version, build.GoVersion, build.Platform)
			return writeResult(command.OutOrStdout(), asJSON, build, text)
		},
	}
	addJSONFlag(command.Flags(), &asJSON)
	return command
}

// getVersion returns the module version, which the Go toolchain derives from the tag or the commit.
func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

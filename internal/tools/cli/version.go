package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by deploy/build-release.sh. Other builds report the module version that Go records.
var releaseVersion string

type buildInfo struct {
	Version   string `json:"version"`
	Commit    string `json:"commit,omitempty"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func readBuildInfo() buildInfo {
	info := buildInfo{Version: releaseVersion, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if recorded, isRecorded := debug.ReadBuildInfo(); isRecorded {
		info.Version = cmp.Or(info.Version, recorded.Main.Version)
		for _, setting := range recorded.Settings {
			if setting.Key == "vcs.revision" {
				info.Commit = setting.Value
			}
		}
	}
	return info
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Example: "  tidemark version --json",
		Args:    requireArguments(),
	}
	var isJSON bool
	addJSONFlag(command, &isJSON)
	command.RunE = func(*cobra.Command, []string) error {
		info := readBuildInfo()
		if isJSON {
			return printJSON(command.OutOrStdout(), info)
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "tidemark", info.Version, info.GoVersion, info.Platform)
		return err
	}
	return command
}

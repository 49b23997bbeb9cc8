package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
)

// releaseVersion is replaced by deploy/build-release.sh. Go records the commit, unless the build has -buildvcs=false.
var releaseVersion = "v0.7.0-dev"

type buildInfo struct {
	Version string `json:"version"`
	Commit  string `json:"commit,omitempty"`
	// IsModified is true if the working tree differed from Commit.
	IsModified           bool                   `json:"is_modified,omitempty"`
	OldestClusterVersion clusterversion.Version `json:"oldest_cluster_version"`
	LatestClusterVersion clusterversion.Version `json:"latest_cluster_version"`
	GoVersion            string                 `json:"go_version"`
	Platform             string                 `json:"platform"`
}

func readBuildInfo() buildInfo {
	info := buildInfo{
		Version: releaseVersion, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
		OldestClusterVersion: clusterversion.Oldest, LatestClusterVersion: clusterversion.Latest,
	}
	if recorded, isRecorded := debug.ReadBuildInfo(); isRecorded {
		for _, setting := range recorded.Settings {
			switch setting.Key {
			case "vcs.revision":
				info.Commit = setting.Value
			case "vcs.modified":
				info.IsModified = setting.Value == "true"
			}
		}
	}
	return info
}

// formatRelease returns the version with the commit as its build metadata, which tells development builds apart.
func (b buildInfo) formatRelease() string {
	if b.Commit == "" {
		return b.Version
	}
	return fmt.Sprintf("%s+%.12s", b.Version, b.Commit)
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
		commit := cmp.Or(info.Commit, "unknown (built without Git information)")
		if info.IsModified {
			commit += " (modified)"
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "tidemark %s %s %s\ncommit %s\nsupports %v\n",
			info.Version, info.GoVersion, info.Platform, commit, clusterversion.GetSupportedRange())
		return err
	}
	return command
}

package recovery

import "github.com/tidemark-db/tidemark/internal/base/meta"

// CheckProtocolVersions refuses a command and a node of different releases, because Decode drops the fields that it does not know.
// The code is not condition_failed, which would make a running node count as stopped.
func CheckProtocolVersions(commandVersion, nodeVersion uint32) error {
	if commandVersion == nodeVersion {
		return nil
	}
	return meta.NewError(meta.CodeInvalidArgument,
		`the command sent protocol version %d and the node %d; run "tidemark recover" with the binary of the nodes, or upgrade them first`, commandVersion, nodeVersion)
}

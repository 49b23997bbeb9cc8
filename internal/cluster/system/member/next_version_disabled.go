//go:build !nextversion

package member

// processNextVersion does nothing without the build tag nextversion. See next_version.go.
func (*replica) processNextVersion() {}

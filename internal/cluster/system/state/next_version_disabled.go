//go:build !nextversion

package state

// These do nothing without the build tag nextversion. See next_version.go.

type nextVersionState struct{}

func (*nextVersionState) appendToCore(core []byte) []byte { return core }

func (*nextVersionState) cutFromCore(core []byte) []byte { return core }

func decodeNextVersionEntry([]byte) []loggedCommand { return nil }

//go:build !linux

package arena

// AllocateWords returns zeroed memory that the Go collector does not scan.
func AllocateWords[Owner any](_ *Owner, wordCount int) ([]uint64, error) {
	return make([]uint64, wordCount), nil
}

func populateWords([]uint64) {}

func releaseWords([]uint64) {}

// Package bulk moves data in and out of a cluster: Import streams CSV and JSON Lines into it, and
// Export writes one consistent snapshot that Import restores. Both run in bounded memory.
//
// Error messages name the flags of the import and export commands that resolve them.
package bulk

import (
	"errors"
	"fmt"

	"github.com/tidemark-db/tidemark/client"
)

// Row is a key and its value.
type Row struct {
	Key, Value []byte
	// ExpiresAt is zero unless the row is from an export, and expires.
	ExpiresAt client.Timestamp
	// File is the name of the row's input, and Line is where the row starts in it, from 1.
	File string
	Line int
	// position orders the rows of all inputs. See lineBits.
	position int
}

func newLineError(line int, err error) error { return fmt.Errorf("line %d: %w", line, err) }

// isTransient reports whether repeating a request may succeed.
func isTransient(err error) bool {
	if requestErr, hasCode := errors.AsType[*client.Error](err); hasCode && requestErr.AwaitsClockDecision() {
		return false
	}
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrNotClosed) ||
		errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrTimestampRefused)
}

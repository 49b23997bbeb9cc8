package cli

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"regexp"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxWatchLineBytes allows for an escape of six bytes for each byte of a change.
const maxWatchLineBytes = 7 * meta.MaxValueBytes

// These match each beginning of a line of watch.
var (
	jsonLineStart = regexp.MustCompile(`^\{("|$)`)
	textLineStart = regexp.MustCompile(`^[0-9]+(\t|$)`)
)

// removePartialLine truncates a regular file after its last whole line, if a killed watch or a full disk has left a part of another.
// The cursor is behind that line, so the watch prints it again.
func removePartialLine(output io.Writer, isJSON bool) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return err
	}
	// The shell opens the output only for writing. Not every system or file mode allows a second open for reading.
	reader, err := os.Open(file.Name())
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer reader.Close()
	tail := make([]byte, min(info.Size(), maxWatchLineBytes))
	if _, err := reader.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return err
	}
	partialLine, lineStart := tail[bytes.LastIndexByte(tail, '\n')+1:], textLineStart
	if isJSON {
		lineStart = jsonLineStart
	}
	if len(partialLine) == maxWatchLineBytes || !lineStart.Match(partialLine) {
		return nil
	}
	if err := file.Truncate(info.Size() - int64(len(partialLine))); err != nil {
		return err
	}
	_, err = file.Seek(0, io.SeekEnd)
	return err
}

// Package syncmarker records how much of a directory's newest append-only file has been synced.
//
// A file that has lost its end, or is missing, otherwise looks like the result of an earlier crash. The marker is an empty
// file named synced.NAME.BYTES. It moves only after the sync that it describes, so it is a lower bound, and needs no sync itself.
package syncmarker

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const namePrefix = "synced."

// Position says that the file FileName and its first SizeBytes are durable.
type Position struct {
	FileName  string
	SizeBytes int64
}

// Marker is the marker of one directory. It is not safe for concurrent use.
type Marker struct {
	fs        vfs.FS
	directory string
	positions []Position
}

// Load reads the marker of directory, and changes nothing.
func Load(fs vfs.FS, directory string) (*Marker, error) {
	names, err := fs.List(directory)
	m := &Marker{fs: fs, directory: directory}
	for _, name := range names {
		encoded, isMarker := strings.CutPrefix(name, namePrefix)
		separatorIndex := strings.LastIndexByte(encoded, '.')
		if sizeBytes, err := strconv.ParseInt(encoded[separatorIndex+1:], 10, 64); isMarker && separatorIndex > 0 && err == nil {
			m.positions = append(m.positions, Position{FileName: encoded[:separatorIndex], SizeBytes: sizeBytes})
		}
	}
	return m, err
}

// ListPositions usually returns one position. A crash can leave none, or several, which may name files that were removed since.
func (m *Marker) ListPositions() []Position { return m.positions }

// MoveTo replaces all positions by position, which must be durable.
func (m *Marker) MoveTo(position Position) error {
	if len(m.positions) == 0 {
		file, err := m.fs.Create(m.getPath(position), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		m.positions = []Position{position}
		return file.Close()
	}
	for _, previous := range m.positions {
		if previous == position {
			continue
		}
		if err := m.fs.Rename(m.getPath(previous), m.getPath(position)); err != nil {
			return err
		}
	}
	m.positions = append(m.positions[:0], position)
	return nil
}

func (m *Marker) getPath(position Position) string {
	return m.fs.PathJoin(m.directory, fmt.Sprintf("%s%s.%d", namePrefix, position.FileName, position.SizeBytes))
}

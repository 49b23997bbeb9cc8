package bulk

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxNamePaddingBytes bounds the spaces and punctuation by which a cell may exceed the column name that it matches.
const maxNamePaddingBytes = 8

// isHeaderCopy reports whether cells equal the header, apart from letter case and trailing empty cells.
func (s *csvSource) isHeaderCopy(cells []string) bool {
	commonCount := min(len(cells), len(s.schema.names))
	return len(s.options.Columns) == 0 && slices.EqualFunc(cells[:commonCount], s.schema.names[:commonCount], isSameName) &&
		countNonBlank(cells[commonCount:])+countNonBlank(s.schema.names[commonCount:]) == 0
}

func isSameName(cell, name string) bool {
	return strings.EqualFold(strings.TrimSpace(strings.TrimPrefix(cell, byteOrderMark)), name)
}

// checkNoFileStarts refuses cells that start another file, whose columns may differ, or that are the real header below a title.
func (s *csvSource) checkNoFileStarts(cells []string, line int) error {
	hasName := func(name string) bool {
		return name != "" && slices.ContainsFunc(cells, func(cell string) bool {
			return len(cell) <= len(name)+maxNamePaddingBytes && normalizeName(cell) == normalizeName(name)
		})
	}
	names, keyIndex := s.schema.names, s.schema.keyIndexes[0]
	if hasName(names[keyIndex]) {
		hasOtherName := slices.ContainsFunc(names[:keyIndex], hasName) || slices.ContainsFunc(names[keyIndex+1:], hasName)
		hasNameAsKey := keyIndex < len(cells) && isSameName(cells[keyIndex], names[keyIndex])
		if hasOtherName || len(s.options.Columns) == 0 && (hasNameAsKey || line <= maxHeaderLine) {
			return fmt.Errorf("%.40q looks like a header, but the columns are %.40q; import each file by itself and without titles, "+
				"or remove the header and pass --columns if this is a row", cells, names)
		}
	}
	if strings.HasPrefix(cells[0], byteOrderMark) {
		return errors.New("the row starts with a byte order mark, as in concatenated files; import each file by itself")
	}
	return nil
}

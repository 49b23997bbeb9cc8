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

// checkHeaderPadding refuses a repeated header whose file, imported by itself, would keep leading spaces that the first drops, or the reverse.
func (s *csvSource) checkHeaderPadding() error {
	repeated := csvLayout{delimiter: s.layout.delimiter, cells: parseLineLazily(s.recordText, s.layout.delimiter)}
	if repeated.hasPaddedCells() == s.layout.hasPaddedCells() || s.options.TrimSpaces && !s.options.LazyQuotes {
		return nil
	}
	return errors.New("only one of this header and the first has a space after each delimiter; import each file by itself, or pass --trim-spaces without --lazy-quotes")
}

// mayFollowTitle reports whether the row before a repeated header may be the next file's title, or end with its first line for lack of a line break.
func (s *csvSource) mayFollowTitle(headerLine int) bool {
	return s.previousLine != 0 && (s.layout.hasTitle || s.layout.hasDeclaration || s.previousCellCount == 1 || s.isWidestRow ||
		s.joinedLine != 0 && headerLine-s.joinedLine < maxHeaderLine ||
		headerLine > s.previousLine+1 && !s.layout.isMostColumns(s.previousCellCount))
}

// detectJoinedLine looks for what a first line adds to a row without a line break: a byte order mark, "sep=", or more delimiters than earlier rows have.
func (s *csvSource) detectJoinedLine(cells []string, line int) {
	columnCount := len(s.schema.names)
	hasDeclaration := len(cells) > columnCount && strings.HasSuffix(cells[columnCount-1], "sep=")
	if hasDeclaration || strings.Contains(cells[min(len(cells), columnCount)-1], byteOrderMark) {
		s.joinedLine = line
	}
	s.isWidestRow = s.maxRowWidth > 0 && len(cells) > max(s.maxRowWidth, columnCount)
	s.maxRowWidth = max(s.maxRowWidth, len(cells))
}

// checkNoFileStarts refuses cells that start another file, whose columns may differ, or that are the real header below a title.
func (s *csvSource) checkNoFileStarts(cells []string, line int) error {
	if s.isLikelyHeader(cells, line) {
		return fmt.Errorf("%.40q looks like a header, but the columns are %.40q; import each file by itself and without titles, "+
			"or remove the header and pass --columns if this is a row", cells, s.schema.names)
	}
	if strings.HasPrefix(cells[0], byteOrderMark) {
		return errors.New("the row starts with a byte order mark, as in concatenated files; import each file by itself")
	}
	return nil
}

func (s *csvSource) isLikelyHeader(cells []string, line int) bool {
	var namedIndexes []int
	for _, cell := range cells {
		if len(cell) <= s.maxNameBytes+maxNamePaddingBytes {
			if index, isName := s.columnIndexes[normalizeName(cell)]; isName && !slices.Contains(namedIndexes, index) {
				namedIndexes = append(namedIndexes, index)
			}
		}
	}
	keyIndex := s.schema.keyIndexes[0]
	hasKeyName, hasHeader := slices.Contains(namedIndexes, keyIndex), len(s.options.Columns) == 0
	if len(namedIndexes) > 1 {
		return hasKeyName || hasHeader && s.layout.isMostColumns(len(namedIndexes))
	}
	return hasKeyName && hasHeader && (line <= maxHeaderLine || keyIndex < len(cells) && isSameName(cells[keyIndex], s.schema.names[keyIndex]))
}

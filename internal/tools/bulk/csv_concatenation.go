package bulk

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// maxNamePaddingBytes bounds the spaces and punctuation by which a cell may exceed the column name that it matches.
const maxNamePaddingBytes = 8

const concatenationHint = "pass concatenated files as separate arguments"

// checkNoFileStarts refuses cells that start another file, or that are the real header below a title. Even an exact copy
// of the header is refused: if the previous file lacks its last line break, this file's title has joined its last cell.
func (s *csvSource) checkNoFileStarts(cells []string) error {
	switch {
	case s.isLikelyHeader(cells, s.parser.line) || isDelimiterDeclaration(cells):
		return fmt.Errorf("%.40q looks like a header; %s, remove any title, or remove the header and pass --columns if this is a row",
			cells, concatenationHint)
	case strings.HasPrefix(cells[0], byteOrderMark):
		return errors.New("the row starts with a byte order mark; " + concatenationHint)
	}
	return nil
}

func (s *csvSource) isLikelyHeader(cells []string, line int) bool {
	var namedIndexes []int
	for _, cell := range cells {
		if len(strings.TrimSpace(cell)) <= s.maxNameBytes+maxNamePaddingBytes {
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
	if !hasKeyName || !hasHeader || keyIndex >= len(cells) {
		return hasKeyName && hasHeader && line <= maxHeaderLine
	}
	// The key's name in another column is the real header only below a title, and beside a name: it may be a cell such as "No" or "ID".
	keyName, keyCell := s.schema.names[keyIndex], strings.TrimSpace(cells[keyIndex])
	return strings.EqualFold(keyCell, keyName) || line <= maxHeaderLine && !strings.ContainsFunc(keyCell, unicode.IsDigit)
}

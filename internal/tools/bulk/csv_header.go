package bulk

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// maxHeaderLine bounds the title lines that may precede the header.
const maxHeaderLine = 50

var errNoHeader = errors.New("found no header")

// titleLabel matches several words and a colon, such as "Sorted by:".
var titleLabel = regexp.MustCompile(`^\pL+( \pL+)+:$`)

// csvLayout is where a table starts, and how its cells are separated.
type csvLayout struct {
	// byteOffset and lineOffset count what precedes the table.
	byteOffset, lineOffset int
	delimiter              rune
	// cells is the table's first line.
	cells []string
}

// findLayout finds the header: the first line that some delimiter splits into several cells, one of
// which names the first key column. With options.Columns, it is the first line, split into as many cells.
func findLayout(start []byte, options InputOptions) (csvLayout, error) {
	keyName := options.listKeyColumns()[0]
	isFirstRow := func(cells []string) bool {
		if len(options.Columns) > 0 {
			return len(cells) == len(options.Columns)
		}
		return countNonBlank(cells) > 1 && slices.ContainsFunc(cells, func(cell string) bool {
			return normalizeName(cell) == normalizeName(keyName)
		})
	}
	var position, widest csvLayout
	for line := range bytes.Lines(start) {
		if len(options.Columns) == 0 && bytes.Contains(bytes.TrimRight(line, "\r\n"), []byte("\r")) {
			return csvLayout{}, newLineError(position.lineOffset+1, errors.New("lines end with CR alone; save the file with LF or CRLF"))
		}
		var matches []csvLayout
		for _, position.delimiter = range options.listDelimiters() {
			position.cells = splitFirstRecord(start[position.byteOffset:], options.getDialect(position.delimiter))
			// A title's quotes need not be valid, but a header's quoted cell may continue on the next line.
			if len(options.Columns) == 0 && !slices.ContainsFunc(position.cells, func(cell string) bool { return strings.Contains(cell, "\n") }) {
				position.cells = splitLine(line, position.delimiter)
			}
			if isFirstRow(position.cells) {
				matches = append(matches, position)
			}
			if countNonBlank(position.cells) > countNonBlank(widest.cells) {
				widest = position
			}
		}
		if len(matches) > 1 {
			matches = filterByLaterRows(matches, start, options)
		}
		if len(matches) == 1 {
			err := matches[0].checkTitles(start, keyName)
			return matches[0], err
		}
		if len(matches) > 1 {
			return csvLayout{}, newLineError(position.lineOffset+1, fmt.Errorf("both %q and %q could be the delimiter; pass --delimiter",
				matches[0].delimiter, matches[1].delimiter))
		}
		if len(options.Columns) > 0 && len(bytes.TrimSpace(line)) > 0 {
			return csvLayout{}, newLineError(position.lineOffset+1, fmt.Errorf("expected %d cells, as in --columns; check that and --format",
				len(options.Columns)))
		}
		position.byteOffset += len(line)
		if position.lineOffset++; position.lineOffset == maxHeaderLine {
			break
		}
	}
	return csvLayout{}, fmt.Errorf("%w with a column %q and at least one other; line %d has %.40q; "+
		"name the key's column with --key-column, or pass --columns if there is no header", errNoHeader, keyName, widest.lineOffset+1, widest.cells)
}

func (o *InputOptions) listDelimiters() []rune {
	if delimiter, isGiven := Delimiters[o.Delimiter]; isGiven {
		return []rune{delimiter}
	}
	return []rune(",;\t|")
}

// filterByLaterRows returns the one layout whose delimiter every record in start has, if that is a tab or a pipe, or else all of layouts.
func filterByLaterRows(layouts []csvLayout, start []byte, options InputOptions) []csvLayout {
	wholeLines := start[:bytes.LastIndexByte(start, '\n')+1]
	remaining := slices.DeleteFunc(slices.Clone(layouts), func(layout csvLayout) bool {
		syntax := options.getDialect(layout.delimiter)
		syntax.allowsBareQuotes = true
		parser := newCSVParser(bufio.NewReader(bytes.NewReader(wholeLines[min(layout.byteOffset, len(wholeLines)):])), syntax)
		for parser.readRecord() == nil {
			if len(parser.cells) == 1 && countNonBlank(parser.cells) == 1 {
				return true
			}
		}
		return false
	})
	// A line break in a value also leaves a line without the delimiter, and a tab or a pipe is seldom a part of values.
	if len(remaining) == 1 && !options.getDialect(remaining[0].delimiter).hasSpreadsheetDelimiter() {
		return remaining
	}
	return layouts
}

// checkTitles refuses to skip a line that could be a row, as in a file that was sorted with its header.
// Such a line has content in most columns, or it has a key cell and a delimiter, and no empty line separates it from the header.
func (l *csvLayout) checkTitles(start []byte, keyName string) error {
	var lines [][]string
	for line := range bytes.Lines(start[:l.byteOffset]) {
		lines = append(lines, parseLineLazily(line, l.delimiter))
	}
	keyIndex := slices.IndexFunc(l.cells, func(cell string) bool { return normalizeName(cell) == normalizeName(keyName) })
	for i, cells := range lines {
		if countNonBlank(cells) == 0 || isDelimiterDeclaration(cells) {
			continue
		}
		isSeparated := slices.ContainsFunc(lines[i:], func(later []string) bool { return countNonBlank(later) == 0 })
		hasKeyCell := len(cells) > max(1, keyIndex) && strings.TrimSpace(cells[keyIndex]) != "" && !titleLabel.MatchString(cells[keyIndex])
		if hasKeyCell && !isSeparated || len(cells) >= countNonBlank(l.cells) && l.isMostColumns(countNonBlank(cells)) {
			return newLineError(i+1, fmt.Errorf("%.40q looks like a row, but is above the header on line %d; "+
				"move it below the header, remove it if it is a title, or pass --columns if there is no header", cells, l.lineOffset+1))
		}
	}
	return nil
}

func (l *csvLayout) isMostColumns(count int) bool { return 2*count > countNonBlank(l.cells) }

// isDelimiterDeclaration reports whether cells are those of a spreadsheet's line such as "sep=;".
func isDelimiterDeclaration(cells []string) bool {
	return len(cells) > 1 && strings.TrimPrefix(cells[0], byteOrderMark) == "sep=" && countNonBlank(cells) == 1
}

func parseLineLazily(line []byte, delimiter rune) []string {
	parser := csv.NewReader(bytes.NewReader(line))
	parser.Comma, parser.LazyQuotes = delimiter, true
	// Lazy parsing of one line fails only if the line is empty.
	cells, _ := parser.Read()
	return cells
}

// splitFirstRecord returns nil if the record is invalid. The record may continue beyond text.
func splitFirstRecord(text []byte, syntax dialect) []string {
	syntax.allowsBareQuotes = true
	for _, closingQuote := range []string{"", `"`} {
		parser := newCSVParser(bufio.NewReader(io.MultiReader(bytes.NewReader(text), strings.NewReader(closingQuote))), syntax)
		if parser.readRecord() == nil {
			return parser.cells
		}
	}
	return nil
}

func splitLine(line []byte, delimiter rune) []string {
	cells := parseLineLazily(line, delimiter)
	// Lazy quotes can make a wrong delimiter split a quoted line.
	if slices.ContainsFunc(cells, func(cell string) bool { return strings.Count(cell, `"`)%2 == 1 }) {
		return nil
	}
	return cells
}

// hasPaddedCells reports whether a space follows every delimiter of the first line.
func (l csvLayout) hasPaddedCells() bool {
	return l.delimiter != '\t' && len(l.cells) > 1 &&
		!slices.ContainsFunc(l.cells[1:], func(cell string) bool { return !strings.HasPrefix(cell, " ") })
}

func countNonBlank(cells []string) int {
	count := 0
	for _, cell := range cells {
		if strings.TrimSpace(cell) != "" {
			count++
		}
	}
	return count
}

package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

var (
	// roundedNumber matches what a spreadsheet makes of a long numeric ID.
	roundedNumber = regexp.MustCompile(`^-?\d([.,]\d+)?E\+\d+$`)
	totalLabel    = regexp.MustCompile(`(?i)^(grand |sub)?totals?( \(\d+\))?:?$`)
)

// csvSource reads a delimited table.
type csvSource struct {
	options InputOptions
	layout  csvLayout
	parser  *csvParser
	schema  *schema
	// quotedNames holds each column's name as a JSON member name, followed by a colon.
	quotedNames [][]byte
	value       []byte
	// columnIndexes is indexed by normalized name.
	columnIndexes map[string]int
	maxNameBytes  int
	// firstRowWidth counts the cells of the first row. It is zero before that.
	firstRowWidth int

	// backslashErr and quoteErr name the first row that another dialect would read differently,
	// until hasLiteralBackslash or hasQuoting rules that dialect out.
	backslashErr, quoteErr          error
	hasLiteralBackslash, hasQuoting bool
	// blankLineErr becomes quoteErr if a row follows that line.
	blankLineErr error
	// summaryErr describes the latest row if it would be a summary row at the end of the input.
	summaryErr error
	// hasEarlyBackslash is true if the first lookaheadBytes have one.
	hasEarlyBackslash bool
}

// newCSVSource reads the header from text, whose first bytes are start.
func newCSVSource(text *bufio.Reader, start []byte, options InputOptions) (*csvSource, error) {
	layout, err := findLayout(start, options)
	if err != nil {
		return nil, err
	}
	if _, err := text.Discard(layout.byteOffset); err != nil {
		return nil, err
	}
	s := &csvSource{options: options, layout: layout, parser: newCSVParser(text, options.getDialect(layout.delimiter))}
	s.parser.lineCount, s.hasEarlyBackslash = layout.lineOffset, bytes.Contains(start, []byte(`\`))
	names := options.Columns
	if len(names) == 0 {
		s.parser.trimsLeadingSpace = layout.hasPaddedCells()
		if err := s.readRecord(); err != nil {
			return nil, s.locateError(err)
		}
		names, s.hasQuoting = s.parser.cells, slices.Contains(s.parser.kinds, cellQuoted)
		if strings.HasPrefix(names[0], "'") && strings.HasSuffix(names[0], "'") {
			return nil, s.locateError(errors.New("the cells are in single quotes; export them as CSV, with double quotes"))
		}
	}
	if err := s.setColumns(slices.Clone(names)); err != nil {
		return nil, newLineError(layout.lineOffset+1, err)
	}
	return s, nil
}

func (s *csvSource) setColumns(names []string) error {
	s.columnIndexes = map[string]int{}
	for i := range names {
		if names[i] = strings.TrimSpace(names[i]); names[i] != "" {
			s.columnIndexes[normalizeName(names[i])], s.maxNameBytes = i, max(s.maxNameBytes, len(names[i]))
		}
		quotedName, err := jsontext.AppendQuote(nil, names[i])
		if err != nil {
			return errNotUTF8
		}
		s.quotedNames = append(s.quotedNames, append(quotedName, ':'))
	}
	var err error
	if s.schema, err = newSchema(names, s.options); err != nil {
		return err
	}
	for i, name := range names {
		if s.schema.valueIndex == noColumn && name != "" && slices.Contains(names[:i], name) {
			return fmt.Errorf("column %q appears twice", name)
		}
	}
	return nil
}

func (s *csvSource) readRecord() error {
	if err := s.parser.readRecord(); err != nil {
		return err
	}
	return s.options.checkCharacters(s.parser.text)
}

// locateError adds the line of the latest record, and a hint if backslash escapes may be the cause.
func (s *csvSource) locateError(err error) error {
	if s.options.Format == FormatAuto && (s.hasEarlyBackslash || s.backslashErr != nil || bytes.Contains(s.parser.text, []byte(`\`))) {
		err = fmt.Errorf("%w\nThe input has backslashes: %s", err, escapedFormatHint)
	}
	return newLineError(s.parser.line, err)
}

func (s *csvSource) readRow() (Row, error) {
	for {
		if err := s.readRecord(); errors.Is(err, io.EOF) {
			return Row{}, cmp.Or(s.backslashErr, s.quoteErr, s.summaryErr, err)
		} else if err != nil {
			return Row{}, s.locateError(err)
		}
		cells := s.parser.cells
		if s.options.TrimSpaces {
			for i := range cells {
				cells[i] = strings.TrimSpace(cells[i])
			}
		}
		isBlank := countNonBlank(cells) == 0
		if err := s.checkValueEnds(isBlank); err != nil {
			return Row{}, s.locateError(err)
		}
		if isBlank {
			continue
		}
		if s.options.Format == FormatAuto {
			s.detectOtherDialect()
		}
		row, err := s.buildRow(cells)
		if err != nil {
			return Row{}, s.locateError(err)
		}
		row.Line = s.parser.line
		return row, nil
	}
}

func (s *csvSource) buildRow(cells []string) (Row, error) {
	if err := cmp.Or(s.checkNoFileStarts(cells), s.checkNotDecoration(), s.checkCells(cells), s.markNullCells()); err != nil {
		return Row{}, err
	}
	for i, index := range s.schema.keyIndexes {
		if err := s.checkKeyCell(cells, index); err != nil {
			return Row{}, err
		}
		s.schema.keyParts[i] = append(s.schema.keyParts[i][:0], cells[index]...)
	}
	if err := s.checkSummaryLabel(cells); err != nil {
		return Row{}, err
	}
	switch {
	case s.schema.valueIndex == noColumn:
		s.value = s.appendObject(s.value[:0], cells)
	case s.parser.kinds[s.schema.valueIndex] == cellNull:
		return Row{}, errors.New("the value is null; export without such rows, or pass --whole-row to store rows as JSON")
	default:
		s.value = append(s.value[:0], cells[s.schema.valueIndex]...)
	}
	var encoding []byte
	if s.schema.encodingIndex != noColumn {
		encoding = []byte(cells[s.schema.encodingIndex])
	}
	return s.schema.buildRow(s.value, encoding)
}

// checkCells checks that every named column has a cell, and that no other cell has content.
func (s *csvSource) checkCells(cells []string) error {
	names := s.schema.names
	for i := range max(len(cells), len(names)) {
		isNamed := i < len(names) && names[i] != ""
		switch {
		case i >= len(cells):
			if isNamed {
				return fmt.Errorf("the row has %d cells, and none for column %q", len(cells), names[i])
			}
		case i >= len(names) && strings.TrimSpace(cells[i]) != "":
			return fmt.Errorf("the row has %d cells, expected %d; quote the cells that contain %q", len(cells), len(names), s.layout.delimiter)
		case !isNamed && strings.TrimSpace(cells[i]) != "" && s.options.ValueColumn == "":
			return fmt.Errorf("cell %d is %.40q, but its column has no name", i+1, cells[i])
		}
	}
	// A delimiter that ends only some rows belongs to a value, or to the first line of a concatenated file.
	s.firstRowWidth = cmp.Or(s.firstRowWidth, len(cells))
	if max(len(cells), s.firstRowWidth) > len(names) && len(cells) != s.firstRowWidth {
		return fmt.Errorf("the row has %d cells, but the first has %d; quote the cells that end with %q",
			len(cells), s.firstRowWidth, s.layout.delimiter)
	}
	return nil
}

// checkKeyCell rejects the keys that spreadsheets produce by accident, and that no reader would ask for.
func (s *csvSource) checkKeyCell(cells []string, index int) error {
	switch key := cells[index]; {
	case s.parser.kinds[index] == cellNull:
		return fmt.Errorf("the key is null in column %q", s.schema.names[index])
	case key == "":
		return fmt.Errorf("the key is empty in column %q", s.schema.names[index])
	case strings.TrimSpace(key) != key:
		return fmt.Errorf("key %.64q starts or ends with white space; pass --trim-spaces to remove it", key)
	case strings.Contains(key, "E+") && roundedNumber.MatchString(key):
		return fmt.Errorf("key %q is a number that a spreadsheet has rounded; format the column as text", key)
	case index == s.schema.keyIndexes[0] && s.isSummaryLabel(key):
		return fmt.Errorf("key %q marks a summary row; remove the row", key)
	}
	return nil
}

// isSummaryLabel is false in a plain table of keys and values, which does not come from a spreadsheet's report.
func (s *csvSource) isSummaryLabel(cell string) bool {
	const maxLabelBytes = 32
	return (s.schema.valueIndex == noColumn || s.options.ValueColumn != "") && len(cell) <= maxLabelBytes && totalLabel.MatchString(cell)
}

// checkSummaryLabel looks at the first cell with content, where a spreadsheet puts the label.
// "Total" is also a name, so it marks a summary only in the last row, or in one with a blank cell.
func (s *csvSource) checkSummaryLabel(cells []string) error {
	s.summaryErr = nil
	label := strings.TrimSpace(cells[slices.IndexFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })])
	if !s.isSummaryLabel(label) {
		return nil
	}
	if !strings.EqualFold(label, "total") || countNonBlank(cells) < countNonBlank(s.schema.names) {
		return fmt.Errorf("%q marks a summary row; remove the row, or move that column if it is data", label)
	}
	s.summaryErr = newLineError(s.parser.line, fmt.Errorf("%q marks a summary row; remove the row, or move it up if it is data", label))
	return nil
}

// appendObject appends the named cells, which are valid UTF-8, as a JSON object of strings and nulls.
func (s *csvSource) appendObject(buffer []byte, cells []string) []byte {
	separator := byte('{')
	for i, name := range s.schema.names {
		if name != "" {
			buffer = append(append(buffer, separator), s.quotedNames[i]...)
			if s.parser.kinds[i] == cellNull {
				buffer = append(buffer, "null"...)
			} else {
				buffer, _ = jsontext.AppendQuote(buffer, cells[i])
			}
			separator = ','
		}
	}
	return append(buffer, '}')
}

func (s *csvSource) describeInput() string {
	format := "CSV"
	if s.parser.hasEscapes || !s.parser.hasQuotes {
		format = string(s.options.Format) + " text"
	}
	return fmt.Sprintf("%s delimited by %q from line %d, %s", format, s.layout.delimiter, s.layout.lineOffset+1, s.schema.describeColumns())
}

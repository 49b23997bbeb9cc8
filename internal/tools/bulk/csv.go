package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
)

var (
	// roundedNumber matches what a spreadsheet makes of a long numeric ID.
	roundedNumber = regexp.MustCompile(`^-?\d([.,]\d+)?E\+\d+$`)
	totalLabel    = regexp.MustCompile(`(?i)^(grand |sub)?totals?:?$`)
)

// csvSource reads a delimited table.
type csvSource struct {
	options InputOptions
	layout  csvLayout
	// limiter fails a record that never ends, which would otherwise fill the memory.
	limiter *io.LimitedReader
	parser  *csv.Reader
	schema  *schema
	// quotedNames holds each column's name as a JSON member name, followed by a colon.
	quotedNames [][]byte
	value       []byte
	// columnIndexes is indexed by normalized name.
	columnIndexes map[string]int
	maxNameBytes  int
	// repeatedHeaderCount counts the rows that were skipped because they equal the header.
	repeatedHeaderCount int
	// previousLine and previousCellCount describe the latest row since a header or a delimiter declaration. The line is zero without one.
	previousLine, previousCellCount int
	// joinedLine is the latest row with signs of the next file's first line, or zero. maxRowWidth is the most cells of any row.
	joinedLine  int
	maxRowWidth int
	// isWidestRow is true if the latest row has more cells than the header and all earlier rows.
	isWidestRow bool
	// unparsed is the text from unparsedOffset, where the next record starts.
	unparsed       bytes.Buffer
	unparsedOffset int64
	// recordText is the latest record, until the next is read.
	recordText []byte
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
	s := &csvSource{options: options, layout: layout, limiter: &io.LimitedReader{}}
	s.limiter.R = io.TeeReader(text, &s.unparsed)
	s.parser = csv.NewReader(s.limiter)
	s.parser.Comma, s.parser.LazyQuotes = layout.delimiter, options.LazyQuotes
	s.parser.TrimLeadingSpace = len(options.Columns) == 0 && layout.hasPaddedCells()
	s.parser.FieldsPerRecord, s.parser.ReuseRecord = -1, true
	names := options.Columns
	if len(names) == 0 {
		if names, _, err = s.readRecord(); err != nil {
			return nil, err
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

// readRecord returns the next record and the line on which it starts.
func (s *csvSource) readRecord() (cells []string, line int, err error) {
	s.limiter.N = maxRecordBytes
	cells, err = s.parser.Read()
	if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
		hint := "check that each quoted cell ends, and doubles the quotes inside it"
		if errors.Is(err, csv.ErrBareQuote) {
			hint = "quote the cell, or pass --lazy-quotes"
		}
		return nil, 0, newLineError(s.layout.lineOffset+parseError.StartLine, fmt.Errorf("%w; %s", parseError.Err, hint))
	}
	if errors.Is(err, io.EOF) && s.limiter.N == 0 {
		return nil, 0, fmt.Errorf("the input has more than %d bytes of consecutive empty lines", maxRecordBytes)
	}
	if err != nil {
		return nil, 0, err
	}
	line, _ = s.parser.FieldPos(0)
	line += s.layout.lineOffset
	if s.limiter.N == 0 {
		return nil, 0, newLineError(line, fmt.Errorf("the row is longer than %d bytes", maxRecordBytes))
	}
	text := s.unparsed.Next(int(s.parser.InputOffset() - s.unparsedOffset))
	s.unparsedOffset, s.recordText = s.parser.InputOffset(), text
	if err := cmp.Or(s.options.checkCharacters(text), s.checkQuoting(text, cells)); err != nil {
		return nil, 0, newLineError(line, err)
	}
	return cells, line, nil
}

// checkQuoting checks what the parser tolerates: a quoted cell must follow the strict rules, and no other cell may have a CR.
func (s *csvSource) checkQuoting(text []byte, cells []string) error {
	if !s.options.LazyQuotes && !bytes.Contains(bytes.TrimSuffix(text, []byte("\r\n")), []byte("\r")) {
		return nil
	}
	rest := strings.TrimLeft(strings.ReplaceAll(string(text), "\r\n", "\n"), "\n")
	for _, cell := range cells {
		if s.parser.TrimLeadingSpace {
			rest = strings.TrimLeftFunc(rest, unicode.IsSpace)
		}
		if strings.HasPrefix(rest, `"`) {
			cell = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
		} else if strings.Contains(cell, "\r") {
			return errors.New("an unquoted cell has a CR, as when lines end with CR CR LF; save the file with LF or CRLF")
		}
		if !strings.HasPrefix(rest, cell) {
			return errors.New("a cell starts with a quote that does not end with the cell; quote the cell, and double the quotes inside it")
		}
		rest = strings.TrimPrefix(rest[len(cell):], string(s.layout.delimiter))
	}
	return nil
}

func (s *csvSource) readRow() (Row, error) {
	for {
		cells, line, err := s.readRecord()
		if err != nil {
			return Row{}, err
		}
		if s.options.TrimSpaces {
			for i := range cells {
				cells[i] = strings.TrimSpace(cells[i])
			}
		}
		cellCount := countNonBlank(cells)
		if cellCount == 0 {
			continue
		}
		if isDelimiterDeclaration(cells) {
			s.previousLine = 0
			continue
		}
		// Files that were concatenated repeat their header.
		if s.isHeaderCopy(cells) {
			if s.mayFollowTitle(line) {
				return Row{}, newLineError(line, fmt.Errorf("the header repeats after line %d, which may hold a title; import each file by itself", s.previousLine))
			}
			if err := s.checkHeaderPadding(); err != nil {
				return Row{}, newLineError(line, err)
			}
			s.previousLine = 0
			s.repeatedHeaderCount++
			continue
		}
		if err := s.checkNoFileStarts(cells, line); err != nil {
			return Row{}, newLineError(line, err)
		}
		s.previousLine, s.previousCellCount = line, cellCount
		s.detectJoinedLine(cells, line)
		row, err := s.buildRow(cells)
		if err != nil {
			return Row{}, newLineError(line, err)
		}
		row.Line = line
		return row, nil
	}
}

func (s *csvSource) buildRow(cells []string) (Row, error) {
	if err := s.checkCells(cells); err != nil {
		return Row{}, err
	}
	for i, index := range s.schema.keyIndexes {
		if err := s.checkKeyCell(cells, index); err != nil {
			return Row{}, err
		}
		s.schema.keyParts[i] = append(s.schema.keyParts[i][:0], cells[index]...)
	}
	if s.schema.valueIndex == noColumn {
		s.value = s.appendObject(s.value[:0], cells)
	} else {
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
	return nil
}

// checkKeyCell rejects the keys that spreadsheets produce by accident, and that no reader would ask for.
func (s *csvSource) checkKeyCell(cells []string, index int) error {
	switch key := cells[index]; {
	case key == "":
		return fmt.Errorf("the key is empty in column %q", s.schema.names[index])
	case strings.TrimSpace(key) != key:
		return fmt.Errorf("key %.64q starts or ends with white space; pass --trim-spaces to remove it", key)
	case strings.Contains(key, "E+") && roundedNumber.MatchString(key):
		return fmt.Errorf("key %q is a number that a spreadsheet has rounded; format the column as text", key)
	case (s.schema.valueIndex == noColumn || s.options.ValueColumn != "") && index == s.schema.keyIndexes[0] &&
		len(key) <= len("grand totals:") && totalLabel.MatchString(key):
		return fmt.Errorf("key %q marks a summary row; remove the row", key)
	}
	return nil
}

// appendObject appends the named cells, which are valid UTF-8, as a JSON object of strings.
func (s *csvSource) appendObject(buffer []byte, cells []string) []byte {
	separator := byte('{')
	for i, name := range s.schema.names {
		if name != "" {
			buffer = append(append(buffer, separator), s.quotedNames[i]...)
			buffer, _ = jsontext.AppendQuote(buffer, cells[i])
			separator = ','
		}
	}
	return append(buffer, '}')
}

func (s *csvSource) describeInput() string {
	description := fmt.Sprintf("CSV delimited by %q from line %d, %s", s.layout.delimiter, s.layout.lineOffset+1, s.schema.describeColumns())
	if s.repeatedHeaderCount > 0 {
		description += fmt.Sprintf(" (skipped copies of the header: %d)", s.repeatedHeaderCount)
	}
	return description
}

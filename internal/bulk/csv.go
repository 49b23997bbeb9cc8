package bulk

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

var (
	// roundedNumber matches what a spreadsheet makes of a long numeric ID.
	roundedNumber = regexp.MustCompile(`^\d[.,]\d+E\+\d+$`)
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
	key, value  []byte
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
	s := &csvSource{options: options, layout: layout, limiter: &io.LimitedReader{R: text}}
	s.parser = csv.NewReader(s.limiter)
	s.parser.Comma, s.parser.LazyQuotes, s.parser.TrimLeadingSpace = layout.delimiter, options.LazyQuotes, layout.hasPaddedCells()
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
	for i := range names {
		names[i] = strings.TrimSpace(names[i])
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
	if err != nil {
		return nil, 0, err
	}
	line, _ = s.parser.FieldPos(0)
	line += s.layout.lineOffset
	if s.limiter.N == 0 {
		return nil, 0, newLineError(line, fmt.Errorf("the row is longer than %d bytes", maxRecordBytes))
	}
	return cells, line, nil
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
		// Files that were concatenated repeat their header.
		if countNonBlank(cells) == 0 || len(s.options.Columns) == 0 && slices.EqualFunc(cells, s.schema.names, isSameName) {
			continue
		}
		row, err := s.buildRow(cells)
		if err != nil {
			return Row{}, newLineError(line, err)
		}
		row.Line = line
		return row, nil
	}
}

func isSameName(cell, name string) bool {
	return strings.TrimSpace(strings.TrimPrefix(cell, "\ufeff")) == name
}

func (s *csvSource) buildRow(cells []string) (Row, error) {
	if err := s.checkCells(cells); err != nil {
		return Row{}, err
	}
	if err := s.checkKey(cells); err != nil {
		return Row{}, err
	}
	s.key = append(s.key[:0], cells[s.schema.keyIndex]...)
	if s.schema.valueIndex == noColumn {
		s.value = s.appendObject(s.value[:0], cells)
	} else {
		s.value = append(s.value[:0], cells[s.schema.valueIndex]...)
	}
	var encoding []byte
	if s.schema.encodingIndex != noColumn {
		encoding = []byte(cells[s.schema.encodingIndex])
	}
	return s.schema.decodeRow(Row{Key: s.key, Value: s.value}, encoding)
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
		case !utf8.ValidString(cells[i]):
			return errNotUTF8
		case i >= len(names) && strings.TrimSpace(cells[i]) != "":
			return fmt.Errorf("the row has %d cells, expected %d; quote the cells that contain %q", len(cells), len(names), s.layout.delimiter)
		case !isNamed && strings.TrimSpace(cells[i]) != "" && s.options.ValueColumn == "":
			return fmt.Errorf("cell %d is %.40q, but its column has no name", i+1, cells[i])
		}
	}
	return nil
}

// checkKey rejects the keys that spreadsheets produce by accident, and that no reader would ask for.
func (s *csvSource) checkKey(cells []string) error {
	key := cells[s.schema.keyIndex]
	switch {
	case strings.TrimSpace(key) != key:
		return fmt.Errorf("key %.64q starts or ends with white space; pass --trim-spaces to remove it", key)
	case strings.Contains(key, "E+") && roundedNumber.MatchString(key):
		return fmt.Errorf("key %q is a number that a spreadsheet has rounded; format the column as text", key)
	case s.schema.valueIndex == noColumn && len(key) <= len("grand totals:") && totalLabel.MatchString(key):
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
	return fmt.Sprintf("CSV delimited by %q from line %d, %s", s.layout.delimiter, s.layout.lineOffset+1, s.schema.describeColumns())
}

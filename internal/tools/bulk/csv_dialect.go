package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
)

const escapedFormatHint = "pass --format escaped for PostgreSQL's COPY, MySQL or ClickHouse, " +
	"--format escaped-csv for MySQL's ENCLOSED BY, or --format csv if backslashes are text"

const literalQuoteHint = "--format escaped for PostgreSQL's COPY, MySQL or ClickHouse, or --format unquoted for bcp, psql -A or sqlite3 -list"

var (
	// literalBackslash matches an unescaped backslash before a letter that no exporter escapes, as in C:\Users.
	literalBackslash = regexp.MustCompile(`(^|[^\\])(\\\\)*\\[A-MO-Ycdg-mo-qswyz]`)
	// rulerLine and rowCountFooter match what database shells print below a header and below a table.
	rulerLine      = regexp.MustCompile(`^[-+:|,;\s]*--[-+:|,;\s]*$`)
	rowCountFooter = regexp.MustCompile(`^\(\d+ rows?( affected)?\)\s*$`)
)

// detectOtherDialect notes a row that other dialects would read differently. The end of the input decides,
// since a later row can rule those dialects out.
func (s *csvSource) detectOtherDialect() {
	p := s.parser
	if !s.hasLiteralBackslash && bytes.IndexByte(p.text, '\\') >= 0 {
		if s.hasLiteralBackslash = literalBackslash.Match(p.text); s.hasLiteralBackslash {
			s.backslashErr = nil
		} else if s.backslashErr == nil {
			s.backslashErr = newLineError(p.line, fmt.Errorf("%#.2q may be a backslash escape; %s",
				p.text[bytes.IndexByte(p.text, '\\'):], escapedFormatHint))
		}
	}
	if s.hasQuoting || !slices.Contains(p.kinds, cellQuoted) {
		return
	}
	if s.mayHaveJoinedRows() {
		s.quoteErr = cmp.Or(s.quoteErr, newLineError(p.line, fmt.Errorf("a quote joins this line with the next ones, which may be rows of their own; "+
			"pass --format csv if the cell has line breaks, or %s", literalQuoteHint)))
		return
	}
	// Without quoting, a delimiter inside a cell would give the row too many cells.
	if s.hasQuoting = bytes.Count(p.text, []byte{p.delimiter}) >= len(p.cells); s.hasQuoting {
		s.quoteErr = nil
	} else if s.quoteErr == nil && !p.hasSpreadsheetDelimiter() {
		s.quoteErr = newLineError(p.line, fmt.Errorf("the quotes around %.40q may belong to the value; pass --format csv to remove them, %s",
			p.cells[slices.Index(p.kinds, cellQuoted)], literalQuoteHint))
	}
}

// mayHaveJoinedRows reports whether a further line of the latest record has the delimiters of a whole row.
// Two quotes in different rows of an input without quoting look like that.
func (s *csvSource) mayHaveJoinedRows() bool {
	_, furtherLines, _ := bytes.Cut(s.parser.text, []byte("\n"))
	for line := range bytes.Lines(furtherLines) {
		if bytes.Count(line, []byte{s.parser.delimiter}) == len(s.parser.cells)-1 {
			return true
		}
	}
	return false
}

// findTruncatedValue returns an error if the latest record has bytes that no stored cell gets,
// and that an exporter without quoting writes only as the end of a value.
func (s *csvSource) findTruncatedValue(isBlank bool) error {
	switch p := s.parser; {
	case isBlank && s.firstRowWidth > 0:
		return errors.New("the line is blank, so the previous value may end with a line break; export with quoted cells, or remove the line")
	case isBlank:
		return nil
	case len(p.cells) > len(s.schema.names):
		return fmt.Errorf("the row has %d cells, expected %d, so a %q may belong to a value; export with quoted cells",
			len(p.cells), len(s.schema.names), p.delimiter)
	case p.hasMixedLineEnd():
		return errMixedLineEnd
	}
	return nil
}

// hasSpreadsheetDelimiter is false for the tab and the pipe, which are the defaults of the exporters without quoting.
func (d dialect) hasSpreadsheetDelimiter() bool { return d.delimiter == ',' || d.delimiter == ';' }

// checkValueEnds applies findTruncatedValue to FormatUnquoted. FormatAuto reports the error too, at the end of an input
// that shows no quoting, unless programs that write CSV produce the same bytes (journal/import-dialects.md).
func (s *csvSource) checkValueEnds(isBlank bool) error {
	if s.options.Format == FormatUnquoted {
		return s.findTruncatedValue(isBlank)
	}
	if s.options.Format != FormatAuto || s.hasQuoting || s.quoteErr != nil {
		return nil
	}
	if !isBlank {
		s.quoteErr = s.blankLineErr
	}
	p, err := s.parser, s.findTruncatedValue(isBlank)
	if err == nil {
		return nil
	}
	err = newLineError(p.line, fmt.Errorf("%w; if the input is CSV, pass --format csv", err))
	switch {
	case isBlank && len(p.cells) >= len(s.schema.names) && p.delimiter != '|': // It is an empty row of a spreadsheet.
	case isBlank && p.hasSpreadsheetDelimiter():
		s.blankLineErr = cmp.Or(s.blankLineErr, err)
	case p.hasMixedLineEnd() || !p.hasSpreadsheetDelimiter(): // Otherwise checkCells accepts an extra cell only if every row has it.
		s.quoteErr = cmp.Or(s.quoteErr, err)
	}
	return nil
}

// markNullCells applies options.NullText to the stored columns. Without it, it refuses the usual markers.
func (s *csvSource) markNullCells() error {
	for i, cell := range s.parser.cells {
		isStored := s.schema.valueIndex == noColumn || s.schema.valueIndex == i || slices.Contains(s.schema.keyIndexes, i)
		switch {
		case !isStored || s.parser.kinds[i] != cellUnquoted:
		case cell == escapedNull && s.parser.hasEscapes: // The input has escaped its backslash.
		case cell == "\x00" && !s.parser.hasEscapes && s.options.Format != FormatCSV:
			return fmt.Errorf(`cell %d is a NUL, which bcp writes for an empty string; remove those with tr -d '\000'`, i+1)
		case s.options.NullText != nil:
			if cell == *s.options.NullText {
				s.parser.kinds[i] = cellNull
			}
		case !s.options.IsNullLiteral && (cell == "NULL" || cell == escapedNull):
			return fmt.Errorf("cell %d is %s; pass --null '%[2]s' if that marks a null, or --literal-null if it is text", i+1, cell)
		}
	}
	return nil
}

// checkNotDecoration refuses the lines that a database shell adds to a table.
func (s *csvSource) checkNotDecoration() error {
	switch text := s.parser.text; {
	case s.firstRowWidth == 0 && rulerLine.Match(text):
		return errors.New("the table is formatted for display, which pads and wraps values; export it as CSV, as with psql --csv")
	case len(s.parser.cells) == 1 && rowCountFooter.Match(text):
		return fmt.Errorf("%q is the footer of a database shell; export without it, as with psql --csv", bytes.TrimSpace(text))
	}
	return nil
}

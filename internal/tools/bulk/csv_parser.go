package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
)

var (
	errUnclosedQuote = errors.New("a cell starts with a quote that does not end with the cell; " +
		"quote the cell and double the quotes inside it, or pass --format unquoted if the input quotes no cell")
	errBareQuote = errors.New("an unquoted cell has a quote; quote the cell, or pass --lazy-quotes, " +
		"or --format unquoted if the input quotes no cell")
	errBareCR       = errors.New("an unquoted cell has a CR, as when lines end with CR CR LF; save the file with LF or CRLF")
	errMixedLineEnd = errors.New("only one of this row and the first ends with CRLF, so a CR may belong to a value; export with quoted cells")
)

// unescapedBytes is indexed by the byte after a backslash. It has what PostgreSQL, MySQL and ClickHouse write.
var unescapedBytes = map[byte]byte{
	'0': 0, 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v',
	'\\': '\\', '"': '"', '\'': '\'', ',': ',', ';': ';', '|': '|', '\t': '\t', '\r': '\r', '\n': '\n',
}

const escapedNull = `\N`

// dialect is the syntax of a delimited table.
type dialect struct {
	delimiter                           byte
	hasQuotes, hasEscapes               bool
	allowsBareQuotes, trimsLeadingSpace bool
}

func (d dialect) listSpecialBytes() [5]byte { return [...]byte{d.delimiter, '"', '\\', '\r', '\n'} }

type cellKind uint8

const (
	cellUnquoted cellKind = iota
	cellQuoted
	cellNull
)

// csvParser splits delimited text into records. encoding/csv has no backslash escapes, does not say which cells
// were quoted, and turns a CRLF inside a cell into LF.
type csvParser struct {
	dialect
	input *bufio.Reader

	// These describe the latest record. text is as in the input, and starts on line.
	cells []string
	kinds []cellKind
	text  []byte
	line  int

	lineCount int
	// rest is the unparsed end of text. content has the decoded cells, which end at cellEnds.
	rest, content []byte
	cellEnds      []int
	isSpecial     [256]bool
	// lineEnd is that of the first record. MySQL leaves any other line break unescaped.
	lineEnd string
}

func newCSVParser(input *bufio.Reader, syntax dialect) *csvParser {
	p := &csvParser{dialect: syntax, input: input}
	for _, character := range syntax.listSpecialBytes() {
		p.isSpecial[character] = true
	}
	return p
}

// readRecord returns io.EOF after the last record. An empty line is a record of one empty cell.
func (p *csvParser) readRecord() error {
	p.text, p.content, p.cellEnds, p.cells, p.kinds = p.text[:0], p.content[:0], p.cellEnds[:0], p.cells[:0], p.kinds[:0]
	p.line = p.lineCount + 1
	if err := p.readLine(); err != nil {
		return err
	}
	for {
		kind, err := p.readCell()
		if err != nil {
			return err
		}
		p.kinds, p.cellEnds = append(p.kinds, kind), append(p.cellEnds, len(p.content))
		if len(p.rest) == 0 || p.rest[0] != p.delimiter {
			break
		}
		p.rest = p.rest[1:]
	}
	content, start := string(p.content), 0
	for _, end := range p.cellEnds {
		p.cells, start = append(p.cells, content[start:end]), end
	}
	return p.checkLineEnd()
}

// checkLineEnd refuses a record that ends unlike the first, in the dialects that write the CR of a value as it is.
func (p *csvParser) checkLineEnd() error {
	if p.lineEnd == "" {
		p.lineEnd = string(p.rest)
	}
	if (!p.hasQuotes || p.hasEscapes) && p.hasMixedLineEnd() {
		return errMixedLineEnd
	}
	return nil
}

// hasMixedLineEnd reports whether the latest record has another line end than the first.
func (p *csvParser) hasMixedLineEnd() bool {
	return string(p.rest) != p.lineEnd && p.text[len(p.text)-1] == '\n'
}

// readLine appends a line to text, and sets rest to it.
func (p *csvParser) readLine() error {
	for start := len(p.text); ; {
		part, err := p.input.ReadSlice('\n')
		p.text = append(p.text, part...)
		switch p.rest = p.text[start:]; {
		case len(p.text) > maxRecordBytes:
			return fmt.Errorf("the row is longer than %d bytes", maxRecordBytes)
		case err == nil || errors.Is(err, io.EOF) && len(p.rest) > 0:
			p.lineCount++
			return nil
		case !errors.Is(err, bufio.ErrBufferFull):
			return err
		}
	}
}

// isCellEnd reports whether rest starts with the delimiter, or is the end of the record.
func (p *csvParser) isCellEnd(rest []byte) bool {
	switch string(rest) {
	case "", "\r\n":
		return true
	case "\n":
		return !p.hasEscapes || p.lineEnd != "\r\n"
	case "\r":
		return !p.hasEscapes
	}
	return rest[0] == p.delimiter
}

// readCell appends a cell to content, and leaves its delimiter or line end in rest.
func (p *csvParser) readCell() (cellKind, error) {
	if p.trimsLeadingSpace {
		p.rest = bytes.TrimLeft(p.rest, " \t")
	}
	if rest, isNull := bytes.CutPrefix(p.rest, []byte(escapedNull)); isNull && p.hasEscapes && p.isCellEnd(rest) {
		p.rest, p.content = rest, append(p.content, escapedNull...)
		return cellNull, nil
	}
	if p.hasQuotes && len(p.rest) > 0 && p.rest[0] == '"' {
		p.rest = p.rest[1:]
		return cellQuoted, p.readQuotedCell()
	}
	return cellUnquoted, p.readUnquotedCell()
}

func (p *csvParser) readUnquotedCell() error {
	for {
		switch err := p.readUntilSpecial(); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil || p.isCellEnd(p.rest):
			return err
		case p.rest[0] == '"' && p.hasQuotes && !p.allowsBareQuotes:
			return errBareQuote
		case p.rest[0] == '\r' && !p.hasEscapes:
			return errBareCR
		}
		p.copyBytes(1)
	}
}

func (p *csvParser) readQuotedCell() error {
	for {
		if err := p.readUntilSpecial(); errors.Is(err, io.EOF) {
			return errUnclosedQuote
		} else if err != nil {
			return err
		}
		if p.rest[0] == '"' {
			if p.rest = p.rest[1:]; p.isCellEnd(p.rest) {
				return nil
			} else if p.rest[0] != '"' {
				return errUnclosedQuote
			}
		}
		p.copyBytes(1)
		p.copyQuotedText()
	}
}

// copyQuotedText is a shortcut for text with many special bytes, such as JSON. It stops before a backslash, an undoubled quote or the last byte of rest.
func (p *csvParser) copyQuotedText() {
	rest, content, index := p.rest, p.content, 0
	for ; index+1 < len(rest) && rest[index] != '\\'; index++ {
		if rest[index] == '"' {
			if rest[index+1] != '"' {
				break
			}
			index++
		}
		content = append(content, rest[index])
	}
	p.rest, p.content = rest[index:], content
}

// readUntilSpecial appends to content until rest starts with an unescaped delimiter, quote, CR or LF.
func (p *csvParser) readUntilSpecial() (err error) {
	for err == nil {
		switch p.copyBytes(p.countOrdinaryBytes()); {
		case len(p.rest) == 0:
			err = p.readLine()
		case p.rest[0] != '\\':
			return nil
		case p.hasEscapes:
			err = p.readEscape()
		default:
			p.copyBytes(1)
		}
	}
	return err
}

// countOrdinaryBytes returns the index of the first special byte in rest, or its length.
func (p *csvParser) countOrdinaryBytes() int {
	// Beyond shortCellBytes, one vectorized search per special byte is faster than the table.
	const shortCellBytes, windowBytes = 32, 512
	rest, length := p.rest, 0
	for ; length < min(len(rest), shortCellBytes); length++ {
		if p.isSpecial[rest[length]] {
			return length
		}
	}
	for length < len(rest) && !p.isSpecial[rest[length]] {
		window := rest[length:min(len(rest), length+windowBytes)]
		for _, character := range p.listSpecialBytes() {
			if index := bytes.IndexByte(window, character); index >= 0 {
				window = window[:index]
			}
		}
		length += len(window)
	}
	return length
}

func (p *csvParser) readEscape() error {
	if len(p.rest) > 1 {
		if character, isKnown := unescapedBytes[p.rest[1]]; isKnown {
			p.content, p.rest = append(p.content, character), p.rest[2:]
			return nil
		}
	}
	return fmt.Errorf("%#.2q is no backslash escape; pass --format csv or --format unquoted if backslashes are text", p.rest)
}

func (p *csvParser) copyBytes(count int) {
	p.content, p.rest = append(p.content, p.rest[:count]...), p.rest[count:]
}

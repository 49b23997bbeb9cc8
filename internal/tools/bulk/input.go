package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// lookaheadBytes is the part of the input in which the format and the header must be found.
	lookaheadBytes = 256 << 10
	// maxRecordBytes holds the largest key and value with every byte escaped.
	maxRecordBytes = 8 << 20
	byteOrderMark  = "\ufeff"
)

var errNotUTF8 = errors.New("the text is not valid UTF-8; name its character set, for example with --charset windows-1252")

// Format is the syntax of an input.
type Format string

// The formats.
const (
	// FormatAuto is JSON Lines if the first character is a brace or a bracket, and CSV otherwise.
	// It refuses an input that another format would read differently.
	FormatAuto      Format = "auto"
	FormatCSV       Format = "csv"
	FormatJSONLines Format = "jsonl"
	// FormatEscaped has backslash escapes and no quoting: PostgreSQL's COPY, MySQL's INTO OUTFILE and mysql --batch.
	FormatEscaped Format = "escaped"
	// FormatEscapedCSV has both: MySQL's INTO OUTFILE with ENCLOSED BY.
	FormatEscapedCSV Format = "escaped-csv"
	// FormatUnquoted has neither: bcp, psql -A and sqlite3 -list.
	FormatUnquoted Format = "unquoted"
)

// Formats lists the formats. The first is the default.
var Formats = []Format{FormatAuto, FormatCSV, FormatJSONLines, FormatEscaped, FormatEscapedCSV, FormatUnquoted}

// Delimiters lists the names of the delimiters.
var Delimiters = map[string]rune{"comma": ',', "semicolon": ';', "tab": '\t', "pipe": '|'}

// InputOptions says how to read rows. The zero value reads key and value columns from UTF-8,
// or from UTF-16 with a byte order mark.
type InputOptions struct {
	Format Format
	// Charset is a WHATWG encoding name, such as windows-1252. A byte order mark overrides it.
	Charset string
	// KeyColumns and ValueColumn match names whatever their case, spaces and punctuation.
	// The cells of several KeyColumns are joined with slashes; see appendKey.
	KeyColumns  []string
	ValueColumn string
	// IsWholeRow makes the value a JSON object of all columns, even if one is named "value".
	IsWholeRow bool
	// KeyPrefix is prepended to every key.
	KeyPrefix string
	// IsBase64 says that the key and value columns are in base64.
	IsBase64 bool

	// Columns names the columns of a CSV input that has no header.
	Columns []string
	// Delimiter is detected unless it is a key of Delimiters.
	Delimiter string
	// TrimSpaces removes the white space around each CSV cell.
	TrimSpaces bool
	// LazyQuotes accepts a quote inside an unquoted CSV cell.
	LazyQuotes bool
	// NullText, if set, is the content of an unquoted cell that stands for null.
	NullText *string
	// IsNullLiteral accepts the unquoted cells NULL and \N as text.
	IsNullLiteral bool

	// isTranscoded says that the input is not UTF-8, so its decoder has replaced each invalid byte sequence with U+FFFD.
	isTranscoded bool
	// isJSON says that the columns are the members of JSON objects.
	isJSON bool
}

func (o *InputOptions) checkCharacters(text []byte) error {
	if !utf8.Valid(text) {
		return errNotUTF8
	}
	if o.isTranscoded && bytes.Contains(text, []byte(string(utf8.RuneError))) {
		return errors.New("the text has bytes that are invalid in its character set, or U+FFFD; check --charset, or convert the file to UTF-8")
	}
	return nil
}

func (o *InputOptions) getDialect(delimiter rune) dialect {
	return dialect{
		delimiter: byte(delimiter), allowsBareQuotes: o.LazyQuotes,
		hasQuotes:  o.Format != FormatEscaped && o.Format != FormatUnquoted,
		hasEscapes: o.Format == FormatEscaped || o.Format == FormatEscapedCSV,
	}
}

func (o *InputOptions) listKeyColumns() []string {
	if len(o.KeyColumns) == 0 {
		return []string{columnKey}
	}
	return o.KeyColumns
}

// recordSource is the part of a Reader that depends on the format.
type recordSource interface {
	// readRow returns a row that is valid until the next call, or io.EOF.
	readRow() (Row, error)
	describeInput() string
}

// openSource reads the start of file, to find its format and its header.
func openSource(file Input, options InputOptions) (recordSource, error) {
	input, err := file.Open()
	if err != nil {
		return nil, err
	}
	options.Format = cmp.Or(options.Format, FormatAuto)
	var decoder transform.Transformer = transform.Nop
	isSingleByte := false
	if options.Charset != "" {
		charset, err := htmlindex.Get(options.Charset)
		if err != nil {
			return nil, fmt.Errorf("--charset is %q, expected a name such as windows-1252 or utf-16le", options.Charset)
		}
		_, isSingleByte = charset.(*charmap.Charmap)
		// The decoder of UTF-8 would replace invalid bytes, which must be reported instead.
		if charset != unicode.UTF8 {
			decoder, options.isTranscoded = charset.NewDecoder(), true
		}
	}
	// A transform.Reader would read the input only 4 KiB at a time.
	encoded := bufio.NewReaderSize(input, lookaheadBytes)
	switch mark, err := encoded.Peek(len(byteOrderMark)); {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case string(mark) == byteOrderMark:
		options.isTranscoded = false
		_, _ = encoded.Discard(len(mark)) // Peek has buffered it.
	case bytes.HasPrefix(mark, []byte("\xff\xfe")), bytes.HasPrefix(mark, []byte("\xfe\xff")):
		options.isTranscoded = true
	case isSingleByte: // Such a character set decodes UTF-8 without an error.
		start, err := encoded.Peek(lookaheadBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if isMostlyUTF8(start) {
			return nil, fmt.Errorf("the input seems to be UTF-8, which --charset %s would garble; "+
				"omit the flag and repair any invalid line, or convert the file with iconv", options.Charset)
		}
	}
	text := encoded
	if options.isTranscoded {
		text = bufio.NewReaderSize(transform.NewReader(encoded, unicode.BOMOverride(decoder)), lookaheadBytes)
	}
	start, err := text.Peek(lookaheadBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return newRecordSource(text, start, options)
}

// isMostlyUTF8 reports whether text has more characters of several bytes than invalid bytes.
func isMostlyUTF8(text []byte) bool {
	balance := 0
	for len(text) > 0 {
		character, size := utf8.DecodeRune(text)
		if text = text[size:]; size > 1 {
			balance++
		} else if character == utf8.RuneError {
			balance--
		}
	}
	return balance > 0
}

func newRecordSource(text *bufio.Reader, start []byte, options InputOptions) (recordSource, error) {
	content := bytes.TrimSpace(start)
	if len(content) == 0 {
		return nil, errors.New("the input is empty")
	}
	if bytes.IndexByte(content[:min(len(content), 16)], 0) >= 0 {
		return nil, errors.New("the input is not UTF-8 text; decompress it, save a workbook as CSV, or pass --charset utf-16le")
	}
	switch options.Format {
	case FormatAuto:
		if content[0] == '{' || content[0] == '[' {
			break
		}
		// An object below a comment or a code fence gets the error of JSON Lines, which names that line.
		if _, err := findLayout(start, options); !errors.Is(err, errNoHeader) || !bytes.Contains(start, []byte("\n{\"")) {
			return newCSVSource(text, start, options)
		}
	case FormatCSV, FormatEscaped, FormatEscapedCSV, FormatUnquoted:
		return newCSVSource(text, start, options)
	case FormatJSONLines:
	default:
		return nil, fmt.Errorf("--format is %q, expected one of %q", options.Format, Formats)
	}
	return newJSONSource(text, options), nil
}

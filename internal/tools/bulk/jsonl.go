package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

var errDoubledBackslashes = errors.New("every backslash is doubled, as in JSON from PostgreSQL's COPY; export it with psql -At -c 'SELECT ...'")

// exportedTimestamp matches a string of Unix nanoseconds from the year 2001 on, and so no time in another unit.
var exportedTimestamp = regexp.MustCompile(`^"[1-9]\d{18}"$`)

// jsonSource reads one JSON object per line.
type jsonSource struct {
	options InputOptions
	scanner *bufio.Scanner
	line    int
	// schema fits the members of the latest row. It is nil before the first.
	schema *schema
	// verifier is nil unless the input is an export.
	verifier *exportVerifier
	// doubledLine is the first line with a backslash. PostgreSQL's COPY may have doubled all, unless isVerbatim.
	doubledLine int
	isVerbatim  bool

	decoder *jsontext.Decoder
	// names and values hold the members of the current line. values alias the line.
	names           []string
	values          []jsontext.Value
	value, encoding []byte
}

func newJSONSource(text io.Reader, options InputOptions) *jsonSource {
	scanner := bufio.NewScanner(text)
	scanner.Buffer(make([]byte, lookaheadBytes), maxRecordBytes)
	return &jsonSource{options: options, scanner: scanner, decoder: new(jsontext.Decoder), isVerbatim: options.Format != FormatAuto}
}

func (s *jsonSource) readRow() (Row, error) {
	for s.scanner.Scan() {
		s.line++
		text := bytes.TrimSpace(s.scanner.Bytes())
		if len(text) == 0 {
			continue
		}
		row, isRow, err := s.parseLine(text)
		if err != nil {
			return Row{}, newLineError(s.line, err)
		}
		if isRow {
			row.Line = s.line
			return row, nil
		}
	}
	switch err := s.scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return Row{}, newLineError(s.line+1, fmt.Errorf("the line is longer than %d bytes; expected one JSON object per line", maxRecordBytes))
	case err != nil:
		return Row{}, err
	case s.verifier != nil && !s.verifier.hasEnded:
		return Row{}, fmt.Errorf("%w: it ends at line %d, without its end record", ErrIncompleteExport, s.line)
	case s.doubledLine != 0 && !s.isVerbatim:
		return Row{}, newLineError(s.doubledLine, fmt.Errorf("%w, or pass --format jsonl if the input is plain JSON", errDoubledBackslashes))
	}
	return Row{}, io.EOF
}

func (s *jsonSource) parseLine(text []byte) (row Row, isRow bool, err error) {
	if err := s.splitObject(text); err != nil {
		if s.verifier != nil {
			err = fmt.Errorf("%w: %w", ErrIncompleteExport, err)
		} else if text[0] == '{' && !jsontext.Value(text).IsValid() && hasDoubledBackslashes(text) {
			err = errDoubledBackslashes
		}
		return Row{}, false, err
	}
	switch {
	case s.verifier != nil && s.verifier.hasEnded:
		return Row{}, false, errors.New("data follows the end record of an export; " + concatenationHint)
	case slices.Contains(s.names, memberExportHeader):
		if s.schema != nil || s.verifier != nil {
			return Row{}, false, errors.New("an export starts in the middle of the input; " + concatenationHint)
		}
		// An export describes itself, and its checksum covers the characters.
		s.options, s.isVerbatim = InputOptions{}, true
		s.verifier, err = newExportVerifier(text)
		return Row{}, false, err
	case slices.Contains(s.names, memberExportEnd):
		if s.verifier == nil {
			return Row{}, false, fmt.Errorf("%w: it has an end record, but no header", ErrIncompleteExport)
		}
		return Row{}, false, s.verifier.checkEnd(text)
	case s.verifier != nil:
		s.verifier.addRow(text)
		row, err = s.buildExportRow(text)
		return row, true, err
	}
	if !s.isVerbatim && bytes.IndexByte(text, '\\') >= 0 {
		s.doubledLine, s.isVerbatim = cmp.Or(s.doubledLine, s.line), !hasDoubledBackslashes(text)
	}
	if s.isExpiringExportRow() {
		row, err = s.buildExportRow(text)
	} else {
		row, err = s.buildRow(text)
	}
	return row, true, err
}

// isExpiringExportRow recognizes such a row of an edited export, which has no header.
func (s *jsonSource) isExpiringExportRow() bool {
	index := slices.Index(s.names, memberExpiresAt)
	return index >= 0 && exportedTimestamp.Match(s.values[index]) && slices.Contains(s.names, columnValue) &&
		s.options.ValueColumn == "" && !s.options.IsWholeRow && slices.Equal(s.options.listKeyColumns(), []string{columnKey}) &&
		(s.schema == nil || s.schema.valueIndex != noColumn)
}

// buildExportRow takes the member memberExpiresAt for the row's expiry. In any other row, that is data.
func (s *jsonSource) buildExportRow(text []byte) (row Row, err error) {
	var expiresAt hlc.Timestamp
	if index := slices.Index(s.names, memberExpiresAt); index >= 0 {
		if expiresAt, err = hlc.ParseTimestamp(string(bytes.Trim(s.values[index], `"`))); err != nil {
			return Row{}, fmt.Errorf("%s: %w", memberExpiresAt, err)
		}
		s.names, s.values = slices.Delete(s.names, index, index+1), slices.Delete(s.values, index, index+1)
	}
	row, err = s.buildRow(text)
	row.ExpiresAt = expiresAt
	return row, err
}

// hasDoubledBackslashes reports whether text is valid JSON in which each backslash has been doubled.
func hasDoubledBackslashes(text []byte) bool {
	single, double := []byte(`\`), []byte(`\\`)
	return bytes.Count(text, single) == 2*bytes.Count(text, double) && jsontext.Value(bytes.ReplaceAll(text, double, single)).IsValid()
}

// splitObject sets names and values to the members of the object in text.
func (s *jsonSource) splitObject(text []byte) error {
	switch {
	case text[0] == '[':
		return errors.New("found a JSON array, expected one object per line; convert it with jq -c '.[]'")
	case text[0] != '{':
		return fmt.Errorf("found %.40q, expected one JSON object per line", text)
	}
	if err := s.options.checkCharacters(text); err != nil {
		return err
	}
	if s.matchPlainMembers(text) {
		return nil
	}
	err := s.readMembers(text)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the JSON object does not end on its line; the input is truncated, or needs jq -c to put each object on one line")
	}
	if syntaxError, isSyntaxError := errors.AsType[*jsontext.SyntacticError](err); isSyntaxError {
		return fmt.Errorf("invalid JSON at byte %d: %w", syntaxError.ByteOffset+1, syntaxError.Err)
	}
	return err
}

// matchPlainMembers is a shortcut of readMembers. It sets values if text has the names of the previous line,
// only strings without escapes, and no white space between tokens.
func (s *jsonSource) matchPlainMembers(text []byte) bool {
	if len(s.names) == 0 || bytes.IndexByte(text, '\\') >= 0 || hasControlCharacter(text) {
		return false
	}
	s.values = s.values[:0]
	separator := byte('{')
	for _, name := range s.names {
		var quotedName, value []byte
		quotedName, text = cutPlainString(text, separator)
		if value, text = cutPlainString(text, ':'); value == nil || string(quotedName[1:len(quotedName)-1]) != name {
			return false
		}
		s.values, separator = append(s.values, value), ','
	}
	return string(text) == "}"
}

// cutPlainString returns the string, with its quotes, that follows separator at the start of text. Otherwise both results are nil.
func cutPlainString(text []byte, separator byte) (quoted, rest []byte) {
	if len(text) > 2 && text[0] == separator && text[1] == '"' {
		if length := bytes.IndexByte(text[2:], '"'); length >= 0 {
			return text[1 : length+3], text[length+3:]
		}
	}
	return nil, nil
}

// hasControlCharacter reports whether any byte is below the space. It tests eight at a time.
func hasControlCharacter(text []byte) bool {
	const eachByte = 0x0101010101010101
	var borrows uint64
	for ; len(text) >= 8; text = text[8:] {
		word := binary.LittleEndian.Uint64(text)
		borrows |= (word - ' '*eachByte) &^ word
	}
	return borrows&(0x80*eachByte) != 0 || slices.ContainsFunc(text, func(character byte) bool { return character < ' ' })
}

func (s *jsonSource) readMembers(text []byte) error {
	s.decoder.Reset(bytes.NewBuffer(text))
	s.names, s.values = s.names[:0], s.values[:0]
	if _, err := s.decoder.ReadToken(); err != nil {
		return err
	}
	for {
		name, err := s.decoder.ReadToken()
		if err != nil {
			return err
		}
		if name.Kind() == '}' {
			break
		}
		s.names = append(s.names, name.String())
		value, err := s.decoder.ReadValue()
		if err != nil {
			return err
		}
		end := int(s.decoder.InputOffset())
		s.values = append(s.values, text[end-len(value):end])
	}
	if rest := text[s.decoder.InputOffset():]; len(rest) > 0 {
		return fmt.Errorf("%.40q follows the object, expected one JSON object per line", rest)
	}
	return nil
}

func (s *jsonSource) buildRow(text []byte) (row Row, err error) {
	if err := s.updateSchema(); err != nil {
		return Row{}, err
	}
	for i, index := range s.schema.keyIndexes {
		part := s.values[index]
		if part.Kind() != '"' && len(bytes.Trim(part, "-0123456789")) > 0 {
			return Row{}, fmt.Errorf("key is %.40s, expected a string or an integer", part)
		}
		if s.schema.keyParts[i], err = appendText(s.schema.keyParts[i][:0], part); err != nil {
			return Row{}, err
		}
	}
	value := jsontext.Value(text)
	if s.schema.valueIndex != noColumn {
		if value = s.values[s.schema.valueIndex]; value.Kind() == 'n' {
			return Row{}, errors.New(`value is null; write "" for an empty value, or remove the line`)
		}
	}
	var valueErr, encodingErr error
	s.value, valueErr = appendText(s.value[:0], value)
	if s.encoding = s.encoding[:0]; s.schema.encodingIndex != noColumn {
		s.encoding, encodingErr = appendText(s.encoding, s.values[s.schema.encodingIndex])
	}
	if err := errors.Join(valueErr, encodingErr); err != nil {
		return Row{}, err
	}
	return s.schema.buildRow(s.value, s.encoding)
}

// updateSchema adapts the schema to the members of the current line. The first row decides for all
// the others whether the value is one member or the whole object.
func (s *jsonSource) updateSchema() (err error) {
	if s.schema != nil && slices.Equal(s.schema.names, s.names) {
		return nil
	}
	previous, options := s.schema, s.options
	options.isJSON = true
	options.IsWholeRow = options.IsWholeRow || previous != nil && previous.valueIndex == noColumn
	if s.schema, err = newSchema(slices.Clone(s.names), options); err != nil {
		return err
	}
	if previous == nil {
		return nil
	}
	if previous.valueIndex != noColumn && s.schema.valueIndex == noColumn {
		return fmt.Errorf("there is no member %q among %.40q, unlike in the earlier lines", previous.names[previous.valueIndex], s.names)
	}
	// A row that lacks "id" would otherwise be stored under its "_id".
	for i, index := range s.schema.keyIndexes {
		if name, previousName := s.names[index], previous.names[previous.keyIndexes[i]]; !strings.EqualFold(name, previousName) {
			return fmt.Errorf("the key would come from member %q, but from %q in the earlier lines", name, previousName)
		}
	}
	return nil
}

// appendText appends the content of a string, or the compact JSON of any other value. value is valid.
func appendText(buffer []byte, value jsontext.Value) ([]byte, error) {
	if value[0] == '"' && bytes.IndexByte(value, '\\') < 0 {
		return append(buffer, value[1:len(value)-1]...), nil
	}
	if value.Kind() == '"' {
		return jsontext.AppendUnquote(buffer, value)
	}
	return jsontext.AppendFormat(buffer, value)
}

func (s *jsonSource) describeInput() string {
	switch {
	case s.verifier != nil:
		return "an export at timestamp " + s.verifier.header.Timestamp
	case s.schema != nil:
		return "JSON Lines, " + s.schema.describeColumns()
	default:
		return "JSON Lines"
	}
}

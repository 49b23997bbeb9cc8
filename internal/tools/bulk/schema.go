package bulk

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// The columns of a plain key/value file, as the HTTP API and Export name them.
const (
	columnKey       = "key"
	columnValue     = "value"
	columnEncoding  = "encoding"
	columnTimestamp = "timestamp"
)

// noColumn is the index of a column that the input does not have.
const noColumn = -1

// schema says which of an input's columns make up a row.
type schema struct {
	names      []string
	keyIndexes []int
	// valueIndex is noColumn if the value is a JSON object of the whole row.
	valueIndex int
	// encodingIndex is the column that may mark a row as base64, or noColumn.
	encodingIndex int
	// isEncodingData is true if that column may instead describe something else.
	isEncodingData, isBase64 bool

	// keyParts receives the cells of keyIndexes before each call of buildRow.
	keyParts          [][]byte
	key, decodedValue []byte
}

// normalizeName makes "Shipment ID", "shipment_id" and "shipmentId" equal. A name such as "#" stays as it is.
func normalizeName(name string) string {
	return cmp.Or(strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name), strings.TrimSpace(name))
}

// findColumn returns the index of the only one of names that equals name, or else of the only one that matches it, or noColumn.
func findColumn(names []string, name string) (int, error) {
	if index := slices.Index(names, name); index >= 0 && name != "" && !slices.Contains(names[index+1:], name) {
		return index, nil
	}
	index, expected := noColumn, normalizeName(name)
	for i, candidate := range names {
		if normalizeName(candidate) != expected || candidate == "" {
			continue
		}
		if index != noColumn {
			return noColumn, fmt.Errorf("columns %q and %q both match %q", names[index], candidate, name)
		}
		index = i
	}
	return index, nil
}

// newSchema chooses the columns. In a table, an empty name stands for a column without content.
func newSchema(names []string, options InputOptions) (*schema, error) {
	s := &schema{names: names, valueIndex: noColumn, encodingIndex: noColumn, isBase64: options.IsBase64}
	for _, keyName := range options.listKeyColumns() {
		index, err := findColumn(names, keyName)
		switch {
		case err != nil:
			return nil, err
		case index == noColumn:
			return nil, fmt.Errorf("there is no column %q among %.40q; name the key's column with --key-column", keyName, names)
		case slices.Contains(s.keyIndexes, index):
			return nil, fmt.Errorf("--key-column names column %q twice", names[index])
		}
		s.keyIndexes, s.keyParts = append(s.keyIndexes, index), append(s.keyParts, nil)
	}
	if !options.IsWholeRow {
		if err := s.chooseValueColumn(options); err != nil {
			return nil, err
		}
	}
	if s.isBase64 && s.valueIndex == noColumn {
		return nil, fmt.Errorf("--encoding base64 needs a value column among %.40q; name it with --value-column", names)
	}
	return s, nil
}

func (s *schema) chooseValueColumn(options InputOptions) error {
	valueName := cmp.Or(options.ValueColumn, columnValue)
	valueIndex, err := findColumn(s.names, valueName)
	if err != nil {
		return err
	}
	// Only beside the column "key" can a column describe the row, as in an item of the HTTP API. In any other table it is data.
	hasItemKey := len(s.keyIndexes) == 1 && normalizeName(s.names[s.keyIndexes[0]]) == columnKey
	var otherNames []string
	for i, name := range s.names {
		isMetadata := hasItemKey && (normalizeName(name) == columnEncoding || options.isJSON && name == columnTimestamp)
		if !slices.Contains(s.keyIndexes, i) && i != valueIndex && !isMetadata && (name != "" || options.isJSON) {
			otherNames = append(otherNames, name)
		}
	}
	switch {
	case valueIndex != noColumn && (len(otherNames) == 0 || normalizeName(options.ValueColumn) == columnValue):
		s.valueIndex, s.isEncodingData = valueIndex, !hasItemKey
		if s.encodingIndex, err = findColumn(s.names, columnEncoding); slices.Contains(s.keyIndexes, s.encodingIndex) {
			s.encodingIndex = noColumn
		}
		return err
	case valueIndex != noColumn && options.ValueColumn != "":
		s.valueIndex = valueIndex
	case valueIndex != noColumn:
		return fmt.Errorf("there is a column %q, and also %.40q; pass --value-column %q to store only that column, or --whole-row to store all as JSON",
			s.names[valueIndex], otherNames, s.names[valueIndex])
	case options.ValueColumn != "" || len(otherNames) == 0:
		return fmt.Errorf("there is no column %q among %.40q; name the value's column with --value-column", valueName, s.names)
	}
	return nil
}

// buildRow returns the row of keyParts and value. It decodes them if the options or the row's encoding cell say base64.
func (s *schema) buildRow(value, encoding []byte) (row Row, err error) {
	isBase64 := strings.EqualFold(string(encoding), "base64")
	if isBase64 && s.isEncodingData && !s.isBase64 {
		return Row{}, errors.New("encoding is base64; pass --encoding base64 to decode every key and value, or --whole-row to store the row as it is")
	}
	if !isBase64 && len(encoding) > 0 && !s.isEncodingData {
		return Row{}, fmt.Errorf("encoding is %.40q, expected base64 or nothing", encoding)
	}
	if isBase64 || s.isBase64 {
		for i, part := range s.keyParts {
			if s.key, err = base64.StdEncoding.AppendDecode(s.key[:0], part); err != nil {
				return Row{}, fmt.Errorf("key %.40q: %w", part, err)
			}
			s.keyParts[i] = append(part[:0], s.key...)
		}
		if s.decodedValue, err = base64.StdEncoding.AppendDecode(s.decodedValue[:0], value); err != nil {
			return Row{}, fmt.Errorf("value %.40q: %w", value, err)
		}
		value = s.decodedValue
	}
	s.key = appendKey(s.key[:0], s.keyParts)
	return Row{Key: s.key, Value: value}, nil
}

func (s *schema) describeColumns() string {
	keyNames := make([]string, len(s.keyIndexes))
	for i, index := range s.keyIndexes {
		keyNames[i] = strconv.Quote(s.names[index])
	}
	valueSource := "as a JSON object of the whole row"
	if s.valueIndex != noColumn {
		valueSource = "from " + strconv.Quote(s.names[s.valueIndex])
	}
	return fmt.Sprintf("key from %s, value %s", strings.Join(keyNames, " and "), valueSource)
}

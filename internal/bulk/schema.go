package bulk

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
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
	names    []string
	keyIndex int
	// valueIndex is noColumn if the value is a JSON object of the whole row.
	valueIndex int
	// encodingIndex is the column that may mark a row as base64, or noColumn.
	encodingIndex int
	isBase64      bool

	decodedKey, decodedValue []byte
}

// normalizeName makes "Shipment ID", "shipment_id" and "shipmentId" equal.
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// findColumn returns the index of the only one of names that matches name, or noColumn.
func findColumn(names []string, name string) (int, error) {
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

// newSchema chooses the columns. An empty name stands for a column without content.
func newSchema(names []string, options InputOptions) (*schema, error) {
	s := &schema{names: names, valueIndex: noColumn, encodingIndex: noColumn, isBase64: options.IsBase64}
	keyName := cmp.Or(options.KeyColumn, columnKey)
	var err error
	if s.keyIndex, err = findColumn(names, keyName); err != nil {
		return nil, err
	}
	if s.keyIndex == noColumn {
		return nil, fmt.Errorf("there is no column %q among %.40q; name the key's column with --key-column", keyName, names)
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
	var otherNames []string
	for i, name := range s.names {
		if i != s.keyIndex && i != valueIndex && !slices.Contains([]string{"", columnEncoding, columnTimestamp}, normalizeName(name)) {
			otherNames = append(otherNames, name)
		}
	}
	switch {
	case valueIndex != noColumn && len(otherNames) == 0:
		s.valueIndex = valueIndex
		s.encodingIndex, err = findColumn(s.names, columnEncoding)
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

// decodeRow returns row with its key and value decoded, if the options or its encoding cell say base64.
func (s *schema) decodeRow(row Row, encoding []byte) (Row, error) {
	isBase64 := strings.EqualFold(string(encoding), "base64")
	if !isBase64 && len(encoding) > 0 {
		return row, fmt.Errorf("encoding is %.40q, expected base64 or nothing", encoding)
	}
	if !isBase64 && !s.isBase64 {
		return row, nil
	}
	var err error
	if s.decodedKey, err = base64.StdEncoding.AppendDecode(s.decodedKey[:0], row.Key); err != nil {
		return row, fmt.Errorf("key %.40q: %w", row.Key, err)
	}
	if s.decodedValue, err = base64.StdEncoding.AppendDecode(s.decodedValue[:0], row.Value); err != nil {
		return row, fmt.Errorf("value %.40q: %w", row.Value, err)
	}
	row.Key, row.Value = s.decodedKey, s.decodedValue
	return row, nil
}

func (s *schema) describeColumns() string {
	if s.valueIndex == noColumn {
		return fmt.Sprintf("key from %q, value as a JSON object of the whole row", s.names[s.keyIndex])
	}
	return fmt.Sprintf("key from %q, value from %q", s.names[s.keyIndex], s.names[s.valueIndex])
}

package datadir

import (
	"slices"
	"strings"
	"sync/atomic"
)

// StringList is a durable list of strings without line breaks, which is empty while its file is absent.
// Its writes must not be concurrent. Its reads are safe for concurrent use.
type StringList struct {
	directory *Directory
	path      string
	values    atomic.Pointer[[]string]
}

func (l *StringList) loadValues(directory *Directory, path string) error {
	content, err := readIfPresent(path)
	l.directory, l.path = directory, path
	l.values.Store(new(strings.FieldsFunc(string(content), func(character rune) bool { return character == '\n' })))
	return err
}

// GetValues returns a slice that the caller must not modify.
func (l *StringList) GetValues() []string { return *l.values.Load() }

// ContainsValue reports whether the list has value.
func (l *StringList) ContainsValue(value string) bool { return slices.Contains(l.GetValues(), value) }

// AddValue durably appends value, unless the list has it.
func (l *StringList) AddValue(value string) error {
	if l.ContainsValue(value) {
		return nil
	}
	return l.SetValues(append(slices.Clip(l.GetValues()), value)...)
}

// SetValues durably replaces the list.
func (l *StringList) SetValues(values ...string) error {
	if slices.Equal(values, l.GetValues()) {
		return nil
	}
	err := l.directory.runRequiredWrite(func() error { return writeChecksummed(l.path, []byte(strings.Join(values, "\n"))) })
	if err == nil {
		l.values.Store(&values)
	}
	return err
}

package logindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	segmentBytes = 64 << 20
	// writeBytes is the unit of a direct write.
	writeBytes = 1 << 20
	// A stored value starts with one of these. An address is followed by its offset, length and checksum.
	tagInline, tagAddress = 0, 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// offset counts the bytes before a position of a Log.
type offset uint64

// Log stands for the Raft log: it is written once, past the page cache, and removed in whole segments.
type Log struct {
	directory string
	// segments holds the mappings of the files, and nil for removed ones.
	segments [][]byte
	file     *os.File
	pending  []byte
	end      offset
	scratch  []byte
}

// NewLog returns an empty log in directory.
func NewLog(directory string) (*Log, error) {
	pending, err := unix.Mmap(-1, 0, writeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	return &Log{directory: directory, pending: pending}, err
}

// Append adds an entry. It returns the value to store in the generations, which is valid until the next call.
func (l *Log) Append(key, value []byte) (address []byte, err error) {
	if int(l.end%writeBytes)+len(key)+len(value) >= writeBytes {
		err = l.WritePending()
	}
	l.end += offset(copy(l.pending[l.end%writeBytes:], key))
	address = binary.LittleEndian.AppendUint64(append(l.scratch[:0], tagAddress), uint64(l.end))
	address = binary.LittleEndian.AppendUint32(address, uint32(len(value)))
	l.scratch = binary.LittleEndian.AppendUint32(address, crc32.Checksum(value, castagnoli))
	l.end += offset(copy(l.pending[l.end%writeBytes:], value))
	return l.scratch, err
}

// WritePending makes all entries readable.
func (l *Log) WritePending() error {
	start := l.end - l.end%writeBytes
	if start%segmentBytes == 0 {
		if err := l.addSegment(); err != nil {
			return err
		}
	}
	l.end = start + writeBytes
	_, err := l.file.WriteAt(l.pending, int64(start%segmentBytes))
	return err
}

func (l *Log) getPath(index int) string { return filepath.Join(l.directory, fmt.Sprint(index, ".log")) }

func (l *Log) addSegment() (err error) {
	if l.file != nil {
		if err := l.file.Close(); err != nil {
			return err
		}
	}
	if l.file, err = os.OpenFile(l.getPath(len(l.segments)), os.O_CREATE|os.O_RDWR|unix.O_DIRECT, 0o600); err != nil {
		return err
	}
	segment, err := unix.Mmap(int(l.file.Fd()), 0, segmentBytes, unix.PROT_READ, unix.MAP_SHARED)
	l.segments = append(l.segments, segment)
	return errors.Join(err, l.file.Truncate(segmentBytes), unix.Madvise(segment, unix.MADV_RANDOM))
}

// ReadValue returns the user's value for a stored one.
func (l *Log) ReadValue(stored []byte) []byte {
	if stored[0] == tagInline {
		return stored[1:]
	}
	at := offset(binary.LittleEndian.Uint64(stored[1:]))
	value := l.segments[at/segmentBytes][at%segmentBytes:][:binary.LittleEndian.Uint32(stored[9:])]
	if crc32.Checksum(value, castagnoli) != binary.LittleEndian.Uint32(stored[13:]) {
		panic(fmt.Sprintf("logindex: the value at offset %d is corrupt", at))
	}
	return value
}

// ResolveValue is a history.Config.ResolveValue.
func (l *Log) ResolveValue(stored []byte) []byte {
	l.scratch = append(append(l.scratch[:0], tagInline), l.ReadValue(stored)...)
	return l.scratch
}

// LoadSegments reads the log in order, because a merge is about to visit it in the order of the keys.
func (l *Log) LoadSegments() (err error) {
	for _, segment := range l.segments {
		if segment != nil {
			err = errors.Join(err, unix.Madvise(segment, unix.MADV_SEQUENTIAL), unix.Madvise(segment, unix.MADV_POPULATE_READ), unix.Madvise(segment, unix.MADV_RANDOM))
		}
	}
	return err
}

// RemoveSegments frees all that is written. No generation may be left.
func (l *Log) RemoveSegments() (err error) {
	for index, segment := range l.segments {
		if segment != nil {
			err, l.segments[index] = errors.Join(err, unix.Munmap(segment), os.Remove(l.getPath(index))), nil
		}
	}
	l.end = offset(len(l.segments)) * segmentBytes
	return err
}

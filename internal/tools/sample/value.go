package sample

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

// WriterID identifies one load generator in one run. Zero is the loader.
type WriterID uint32

// WriteID identifies one write. The zero value marks the values that Load writes.
type WriteID struct {
	Writer   WriterID
	Sequence uint32
}

// String formats the ID as writer/sequence.
func (id WriteID) String() string { return fmt.Sprintf("%08x/%d", id.Writer, id.Sequence) }

// A value is ASCII text that ends in a tag. The tag is the base64 encoding of the WriteID and of a
// checksum over the key, the text before the tag and the WriteID.
const (
	// MinValueBytes is the size of the tag.
	MinValueBytes = 16
	rawTagBytes   = 12
	alphabet      = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	statuses      = [...]string{"booked", "in_transit", "at_customs", "delivered"}
	ports         = [...]string{"Houston", "Rotterdam", "Oakland", "Hamburg", "Savannah", "Antwerp", "Seattle", "Valencia"}
)

// AppendValue appends the value that the write id stores under key. It has max(size, MinValueBytes)
// bytes: a status, two ports, a reference with six bits of entropy per byte, and the tag.
func AppendValue(buffer, key []byte, id WriteID, size int) []byte {
	start := len(buffer)
	textEnd := start + max(size-MinValueBytes, 0)
	random := splitMix(uint64(id.Writer)<<32 | uint64(id.Sequence))
	random = splitMix(random.generateBits() ^ uint64(crc32.Checksum(key, checksumTable)))

	choice := random.generateBits()
	origin := choice % uint64(len(ports))
	destination := (origin + 1 + choice>>8%uint64(len(ports)-1)) % uint64(len(ports))
	buffer = slices.Grow(buffer, size)
	for _, word := range [...]string{statuses[choice>>32%uint64(len(statuses))], " from ", ports[origin], " to ", ports[destination], " ref "} {
		buffer = append(buffer, word...)
	}
	buffer = random.appendText(buffer, textEnd-len(buffer))[:textEnd]

	var tag [rawTagBytes]byte
	binary.BigEndian.PutUint32(tag[0:], uint32(id.Writer))
	binary.BigEndian.PutUint32(tag[4:], id.Sequence)
	binary.BigEndian.PutUint32(tag[8:], computeChecksum(key, buffer[start:], id))
	return base64.RawURLEncoding.AppendEncode(buffer, tag[:])
}

// ParseValue returns the write that produced value. It returns false unless value is
// an intact result of AppendValue for key.
func ParseValue(key, value []byte) (WriteID, bool) {
	textBytes := len(value) - MinValueBytes
	if textBytes < 0 {
		return WriteID{}, false
	}
	var tag [MinValueBytes]byte
	if size, err := base64.RawURLEncoding.Decode(tag[:], value[textBytes:]); err != nil || size != rawTagBytes {
		return WriteID{}, false
	}
	id := WriteID{Writer: WriterID(binary.BigEndian.Uint32(tag[0:])), Sequence: binary.BigEndian.Uint32(tag[4:])}
	return id, binary.BigEndian.Uint32(tag[8:]) == computeChecksum(key, value[:textBytes], id)
}

func computeChecksum(key, text []byte, id WriteID) uint32 {
	seed := splitMix(uint64(id.Writer)<<32 | uint64(id.Sequence))
	return crc32.Update(crc32.Update(uint32(seed.generateBits()), checksumTable, key), checksumTable, text)
}

// splitMix is the state of a SplitMix64 generator. Unlike those of math/rand, its output is
// well mixed for consecutive seeds.
type splitMix uint64

func (s *splitMix) generateBits() uint64 {
	*s += 0x9e3779b97f4a7c15
	bits := uint64(*s)
	bits = (bits ^ bits>>30) * 0xbf58476d1ce4e5b9
	bits = (bits ^ bits>>27) * 0x94d049bb133111eb
	return bits ^ bits>>31
}

// appendText appends size pseudo-random characters, or none if size is negative.
func (s *splitMix) appendText(buffer []byte, size int) []byte {
	const charactersPerWord = 10
	for ; size > 0; size -= charactersPerWord {
		bits := s.generateBits()
		for range min(size, charactersPerWord) {
			buffer = append(buffer, alphabet[bits%64])
			bits /= 64
		}
	}
	return buffer
}

package raftlog

import "sync"

// Blocks are stored in sectors that each end with a tag and a checksum. The tag is the low half of the segment's marker.
// Unused space is formatted: it holds intact sectors with another tag.
//
// A power loss leaves each sector of a write new, as it was, or new only at its start. So a torn block has a sector that still ends
// as an unused one, and a damaged block has none, even if it was overwritten with zeros (journal/write-cost.md).
const (
	sectorBytes     = 512
	tagBytes        = 4
	sectorDataBytes = sectorBytes - tagBytes - checksumBytes
	// unusedTag is that of no segment, because markers are odd.
	unusedTag = 0
)

// getUnusedSectors returns maxFillBytes of page-aligned sectors with unusedTag, which all logs share.
var getUnusedSectors = sync.OnceValue(func() []byte {
	sectors := allocatePages(maxFillBytes)
	encodeSectors(sectors, 0, unusedTag)
	return sectors
})

// getEncodedSize returns the size of the sectors that hold dataBytes.
func getEncodedSize(dataBytes int) int {
	return (dataBytes + sectorDataBytes - 1) / sectorDataBytes * sectorBytes
}

// encodeSectors distributes the first dataBytes of buffer over its sectors, in place.
func encodeSectors(buffer []byte, dataBytes int, tag uint32) {
	for index := len(buffer)/sectorBytes - 1; index >= 0; index-- {
		data := buffer[index*sectorBytes:][:sectorDataBytes]
		clear(data[copy(data, buffer[min(index*sectorDataBytes, dataBytes):dataBytes]):])
		appendChecksum(byteOrder.AppendUint32(data, tag))
	}
}

// decodeSectors reverses encodeSectors. It returns false unless all sectors are intact and have the given tag.
func decodeSectors(buffer []byte, tag uint32) bool {
	for index := range len(buffer) / sectorBytes {
		sector := buffer[index*sectorBytes:][:sectorBytes]
		if !hasValidChecksum(sector) || getSectorTag(sector) != tag {
			return false
		}
		copy(buffer[index*sectorDataBytes:], sector[:sectorDataBytes])
	}
	return true
}

func getSectorTag(sector []byte) uint32 { return byteOrder.Uint32(sector[sectorDataBytes:]) }

//go:build race

package bufferpool

// poisonByte makes a length field too large, and is not valid UTF-8.
const poisonByte = 0xfd

// PoisonBuffer marks the end of the lifetime of buffer's content, before its memory is reused.
// With the race detector it overwrites the content, so that a remaining alias always reads wrong data.
func PoisonBuffer(buffer []byte) {
	if len(buffer) == 0 {
		return
	}
	buffer[0] = poisonByte
	for filledBytes := 1; filledBytes < len(buffer); filledBytes *= 2 {
		copy(buffer[filledBytes:], buffer[:filledBytes])
	}
}

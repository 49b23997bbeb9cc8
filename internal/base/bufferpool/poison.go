package bufferpool

import "testing"

// poisonByte makes a length field too large, and is not valid UTF-8.
const poisonByte = 0xfd

// PoisonBuffer marks the end of the lifetime of buffer's content, before its memory is reused.
// In a test binary it overwrites the content, so that a remaining alias always reads wrong data. Otherwise it does nothing.
func PoisonBuffer(buffer []byte) {
	if !isPoisoningEnabled || len(buffer) == 0 {
		return
	}
	fillWithPoison(buffer)
}

var isPoisoningEnabled = testing.Testing()

func fillWithPoison(buffer []byte) {
	buffer[0] = poisonByte
	for filledBytes := 1; filledBytes < len(buffer); filledBytes *= 2 {
		copy(buffer[filledBytes:], buffer[:filledBytes])
	}
}

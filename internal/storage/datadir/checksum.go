package datadir

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/tidemark-db/tidemark/internal/base/atomicfile"
)

func formatChecksum(content []byte) string {
	return fmt.Sprintf("tidemark crc32 %08x", crc32.ChecksumIEEE(content))
}

// writeChecksummed atomically replaces a file with a checksum line followed by content.
func writeChecksummed(path string, content []byte) error {
	return atomicfile.Replace(path, append([]byte(formatChecksum(content)+"\n"), content...), 0o600)
}

func readChecksummed(path string) ([]byte, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	firstLine, content, _ := bytes.Cut(file, []byte("\n"))
	if expected := formatChecksum(content); string(firstLine) != expected {
		return nil, fmt.Errorf("%s is corrupt: its first line is %.40q, expected %q; %s", path, firstLine, expected, recoveryAdvice)
	}
	return content, nil
}

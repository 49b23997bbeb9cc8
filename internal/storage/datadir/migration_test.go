package datadir

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestFirstFormatKeepsItsVersionWithoutSpaceForTheMigration(t *testing.T) {
	path := createJoinedDirectory(t)
	identityPath := path + "/identity"
	identity, _, readErr := readIdentity(identityPath)
	content, encodeErr := json.Marshal(identityFile{FormatVersion: 1, Identity: identity})
	space, err := (&Directory{path: path}).MeasureSpace()
	requireSuccess(t, readErr, encodeErr, err, writeChecksummed(identityPath, content))

	for _, filePath := range []string{path + "/store/engine/data", path + "/store/log/data"} {
		requireSuccess(t, os.Truncate(filePath, int64(space.TotalBytes)+1)) // The file is sparse.
		_, openErr := Open(path, "east")
		if _, version, _ := readIdentity(identityPath); version != 1 || !strings.Contains(fmt.Sprint(openErr), "bytes of free space") {
			t.Fatalf("Open returned %v and left format version %d, expected a lack of space and version 1", openErr, version)
		}
		requireSuccess(t, os.Truncate(filePath, 0))
	}
	openDirectory(t, path)
}

package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/atomicfile"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func requireSuccess(t *testing.T, errs ...error) {
	t.Helper()
	testkit.RequireNoError(t, errors.Join(errs...))
}

func openDirectory(t *testing.T, path string) *Directory {
	t.Helper()
	directory, err := Open(path, "east")
	requireSuccess(t, err)
	t.Cleanup(func() { _ = directory.Close() })
	return directory
}

func writeStore(t *testing.T, directory *Directory) {
	t.Helper()
	for _, path := range []string{directory.GetEnginePath(), directory.GetLogPath(), directory.GetSystemLogPath()} {
		requireSuccess(t, os.MkdirAll(path, directoryMode), os.WriteFile(filepath.Join(path, "data"), nil, 0o600))
	}
}

// createJoinedDirectory returns the path of a closed directory of node 7.
func createJoinedDirectory(t *testing.T) string {
	t.Helper()
	directory := openDirectory(t, t.TempDir())
	writeStore(t, directory)
	requireSuccess(t, directory.WriteNodes([]byte("records")), directory.CommitJoin("cluster", 7, "east"), directory.Close())
	return directory.path
}

func TestIdentitySurvivesRestart(t *testing.T) {
	directory := openDirectory(t, createJoinedDirectory(t))
	identity := directory.GetIdentity()
	nodes, err := directory.ReadNodes()
	if identity.ClusterID != "cluster" || identity.NodeID != 7 || identity.StoreID == [16]byte{} || string(nodes) != "records" || err != nil {
		t.Errorf("identity is %+v and nodes are %q (error %v)", identity, nodes, err)
	}
	if _, err := Open(directory.path, "east"); !errors.Is(err, atomicfile.ErrLocked) {
		t.Errorf("error of a second Open is %v, expected %v", err, atomicfile.ErrLocked)
	}
}

func TestOpenRefusesDamagedDirectory(t *testing.T) {
	for expected, damage := range map[string]func(path string) error{
		"log of node 7 is missing or empty":    func(path string) error { return os.RemoveAll(path + "/store/log") },
		"engine of node 7 is missing or empty": func(path string) error { return os.Remove(path + "/store/engine/data") },
		`no "identity" file`:                   func(path string) error { return os.Remove(path + "/identity") },
		"format version 99": func(path string) error {
			return writeChecksummed(path+"/identity", []byte(`{"format_version": 99, "node_id": "changed type"}`))
		},
		`"ballast" but no "identity" file`: func(path string) error { return os.Rename(path+"/identity", path+"/ballast") },
		`region "west"`: func(path string) error {
			return writeIdentity(path+"/identity", Identity{NodeID: 7, Region: "west"}, clusterversion.First)
		},
		"identity is corrupt": func(path string) error {
			content, err := os.ReadFile(path + "/identity")
			return errors.Join(err, os.WriteFile(path+"/identity", bytes.Replace(content, []byte(`"node_id":7`), []byte(`"node_id":8`), 1), 0o600))
		},
		"is not a Tidemark data directory": func(path string) error {
			return errors.Join(os.RemoveAll(path), os.MkdirAll(path+"/photos", directoryMode))
		},
	} {
		path := createJoinedDirectory(t)
		requireSuccess(t, damage(path))
		if _, err := Open(path, "east"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestResetIdentityKeepsClusterAndData(t *testing.T) {
	directory := openDirectory(t, createJoinedDirectory(t))
	former := directory.GetIdentity()
	requireSuccess(t, directory.ResetIdentity(), directory.Close())
	identity := openDirectory(t, directory.path).GetIdentity()
	if identity.ClusterID != former.ClusterID || identity.NodeID != 0 || identity.StoreID == former.StoreID {
		t.Errorf("identity is %+v after %+v", identity, former)
	}
	if kept, _ := filepath.Glob(directory.path + "/set-aside-node-7-*/engine/data"); len(kept) != 1 {
		t.Errorf("files set aside are %q, expected one", kept)
	}
}

func TestInterruptedJoinStartsOverWithSameStoreID(t *testing.T) {
	directory := openDirectory(t, t.TempDir())
	writeStore(t, directory)
	requireSuccess(t, directory.Close())
	if reopened := openDirectory(t, directory.path); reopened.GetIdentity() != directory.GetIdentity() {
		t.Errorf("identity is %+v, expected %+v", reopened.GetIdentity(), directory.GetIdentity())
	}
	if _, err := os.Stat(directory.GetEnginePath()); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the partial engine is still in use (error %v)", err)
	}
}

func TestOnlyConvertRaisesFormatVersions2To7(t *testing.T) {
	for _, formerVersion := range []clusterversion.Version{2, 3, 4, 5, 6, 7} {
		path := createJoinedDirectory(t)
		expected, _, err := readIdentity(path + "/identity")
		requireSuccess(t, err)
		content, err := json.Marshal(identityFile{formerVersion, expected})
		requireSuccess(t, err, writeChecksummed(path+"/identity", content))
		directory := openDirectory(t, path)
		requireSuccess(t, directory.WritePlan([]byte("staged")))
		if formerVersion < clusterversion.First {
			convertErr := directory.Convert()
			if _, version, _ := readIdentity(path + "/identity"); convertErr == nil || version != formerVersion {
				t.Errorf("Convert returned %v and left version %d with a staged plan, expected an error and %d", convertErr, version, formerVersion)
			}
			requireSuccess(t, directory.RemovePlan())
		} else if version := directory.GetVersion(); version != formerVersion {
			t.Errorf("the version before Convert is %d, expected %d", version, formerVersion)
		}
		requireSuccess(t, directory.Convert(), directory.Close())
		if actual, version, err := readIdentity(path + "/identity"); err != nil || version != 8 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("the identity is %+v in version %d, with error %v; expected %+v in version 8", actual, version, err, expected)
		}
	}
}

package discovery

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestClusterBelowTheOldestVersionIsRefused(t *testing.T) {
	const finalizeAdvice = `run all nodes on release 0.6 and run "tidemark upgrade finalize"`
	s := &Service{config: Config{Versions: clusterversion.NewVolatileTracker()}}
	for name, test := range map[string]struct {
		clusterID       string
		versions        clusterversion.Range
		expectedMessage string
	}{
		"release 0.3":              {"c", clusterversion.Range{}, "stop every node of the older release"},
		"release 0.5":              {"c", clusterversion.Range{Min: 7, Max: 7}, finalizeAdvice},
		"release 0.6, unfinalized": {"c", clusterversion.Range{Min: 7, Max: 8}, finalizeAdvice},
		"release 0.6, finalized":   {"c", clusterversion.Range{Min: 8, Max: 8}, ""},
		"release 0.6, before init": {"", clusterversion.Range{Min: 6, Max: 8}, ""},
	} {
		err := s.checkProbedVersions("other:7400", &tidemarkv1.ProbeResponse{ClusterId: test.clusterID, Versions: test.versions.ToProto()})
		if (err == nil) != (test.expectedMessage == "") || err != nil && !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expectedMessage)
		}
	}
}

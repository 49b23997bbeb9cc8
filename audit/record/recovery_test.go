package record

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/tidemark-db/tidemark/audit/history"
)

// requestFilter reports whether the node with id refuses the get with query.
type requestFilter func(id history.NodeID, query url.Values) bool

// startMockCluster starts four ready nodes. A padding range and a history range each have the voters 1 to 3 and the learner 4.
func startMockCluster(t *testing.T, isRefused requestFilter) *recorder {
	t.Helper()
	const ranges = `{"ranges":[{"end":"padding/5","replicas":[1,2,3],"learners":[4]},{"start":"padding/5","replicas":[1,2,3],"learners":[4]}]}`
	r := &recorder{
		cluster: &cluster{}, httpClient: &http.Client{}, endpoints: map[target]endpoint{}, keys: []string{keyPrefix + "0"},
		history: history.History{Nodes: make([]history.Node, 4), Boundaries: map[string]history.Instant{}},
	}
	for index := range history.NodeIndex(len(r.history.Nodes)) {
		id := history.NodeID(index + 1)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body := fmt.Sprintf(`{"status":{"node":{"id":%d}},"system":{}}`, id)
			switch {
			case request.URL.Path == "/v1/ranges":
				body = ranges
			case request.URL.Path == "/v1/get" && isRefused(id, request.URL.Query()):
				writer.WriteHeader(http.StatusConflict)
				body = `{"error":{"code":"not_closed"}}`
			}
			_, _ = writer.Write([]byte(body))
		}))
		t.Cleanup(server.Close)
		r.cluster.Nodes = append(r.cluster.Nodes, &node{HTTPAddress: server.Listener.Addr().String()})
		r.endpoints[selectHTTP(index)] = httpEndpoint{r, index}
	}
	return r
}

func TestRecoveryRequiresEveryVoterOfEveryRange(t *testing.T) {
	isPadding := func(query url.Values) bool { return query.Get("key") < "padding/5" }
	for name, test := range map[string]struct {
		isRefused   requestFilter
		isRecovered bool
	}{
		"the learner lags":                     {func(id history.NodeID, _ url.Values) bool { return id == 4 }, true},
		"a voter lags, and the learner serves": {func(id history.NodeID, _ url.Values) bool { return id == 3 }, false},
		"a voter lags in the padding range":    {func(id history.NodeID, query url.Values) bool { return id >= 3 && isPadding(query) }, false},
		"the padding range has no strong read": {func(_ history.NodeID, query url.Values) bool { return isPadding(query) && !query.Has("staleness") }, false},
	} {
		r := startMockCluster(t, test.isRefused)
		if err := r.verifyRecovered(); (err == nil) != test.isRecovered {
			t.Errorf("%s: got error %v; expected recovery to be %t", name, err, test.isRecovered)
		}
		for _, read := range r.history.Reads {
			if read.Keys[0] != r.keys[0] {
				t.Errorf("%s: recorded a read of %q, which is outside the history", name, read.Keys)
			}
		}
	}
}

func TestRecoveryRequiresAVoterInEveryRegion(t *testing.T) {
	r := startMockCluster(t, func(history.NodeID, url.Values) bool { return false })
	r.cluster.Nodes[3].Region = "west"
	if err := r.verifyRecovered(); err == nil {
		t.Error("got no error; expected one, because the region west has only a learner")
	}
}

package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

// timeParameters select a read's timestamp, and exclude each other.
var timeParameters = []string{"staleness", "timestamp", "max_staleness", "min_timestamp"}

// dataParameters are not options. An empty bound of a read is an open one.
var dataParameters = []string{"key", "prefix", "start", "end"}

// The parameters of each endpoint.
var (
	writeParameters = []string{"encoding", "timeout"}
	readParameters  = slices.Concat(timeParameters, []string{"route", "trust_lease"}, writeParameters)
	getParameters   = slices.Concat([]string{"key"}, readParameters)
	scanParameters  = slices.Concat([]string{"prefix", "start", "end", "limit", "cursor", "reverse", "keys_only"}, readParameters)
	countParameters = slices.Concat([]string{"prefix", "start", "end"}, readParameters)
)

// newEmptyOptionError is for an option whose default would change the data that a request writes or returns.
func newEmptyOptionError(name string) error {
	return newArgumentError("%s is empty; give it a value, or omit it", name)
}

// maxTimeout bounds how long a request can hold its resources.
const maxTimeout = 10 * time.Minute

// query is a request's parameters. After the first failure, err is set and accessors return zero values.
type query struct {
	// parameters has all but "key", and is short enough for a linear search.
	parameters []parameter
	keyTexts   []string
	encoding   Encoding
	timeout    time.Duration
	// timeOfDayOffset is subtracted from each RFC 3339 time but a version.
	timeOfDayOffset time.Duration
	// timesOfDay describes the fields of a write.
	timesOfDay WriteTimesOfDay
	err        error

	// These arrays hold the slices of a get of one key, which saves it three allocations.
	firstParameters [4]parameter
	firstKeyTexts   [1]string
	firstKeys       [1][]byte
}

type parameter struct{ name, value string }

func (q *query) findParameter(name string) int {
	return slices.IndexFunc(q.parameters, func(p parameter) bool { return p.name == name })
}

func (q *query) hasParameter(name string) bool { return q.findParameter(name) >= 0 }

func (q *query) getText(name string) string {
	if index := q.findParameter(name); index >= 0 {
		return q.parameters[index].value
	}
	return ""
}

// parseQuery refuses parameters that are not known, and repeated ones other than "key".
func parseQuery(r *http.Request, known []string) *query {
	q := &query{}
	q.parameters, q.keyTexts = q.firstParameters[:0], q.firstKeyTexts[:0]
	// url.ParseQuery refuses more than 10,000 parameters, which the largest request has.
	for pair := range strings.SplitSeq(r.URL.RawQuery, "&") {
		escapedName, escapedValue, _ := strings.Cut(pair, "=")
		name, nameErr := url.QueryUnescape(escapedName)
		value, valueErr := url.QueryUnescape(escapedValue)
		switch {
		case pair == "":
		case nameErr != nil || valueErr != nil:
			q.recordError(newArgumentError("parameter %.64q has a malformed percent escape", pair))
		case !slices.Contains(known, name):
			q.recordError(newArgumentError("parameter %.64q is not known, expected one of %s", name, cmp.Or(strings.Join(known, ", "), "none")))
		case q.hasParameter(name):
			q.recordError(newArgumentError("parameter %s is repeated", name))
		case value == "" && !slices.Contains(dataParameters, name):
			q.recordError(newEmptyOptionError(name))
		case name != "key":
			q.parameters = append(q.parameters, parameter{name, value})
		case len(q.keyTexts) == meta.MaxRequestKeys:
			q.recordError(newArgumentError("request has %d keys or more, expected at most %d", meta.MaxRequestKeys+1, meta.MaxRequestKeys))
		default:
			q.keyTexts = append(q.keyTexts, value)
		}
		if q.err != nil {
			return q
		}
	}
	q.parseCommonParameters()
	return q
}

func (q *query) parseCommonParameters() {
	var err error
	q.encoding, err = ParseEncoding(q.getText("encoding"))
	q.recordError(err)
	if q.timeout = q.getDuration("timeout"); q.hasParameter("timeout") && (q.timeout <= 0 || q.timeout > maxTimeout) {
		q.recordError(newArgumentError("timeout is %s, expected above 0 and at most %s", q.timeout, maxTimeout))
	}
}

func (q *query) recordError(err error) {
	if q.err == nil {
		q.err = err
	}
}

// newContext applies the parameter "timeout". Without it, the gateway applies its default.
func (q *query) newContext(r *http.Request) context.Context {
	if q.timeout == 0 {
		return r.Context()
	}
	return router.WithTimeout(r.Context(), q.timeout)
}

func (q *query) decodeData(name, text string) []byte {
	data, err := q.encoding.Decode(name, text)
	q.recordError(err)
	return data
}

func (q *query) getDuration(name string) time.Duration {
	if !q.hasParameter(name) {
		return 0
	}
	duration, err := time.ParseDuration(q.getText(name))
	if err != nil || duration < 0 {
		q.recordError(newArgumentError("%s is %.64q, expected a duration such as 3s or 500ms", name, q.getText(name)))
	}
	return duration
}

func (q *query) getBool(name string) bool {
	value, err := strconv.ParseBool(cmp.Or(q.getText(name), "false"))
	if err != nil {
		q.recordError(newArgumentError("%s is %.64q, expected true or false", name, q.getText(name)))
	}
	return value
}

func (q *query) parseTimestamp(name, text string) router.Timestamp {
	// The "+" of a time zone arrives as a space unless it is escaped.
	timestamp, err := hlc.ParseTimestamp(strings.Replace(text, " ", "+", 1))
	if err != nil {
		q.recordError(newArgumentError("%s is %.64q: %v", name, text, err))
	}
	return timestamp
}

// getReadOptions raises a zero to one nanosecond where the Go client would take it for absent.
func (q *query) getReadOptions() router.ReadOptions {
	options := router.ReadOptions{Route: router.Route(q.getText("route")), TrustLease: q.getBool("trust_lease")}
	selected := ""
	for _, name := range timeParameters {
		if !q.hasParameter(name) {
			continue
		}
		if selected != "" {
			q.recordError(newArgumentError("parameters %s and %s exclude each other", selected, name))
		}
		selected = name
	}
	switch selected {
	case "staleness":
		options.Staleness = cmp.Or(q.getDuration(selected), 1)
	case "max_staleness":
		options.MaxStaleness = cmp.Or(q.getDuration(selected), 1)
	case "min_timestamp":
		options.MinTimestamp = cmp.Or(q.parseTime(selected, q.getText(selected)), 1)
	case "timestamp":
		if options.Timestamp = q.parseTime(selected, q.getText(selected)); options.Timestamp == 0 {
			q.recordError(newArgumentError("timestamp is 0, expected a positive value"))
		}
	}
	return options
}

func (q *query) getKeys() [][]byte {
	if len(q.keyTexts) == 0 {
		q.recordError(newArgumentError("parameter key is missing"))
	}
	keys := slices.Grow(q.firstKeys[:0], len(q.keyTexts))
	for _, text := range q.keyTexts {
		keys = append(keys, q.decodeData("key", text))
	}
	return keys
}

func (q *query) getScanRequest() router.ScanRequest {
	if q.hasParameter("prefix") && (q.hasParameter("start") || q.hasParameter("end")) {
		q.recordError(newArgumentError("parameter prefix excludes start and end"))
	}
	request := router.ScanRequest{
		Prefix:   q.decodeData("prefix", q.getText("prefix")),
		Start:    q.decodeData("start", q.getText("start")),
		End:      q.decodeData("end", q.getText("end")),
		Cursor:   q.getText("cursor"),
		Reverse:  q.getBool("reverse"),
		KeysOnly: q.getBool("keys_only"),
	}
	if q.hasParameter("limit") {
		var err error
		if request.Limit, err = strconv.Atoi(q.getText("limit")); err != nil || request.Limit <= 0 {
			q.recordError(newArgumentError("limit is %.64q, expected 1 to %d", q.getText("limit"), router.MaxScanLimit))
		}
	}
	return request
}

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

// The parameters of each endpoint.
var (
	writeParameters = []string{"encoding", "timeout"}
	readParameters  = slices.Concat(timeParameters, []string{"route", "trust_lease"}, writeParameters)
	getParameters   = slices.Concat([]string{"key"}, readParameters)
	scanParameters  = slices.Concat([]string{"prefix", "start", "end", "limit", "cursor"}, readParameters)
)

// maxTimeout bounds how long a request can hold its resources.
const maxTimeout = 10 * time.Minute

// query is a request's parameters. After the first failure, err is set and accessors return zero values.
type query struct {
	values   url.Values
	encoding Encoding
	timeout  time.Duration
	err      error
}

// parseQuery refuses parameters that are not known, and repeated ones other than "key".
func parseQuery(r *http.Request, known []string) *query {
	q := &query{values: url.Values{}}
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
			q.recordError(newArgumentError("parameter %.64q is not known, expected one of %s", name, strings.Join(known, ", ")))
		case name != "key" && q.values.Has(name):
			q.recordError(newArgumentError("parameter %s is repeated", name))
		case len(q.values[name]) == meta.MaxRequestKeys:
			q.recordError(newArgumentError("request has %d keys or more, expected at most %d", meta.MaxRequestKeys+1, meta.MaxRequestKeys))
		default:
			q.values.Add(name, value)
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
	q.encoding, err = ParseEncoding(q.values.Get("encoding"))
	q.recordError(err)
	if q.timeout = q.getDuration("timeout"); q.values.Has("timeout") && (q.timeout <= 0 || q.timeout > maxTimeout) {
		q.recordError(newArgumentError("timeout is %s, expected above 0 and at most %s", q.timeout, maxTimeout))
	}
}

func (q *query) recordError(err error) {
	if q.err == nil {
		q.err = err
	}
}

// newContext applies the parameter "timeout". Without it, the gateway applies its default.
func (q *query) newContext(r *http.Request) (context.Context, context.CancelFunc) {
	if q.timeout == 0 {
		return r.Context(), func() {}
	}
	return context.WithTimeout(r.Context(), q.timeout)
}

func (q *query) decodeData(name, text string) []byte {
	data, err := q.encoding.Decode(name, text)
	q.recordError(err)
	return data
}

func (q *query) getDuration(name string) time.Duration {
	if !q.values.Has(name) {
		return 0
	}
	duration, err := time.ParseDuration(q.values.Get(name))
	if err != nil || duration < 0 {
		q.recordError(newArgumentError("%s is %.64q, expected a duration such as 3s or 500ms", name, q.values.Get(name)))
	}
	return duration
}

func (q *query) getBool(name string) bool {
	value, err := strconv.ParseBool(cmp.Or(q.values.Get(name), "false"))
	if err != nil {
		q.recordError(newArgumentError("%s is %.64q, expected true or false", name, q.values.Get(name)))
	}
	return value
}

func (q *query) parseTimestamp(name, text string) router.Timestamp {
	// The "+" of a time zone arrives as a space unless it is escaped.
	timestamp, err := hlc.ParseTimestamp(strings.Replace(text, " ", "+", 1))
	if err != nil {
		q.recordError(newArgumentError("%s is %.64q, expected Unix nanoseconds or an RFC 3339 time from 1970 to 2262", name, text))
	}
	return timestamp
}

// getReadOptions raises a zero to one nanosecond where the Go client would take it for absent.
func (q *query) getReadOptions() router.ReadOptions {
	options := router.ReadOptions{Route: router.Route(q.values.Get("route")), TrustLease: q.getBool("trust_lease")}
	selected := ""
	for _, name := range timeParameters {
		if !q.values.Has(name) {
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
		options.MinTimestamp = cmp.Or(q.parseTimestamp(selected, q.values.Get(selected)), 1)
	case "timestamp":
		if options.Timestamp = q.parseTimestamp(selected, q.values.Get(selected)); options.Timestamp == 0 {
			q.recordError(newArgumentError("timestamp is 0, expected a positive value"))
		}
	}
	return options
}

func (q *query) getKeys() [][]byte {
	texts := q.values["key"]
	if len(texts) == 0 {
		q.recordError(newArgumentError("parameter key is missing"))
	}
	keys := make([][]byte, len(texts))
	for i, text := range texts {
		keys[i] = q.decodeData("key", text)
	}
	return keys
}

func (q *query) getScanRequest() router.ScanRequest {
	if q.values.Has("prefix") && (q.values.Has("start") || q.values.Has("end")) {
		q.recordError(newArgumentError("parameter prefix excludes start and end"))
	}
	request := router.ScanRequest{
		Prefix: q.decodeData("prefix", q.values.Get("prefix")),
		Start:  q.decodeData("start", q.values.Get("start")),
		End:    q.decodeData("end", q.values.Get("end")),
		Cursor: q.values.Get("cursor"),
	}
	if q.values.Has("limit") {
		var err error
		if request.Limit, err = strconv.Atoi(q.values.Get("limit")); err != nil || request.Limit <= 0 {
			q.recordError(newArgumentError("limit is %.64q, expected 1 to %d", q.values.Get("limit"), router.MaxScanLimit))
		}
	}
	return request
}

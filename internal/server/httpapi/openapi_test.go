package httpapi

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func loadOpenAPI(api *testAPI) *openapi3.T {
	document, err := openapi3.NewLoader().LoadFromData(api.recordResponse("/v1/openapi.json", "").Body.Bytes())
	testkit.RequireNoError(api.t, err)
	testkit.RequireNoError(api.t, document.Validate(api.t.Context()))
	return document
}

// listFields returns the paths of the JSON fields of a type, and of the elements of its lists.
func listFields(structType reflect.Type) (paths []string) {
	for _, field := range reflect.VisibleFields(structType) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if name == "" {
			continue
		}
		paths = append(paths, name)
		if field.Type.Kind() == reflect.Slice && field.Type.Elem().Kind() == reflect.Struct {
			for _, inner := range listFields(field.Type.Elem()) {
				paths = append(paths, name+"."+inner)
			}
		}
	}
	return paths
}

func listProperties(schema *openapi3.Schema) (paths []string) {
	for name, property := range schema.Properties {
		paths = append(paths, name)
		if items := property.Value.Items; items != nil {
			for _, inner := range listProperties(items.Value) {
				paths = append(paths, name+"."+inner)
			}
		}
	}
	return paths
}

func expectSameNames(t *testing.T, subject string, described, handled []string) {
	t.Helper()
	if described, handled = slices.Sorted(slices.Values(described)), slices.Sorted(slices.Values(handled)); !slices.Equal(described, handled) {
		t.Errorf("%s: openapi.yaml has %q, and the code %q", subject, described, handled)
	}
}

func TestOpenAPIMatchesTheHandlers(t *testing.T) {
	document := loadOpenAPI(startAPI(t))
	parameters := map[string][]string{
		"/v1/get": getParameters, "/v1/scan": scanParameters, "/v1/count": countParameters, "/v1/aggregate": aggregateParameters, WatchPath: watchParameters,
	}
	bodies := map[string]any{
		"/v1/put": writeBody{}, "/v1/delete": writeBody{}, batchPath: batchBody{}, commitPath: commitBody{}, "/v1/increment": incrementBody{},
		"/v1/delete-range": deleteRangeBody{}, "/v1/create-hold": createHoldBody{}, "/v1/renew-hold": renewHoldBody{}, "/v1/release-hold": releaseHoldBody{},
	}
	// These fields are decoded only to be refused with a clear message.
	refusedFields := map[string][]string{"/v1/delete": {"value", "ttl", "expires_at"}, "/v1/delete-range": {"request_id"}}
	expectSameNames(t, "paths", slices.Collect(maps.Keys(document.Paths.Map())), ListPaths())
	for _, operation := range operations {
		described := document.Paths.Value(operation.path).GetOperation(operation.method)
		var names []string
		for _, parameter := range described.Parameters {
			names = append(names, parameter.Value.Name)
		}
		if operation.method == http.MethodGet {
			expectSameNames(t, operation.path, names, parameters[operation.path])
			continue
		}
		expectSameNames(t, operation.path, names, writeParameters)
		properties := listProperties(described.RequestBody.Value.Content[jsonContentType].Schema.Value)
		expectSameNames(t, operation.path, append(properties, refusedFields[operation.path]...), listFields(reflect.TypeOf(bodies[operation.path])))
	}
	for name, body := range map[string]any{"Error": errorBody{}, "Hold": holdResponse{}, "WriteResult": writeResponse{}, "BatchResult": batchResult{}} {
		expectSameNames(t, name, listProperties(document.Components.Schemas[name].Value), listFields(reflect.TypeOf(body)))
	}
}

// The description admits unknown members of a reply, so that a generated client accepts those of later releases. This test does not.
func TestRepliesMatchOpenAPI(t *testing.T) {
	api := startAPI(t)
	document := loadOpenAPI(api)
	for _, schema := range document.Components.Schemas {
		schema.Value.AdditionalProperties.Has = new(false)
	}
	checkReply := func(schema *openapi3.SchemaRef, text []byte) {
		var reply any
		testkit.RequireNoError(t, json.Unmarshal(text, &reply))
		if err := schema.Value.VisitJSON(reply); err != nil {
			t.Errorf("%s: %v", text, err)
		}
	}
	for _, request := range []string{
		`/v1/put {"key": "a", "value": "1", "ttl": "1h"}`, `/v1/put {"key": "a", "value": "1", "if_timestamp": "0"}`, `/v1/increment {"key": "n", "delta": 2}`,
		`/v1/write {"writes": [{"key": "b", "value": "2"}, {"key": "a", "is_deleted": true, "if_timestamp": "0"}]}`,
		"/v1/get?key=a&key=n", "/v1/scan?limit=1", "/v1/scan?keys_only=true", "/v1/count", "/v1/get", `/v1/delete {"key": "a"}`,
		"/v1/aggregate", "/v1/aggregate?group_segments=1&values=true",
	} {
		target, body, _ := strings.Cut(request, " ")
		recorder := api.recordResponse(target, body)
		path, _, _ := strings.Cut(target, "?")
		for _, operation := range document.Paths.Value(path).Operations() {
			response := operation.Responses.Status(recorder.Code)
			if response == nil {
				response = operation.Responses.Default()
			}
			checkReply(response.Value.Content[recorder.Header().Get("Content-Type")].Schema, recorder.Body.Bytes())
		}
	}
	lines, err := AppendWatchLines(nil, &router.WatchBatch{IsSnapshot: true, ResolvedTimestamp: 9, Cursor: "c", Changes: []router.Change{
		{Kind: router.ChangePut, Key: []byte("a"), ExpiresAt: 1}, {Kind: router.ChangeExpire, Key: []byte("a")}, {Kind: router.ChangeDeleteRange},
	}}, EncodingText)
	testkit.RequireNoError(t, err)
	for line := range bytes.Lines(lines) {
		checkReply(document.Components.Schemas["WatchLine"], line)
	}
}

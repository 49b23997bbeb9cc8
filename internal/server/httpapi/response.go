// Package httpapi serves the data operations as HTTP and JSON, through a gateway client.
package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/refusals"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
)

const jsonContentType = "application/json"

type errorBody struct {
	Code    meta.Code `json:"code"`
	Message string    `json:"message"`
	// Key is for the condition_failed of a commit. KeyBase64 replaces it if the request's encoding cannot represent the key.
	Key       json.RawMessage `json:"key,omitempty"`
	KeyBase64 []byte          `json:"key_base64,omitempty"`
	// ClosedTimestamp is for not_closed, CurrentTimestamp for condition_failed, and OldestTimestamp for history_collected.
	ClosedTimestamp  string `json:"closed_timestamp,omitempty"`
	CurrentTimestamp string `json:"current_timestamp,omitempty"`
	OldestTimestamp  int64  `json:"oldest_timestamp,omitempty,string"`
	// ExpirationTimestamp is for outcome_unknown.
	ExpirationTimestamp int64 `json:"expiration_timestamp,omitempty,string"`
	// Reason and RetryAfter are for overloaded.
	Reason     meta.Reason `json:"reason,omitempty"`
	RetryAfter string      `json:"retry_after,omitempty"`
}

// encodedKeyError is an error whose key is sent in the encoding of its request.
type encodedKeyError struct {
	error
	encoding Encoding
}

func (e encodedKeyError) Unwrap() error { return e.error }

// WriteError sends err with the HTTP status of its code. An error that is neither a *meta.Error
// nor a gRPC status with such a detail is sent as unavailable.
func WriteError(w http.ResponseWriter, err error) {
	status, body := encodeError(w.Header(), err)
	writeStatusAndJSON(w, status, body)
}

// encodeError also adds the error's fields to header.
func encodeError(header http.Header, err error) (status int, wrapped map[string]errorBody) {
	requestErr := apiconvert.ToUserError(err)
	body := errorBody{Code: requestErr.Code, Message: requestErr.Message}
	switch requestErr.Code {
	case meta.CodeNotClosed:
		body.ClosedTimestamp = requestErr.Timestamp.String()
	case meta.CodeConditionFailed:
		body.CurrentTimestamp = requestErr.Timestamp.String()
		if named, hasEncoding := errors.AsType[encodedKeyError](err); hasEncoding && len(requestErr.Key) > 0 {
			if key, isValid := named.encoding.appendString(nil, requestErr.Key); isValid {
				body.Key = key
			} else {
				body.KeyBase64 = requestErr.Key
			}
		}
	case meta.CodeHistoryCollected:
		body.OldestTimestamp = int64(requestErr.Timestamp)
	case meta.CodeOutcomeUnknown:
		body.ExpirationTimestamp = int64(requestErr.Timestamp)
	case meta.CodeOverloaded:
		refusals.CountError(requestErr)
		body.Reason, body.RetryAfter = requestErr.Reason, requestErr.RetryAfter.String()
		header.Set("Retry-After", strconv.Itoa(max(int(math.Ceil(requestErr.RetryAfter.Seconds())), 1)))
	}
	return apiconvert.GetHTTPStatus(requestErr.Code), map[string]errorBody{"error": body}
}

// WriteJSON sends body with status 200.
func WriteJSON(w http.ResponseWriter, body any) { writeStatusAndJSON(w, http.StatusOK, body) }

func encodeJSON(body any) []byte {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(body) // Every body is a type that JSON can represent.
	return encoded.Bytes()
}

func writeStatusAndJSON(w http.ResponseWriter, status int, body any) {
	encoded := encodeJSON(body)
	if status == http.StatusOK && !reserveResponse(w, len(encoded)) {
		WriteError(w, budget.ErrExhausted)
		return
	}
	w.Header().Set("Content-Type", jsonContentType)
	w.WriteHeader(status)
	// This fails only if the client has gone.
	_, _ = w.Write(encoded)
}

// maxBodyBytes admits the largest key and value with every byte escaped as \u00XX.
const maxBodyBytes = 6*(meta.MaxKeyBytes+meta.MaxValueBytes) + 64<<10

func getMaxBodyBytes(r *http.Request) int64 {
	switch r.URL.Path {
	case commitPath:
		return MaxCommitBodyBytes
	case batchPath:
		return maxBatchBodyBytes
	}
	return maxBodyBytes
}

// decodeOptions are those of encoding/json, except that a name must match exactly. Otherwise "IF_TIMESTAMP" would override "if_timestamp".
var decodeOptions = jsonv2.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv2.MatchCaseInsensitiveNames(false), jsonv2.RejectUnknownMembers(true))

// DecodeBody reads one JSON object into target. It refuses unknown fields, nulls outside nullableFields, trailing data,
// oversized bodies and text that is not UTF-8, with a *meta.Error.
func DecodeBody(w http.ResponseWriter, r *http.Request, target any, nullableFields ...string) error {
	var body bytes.Buffer
	var err error
	maxBytes := getMaxBodyBytes(r)
	if r.ContentLength <= maxBytes {
		body.Grow(int(r.ContentLength) + bytes.MinRead)
		_, err = body.ReadFrom(http.MaxBytesReader(w, r.Body, maxBytes))
	}
	if _, isOversized := errors.AsType[*http.MaxBytesError](err); isOversized || r.ContentLength > maxBytes {
		return newArgumentError("request body exceeds %d bytes; a value may have at most %d bytes, a commit %d, and a batch %d",
			maxBytes, meta.MaxValueBytes, meta.MaxTransactionBytes, meta.MaxRequestBytes)
	}
	if errors.Is(err, budget.ErrExhausted) {
		return err
	}
	if err != nil {
		return newArgumentError("request body: %v", err)
	}
	return decodeJSON(body.Bytes(), target, nullableFields)
}

func decodeJSON(body []byte, target any, nullableFields []string) error {
	// The decoder below would silently replace invalid text with U+FFFD, and keep the last of repeated fields.
	if text := jsontext.Value(body); !text.IsValid() {
		if text.IsValid(jsontext.AllowDuplicateNames(true)) {
			return newArgumentError("request body repeats a field")
		}
		if text.IsValid(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) {
			return newArgumentError("request body is not valid UTF-8; send binary data with encoding=base64")
		}
	}
	if err := checkNoNull(body, nullableFields); err != nil {
		return err
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(body), decodeOptions)
	err := jsonv2.UnmarshalDecode(decoder, target)
	if requestErr, isRequestError := errors.AsType[*meta.Error](err); isRequestError {
		return requestErr
	}
	if mismatch, isMismatch := errors.AsType[*jsonv1.UnmarshalTypeError](err); isMismatch {
		if mismatch.Field == "" {
			return newArgumentError("request body is a JSON %s, expected an object", mismatch.Value)
		}
		return newArgumentError("field %q is a JSON %s, expected %s", mismatch.Field, mismatch.Value, mismatch.Type.Kind())
	}
	if errors.Is(err, io.EOF) {
		return newArgumentError("request body is empty, expected a JSON object")
	}
	if err != nil {
		return newArgumentError("request body: %.200s", err)
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return newArgumentError("request body has data after its JSON object")
	}
	return nil
}

// checkNoNull refuses a null, which the decoder would take for an absent field. It leaves syntax errors to the decoder.
func checkNoNull(body []byte, nullableFields []string) error {
	if !bytes.Contains(body, []byte("null")) {
		return nil
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(body))
	for token, err := decoder.ReadToken(); err == nil; token, err = decoder.ReadToken() {
		switch {
		case token.Kind() != 'n':
		case decoder.StackDepth() == 0:
			return newArgumentError("request body is null, expected an object")
		case !slices.Contains(nullableFields, string(decoder.StackPointer()[1:])):
			return newArgumentError("field %.64q is null; give it a value, or omit it", decoder.StackPointer()[1:])
		}
	}
	return nil
}

func newArgumentError(format string, arguments ...any) error {
	return meta.NewError(meta.CodeInvalidArgument, format, arguments...)
}

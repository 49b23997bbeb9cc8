package httpapi

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestConflictNamesAKeyThatIsNotText(t *testing.T) {
	for encoding, expected := range map[Encoding]string{EncodingText: `"key_base64":"Yf8="`, EncodingBase64: `"key":"Yf8="`} {
		recorder := httptest.NewRecorder()
		WriteError(recorder, encodedKeyError{&meta.Error{Code: meta.CodeConditionFailed, Key: []byte("a\xff")}, encoding})
		if body := recorder.Body.String(); !strings.Contains(body, expected) || strings.Count(body, `"key`) != 1 {
			t.Errorf("the body in encoding %s is %s, expected only the key %s", encoding, body, expected)
		}
	}
}

package objectstore

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/minio/minio-go/v7"
)

func TestRepliesOfABucketThatCanPassAreUnavailable(t *testing.T) {
	for _, test := range []struct {
		status   int
		code     string
		expected error
	}{
		{400, "RequestTimeout", ErrUnavailable},
		{400, "IncompleteBody", ErrUnavailable},
		{400, "Throttling", ErrUnavailable},
		{403, "RequestTimeTooSkewed", ErrUnavailable},
		{408, "408 Request Timeout", ErrUnavailable},
		{503, "SlowDown", ErrUnavailable},
		{400, "InvalidArgument", fs.ErrInvalid},
		{403, "AccessDenied", fs.ErrPermission},
	} {
		if err := new(bucketStore).convertError("name", minio.ErrorResponse{StatusCode: test.status, Code: test.code}); !errors.Is(err, test.expected) {
			t.Errorf("status %d with code %s gives %v, expected %v", test.status, test.code, err, test.expected)
		}
	}
}

package dataservice

import (
	"testing"

	"google.golang.org/protobuf/proto"

	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func FuzzAliasingGetDecodesAsTheGeneratedCode(f *testing.F) {
	encoded, _ := proto.Marshal(&tidemarkv1.GetRequest{Keys: [][]byte{[]byte("a"), nil, make([]byte, 200)}, Options: &tidemarkv1.ReadOptions{TrustLease: true}})
	f.Add(append(encoded, encoded...))
	f.Add(encoded[:10])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var actual, expected tidemarkv1.GetRequest
		err, expectedErr := aliasingGet{&actual}.UnmarshalVT(encoded), expected.UnmarshalVT(encoded)
		if (err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(&actual, &expected) {
			t.Fatalf("the result is %v, %v, expected %v, %v", &actual, err, &expected, expectedErr)
		}
	})
}

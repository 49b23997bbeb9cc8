package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// operationTimeout ends a transfer whose server has stopped in the middle of a body.
	operationTimeout = 10 * time.Minute
	maxAttemptCount  = 3
)

// Besides those with a status of 500 or more, these replies can succeed later or from another node. nginx uses 499 for a closed connection.
var (
	transientStatuses = []int{http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests, 499}
	transientCodes    = []string{
		"RequestTimeout", "RequestError", "IncompleteBody", "BadDigest", "RequestTimeTooSkewed", "InternalError",
		"Throttling", "ThrottlingException", "RequestThrottled", "RequestLimitExceeded", "SlowDown", "SlowDownRead", "SlowDownWrite",
	}
)

// bucketTransport shares connections among the stores of a process. It uses no proxy.
var bucketTransport = &http.Transport{
	MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Minute, TLSHandshakeTimeout: 10 * time.Second, ResponseHeaderTimeout: time.Minute,
	DisableCompression: true,
}

type bucketStore struct {
	client   *minio.Core
	location Location
}

// openBucket gives the library static credentials and a region, so that it contacts no host but the endpoint.
func openBucket(location Location) (Store, error) {
	endpoint, err := url.Parse(location.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" ||
		strings.TrimSuffix(location.Endpoint, "/") != endpoint.Scheme+"://"+endpoint.Host {
		return nil, errors.New("expected an endpoint such as https://HOST:PORT, in the URL's parameter endpoint or in AWS_ENDPOINT_URL")
	}
	if err := s3utils.CheckValidBucketName(location.Bucket); err != nil {
		return nil, err
	}
	keys := location.Credentials
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken),
		Secure: endpoint.Scheme == "https", Region: location.Region, Transport: bucketTransport, MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(false)
	return &bucketStore{client, location}, nil
}

func (s *bucketStore) getKey(name string) string {
	return path.Join("/", s.location.Prefix, path.Clean("/"+name))[1:]
}

func (s *bucketStore) CreateObject(ctx context.Context, name string, content []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return s.putObject(ctx, name, content, options)
}

func (s *bucketStore) ReplaceObject(ctx context.Context, name string, content []byte) error {
	return s.putObject(ctx, name, content, minio.PutObjectOptions{})
}

func (s *bucketStore) putObject(ctx context.Context, name string, content []byte, options minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	options.DisableMultipart, options.SendContentMd5, options.DisableContentSha256 = true, true, true
	_, err := s.client.Client.PutObject(ctx, s.location.Bucket, s.getKey(name), bytes.NewReader(content), int64(len(content)), options)
	return s.convertError(name, err)
}

func (s *bucketStore) ReadObject(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	body, _, _, err := s.client.GetObject(ctx, s.location.Bucket, s.getKey(name), minio.GetObjectOptions{})
	if err != nil {
		return nil, s.convertError(name, err)
	}
	defer body.Close()
	content, err := io.ReadAll(body)
	return content, s.convertError(name, err)
}

func (s *bucketStore) ReadRange(ctx context.Context, name string, offset int64, buffer []byte) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
		return err
	}
	body, info, _, err := s.client.GetObject(ctx, s.location.Bucket, s.getKey(name), options)
	if err != nil {
		return s.convertError(name, err)
	}
	defer body.Close()
	if info.Size >= 0 && info.Size < int64(len(buffer)) {
		return ErrTruncated
	}
	_, err = io.ReadFull(body, buffer)
	return s.convertError(name, err)
}

func (s *bucketStore) ListObjects(ctx context.Context, directory string) (names []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	prefix := s.getKey(directory) + "/"
	for object := range s.client.ListObjectsIter(ctx, s.location.Bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, s.convertError(directory, object.Err)
		}
		if !strings.HasSuffix(object.Key, "/") {
			names = append(names, strings.TrimPrefix(object.Key, prefix))
		}
	}
	// The iterator can end without an error when ctx does.
	return names, s.convertError(directory, ctx.Err())
}

// convertError drops the server's message, which can quote the access key and the signed headers.
func (s *bucketStore) convertError(name string, err error) error {
	if err == nil {
		return nil
	}
	subject, response := "s3://"+s.location.Bucket+"/"+s.getKey(name), minio.ToErrorResponse(err)
	cause := fs.ErrInvalid
	switch status := response.StatusCode; {
	case status == 0:
		return fmt.Errorf("%s: %w: %w", subject, ErrUnavailable, err)
	case status == http.StatusNotFound && response.XMLName.Local == "" && response.RequestID == "":
		// The library reports NoSuchKey or NoSuchBucket for every such reply, also that of a proxy without a route.
		return fmt.Errorf("%s: %w (HTTP status 404 without an S3 error; check the endpoint and its proxy)", subject, ErrUnavailable)
	case response.Code == minio.NoSuchKey:
		cause = fs.ErrNotExist
	case status == http.StatusPreconditionFailed:
		cause = fs.ErrExist
	case status == http.StatusRequestedRangeNotSatisfiable:
		cause = ErrTruncated
	case slices.Contains(transientStatuses, status) || status >= http.StatusInternalServerError || slices.Contains(transientCodes, response.Code):
		cause = ErrUnavailable
	case status == http.StatusForbidden || status == http.StatusUnauthorized:
		cause = fs.ErrPermission
	}
	return fmt.Errorf("%s: %w (HTTP status %d, code %.64q)", subject, cause, response.StatusCode, response.Code)
}

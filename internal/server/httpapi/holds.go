package httpapi

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// HoldFunc runs the gRPC method of a CreateHoldRequest, RenewHoldRequest or ReleaseHoldRequest for the caller of httpRequest.
// It returns a nil hold for a release.
type HoldFunc func(ctx context.Context, httpRequest *http.Request, request proto.Message) (*tidemarkv1.Hold, error)

type createHoldBody struct {
	Timestamp     *string `json:"timestamp"`
	TTL           *string `json:"ttl"`
	Label         string  `json:"label"`
	AllowsPartial bool    `json:"allow_partial"`
	requestFields
}

type renewHoldBody struct {
	TTL *string `json:"ttl"`
	releaseHoldBody
}

type releaseHoldBody struct {
	HoldID *string `json:"hold_id"`
	requestFields
}

type holdResponse struct {
	HoldID    uint64 `json:"hold_id,string"`
	Timestamp int64  `json:"timestamp,string"`
	// TTL is in seconds, such as "90s", which needs no parser for Go's durations.
	TTL       string `json:"ttl"`
	Label     string `json:"label"`
	IsPartial bool   `json:"is_partial"`
}

// serveCreateHold renews the new hold if it has a ttl. If that fails, the hold ends after collection.InitialHoldTTL.
func (h *handler) serveCreateHold(w http.ResponseWriter, r *http.Request) error {
	var body createHoldBody
	var creation tidemarkv1.CreateHoldRequest
	var ttl *durationpb.Duration
	q, err := h.receiveWrite(w, r, &body, func(q *query) {
		q.requireField("timestamp", body.Timestamp)
		creation.Timestamp, creation.Label, creation.AllowPartial = int64(q.parseReadTime("timestamp", body.Timestamp)), body.Label, body.AllowsPartial
		if body.TTL != nil {
			ttl = q.parseHoldTTL(body.TTL)
		}
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), q.timeout)
	defer cancel()
	hold, err := h.callHold(ctx, r, &creation)
	if err == nil && ttl != nil {
		hold, err = h.callHold(ctx, r, &tidemarkv1.RenewHoldRequest{HoldId: hold.GetId(), Ttl: ttl})
	}
	return writeHold(w, hold, err)
}

func (h *handler) serveRenewHold(w http.ResponseWriter, r *http.Request) error {
	var body renewHoldBody
	var renewal tidemarkv1.RenewHoldRequest
	return h.serveHoldChange(w, r, &body, &renewal, func(q *query) { renewal.HoldId, renewal.Ttl = q.parseHoldID(body.HoldID), q.parseHoldTTL(body.TTL) })
}

func (h *handler) serveReleaseHold(w http.ResponseWriter, r *http.Request) error {
	var body releaseHoldBody
	var release tidemarkv1.ReleaseHoldRequest
	return h.serveHoldChange(w, r, &body, &release, func(q *query) { release.HoldId = q.parseHoldID(body.HoldID) })
}

// serveHoldChange runs request, which parseFields fills from body.
func (h *handler) serveHoldChange(w http.ResponseWriter, r *http.Request, body requestBody, request proto.Message, parseFields func(*query)) error {
	q, err := h.receiveWrite(w, r, body, parseFields)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), q.timeout)
	defer cancel()
	hold, err := h.callHold(ctx, r, request)
	return writeHold(w, hold, err)
}

// writeHold returns err, or sends hold. That is an empty object after a release.
func writeHold(w http.ResponseWriter, hold *tidemarkv1.Hold, err error) error {
	switch {
	case err != nil:
	case hold == nil:
		WriteJSON(w, struct{}{})
	default:
		WriteJSON(w, holdResponse{
			HoldID: hold.GetId(), Timestamp: hold.GetTimestamp(), Label: hold.GetLabel(), IsPartial: hold.GetIsPartial(),
			TTL: strconv.FormatFloat(hold.GetTtl().AsDuration().Truncate(time.Millisecond).Seconds(), 'f', -1, 64) + "s",
		})
	}
	return err
}

func (q *query) parseHoldID(text *string) uint64 {
	id, err := strconv.ParseUint(q.requireField("hold_id", text), 10, 64)
	if err != nil && text != nil {
		q.recordError(newArgumentError("hold_id is %.64q, expected the ID from a reply of /v1/create-hold", *text))
	}
	return id
}

func (q *query) parseHoldTTL(text *string) *durationpb.Duration {
	q.requireField("ttl", text)
	ttl := q.parseTTL(text)
	if ttl > collection.MaxHoldTTL {
		q.recordError(newArgumentError("ttl is %v, expected at most %v", ttl, collection.MaxHoldTTL))
	}
	return durationpb.New(ttl)
}

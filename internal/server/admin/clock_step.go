package admin

import (
	"context"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

var clockDecisions = map[string]clustertime.Decision{"confirm": clustertime.Confirmed, "reject": clustertime.Rejected}

// DecideClockStep implements tidemarkv1.AdminServer.
func (s *Service) DecideClockStep(ctx context.Context, request *tidemarkv1.DecideClockStepRequest) (*tidemarkv1.DecideClockStepResponse, error) {
	decision, isKnown := clockDecisions[request.GetDecision()]
	if !isKnown {
		return nil, meta.NewError(meta.CodeInvalidArgument, `decision is %.64q, expected "confirm" or "reject"`, request.GetDecision())
	}
	// A late confirmation would expire the rows of another step.
	if err := commandticket.RequireIncoming(ctx, "a decision on a clock step"); err != nil {
		return nil, err
	}
	decideLocally := func(ctx context.Context) (*tidemarkv1.DecideClockStepResponse, error) {
		step, err := awaitLeaderCommand(ctx, s, "clock step", func(done func(hlc.PendingStep, error)) {
			s.config.Node.Member.DecideClockStep(decision, done)
		})
		return &tidemarkv1.DecideClockStepResponse{Step: durationpb.New(step.Lead)}, err
	}
	return newCall(s, tidemarkv1.Admin_DecideClockStep_FullMethodName, request, decideLocally).RunOnLeader(ctx)
}

func (s *Service) serveClockStep(ctx context.Context, request httpRequest) (*tidemarkv1.DecideClockStepResponse, error) {
	var body struct {
		Decision string `json:"decision"`
	}
	if err := httpapi.DecodeBody(request.writer, request.Request, &body); err != nil {
		return nil, err
	}
	return s.DecideClockStep(ctx, &tidemarkv1.DecideClockStepRequest{Decision: body.Decision})
}

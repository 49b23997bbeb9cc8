package cli

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestDecommissionReturnsOnceAPollNamesAwaitedNodes(t *testing.T) {
	replies := []*tidemarkv1.Progress{{ReplicaCount: 30}, {ReplicaCount: 30, AwaitedNodeIds: []uint32{6}}}
	h := &handover{requestProgress: func(context.Context, *rpcclient.Client, meta.NodeID, bool) (reply *tidemarkv1.Progress, _ error) {
		if len(replies) == 0 {
			return nil, errors.New("a poll has followed the reply with awaited nodes")
		}
		reply, replies = replies[0], replies[1:]
		return reply, nil
	}}
	command := &cobra.Command{}
	command.SetErr(io.Discard)
	if progress, err := h.runHandover(command, nil, 3); err != nil || !slices.Equal(progress.GetAwaitedNodeIds(), []uint32{6}) {
		t.Errorf("runHandover returned %v and %v, expected the awaited node 6", progress, err)
	}
}

package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestWriteOffNoticeHasThreeLines(t *testing.T) {
	var notice strings.Builder
	command := &cobra.Command{}
	command.SetOut(io.Discard)
	command.SetErr(&notice)
	testkit.RequireNoError(t, new(handover).printResult(command, &tidemarkv1.Progress{IsComplete: true, IsWrittenOff: true}))
	if lineCount := strings.Count(notice.String(), "\n"); lineCount != 3 {
		t.Errorf("the notice %q has %d lines, expected 3", notice.String(), lineCount)
	}
}

package backupservice

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

func TestFullDestinationIsNoInvalidArgument(t *testing.T) {
	source := &controlv1.BackupSource{ChainId: "chain", Location: &controlv1.BackupLocation{Directory: t.TempDir()}}
	archive, err := backupformat.Open(backupformat.ParseLocation(source.GetLocation()))
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, archive.CreateChain(t.Context(), &controlv1.BackupChain{Id: source.GetChainId()}))
	err = New(Config{}).useArchive(t.Context(), source, func(backupformat.Archive) error { return &fs.PathError{Op: "write", Err: syscall.ENOSPC} })
	if !errors.Is(err, router.ErrOverloaded) {
		t.Errorf("the error is %v, expected overloaded", err)
	}
}

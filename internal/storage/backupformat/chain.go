// Package backupformat reads and writes the objects of a backup destination:
//
//	chain              a BackupChain, written once
//	parts/RUN/ID       segments, each one Zstandard frame of records
//	manifests/RUN      a BackupManifest, written once after all its parts. A run without one does not exist
//	head               a BackupHead, replaced after each manifest
//
// Each object but a part is "tidemark backup VERSION\n", a protobuf message, and the SHA-256 of both.
// A reader ignores unknown fields, so a field that changes the restored rows needs a new version.
package backupformat

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/objectstore"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

const (
	header            = "tidemark backup 1\n"
	chainName         = "chain"
	headName          = "head"
	manifestDirectory = "manifests"
)

// Archive is the destination of one chain. It is safe for concurrent use.
type Archive struct{ store objectstore.Store }

// Open does no I/O.
func Open(location objectstore.Location) (Archive, error) {
	store, err := objectstore.Open(location)
	return Archive{store}, err
}

// newDamageError describes a backup that no further attempt can read.
func newDamageError(format string, arguments ...any) error {
	return meta.NewError(meta.CodeInvalidArgument, "the backup is damaged: %s", fmt.Sprintf(format, arguments...))
}

func encodeObject(message proto.Message) ([]byte, error) {
	content, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte(header), message)
	digest := sha256.Sum256(content)
	return append(content, digest[:]...), err
}

func (a Archive) readMessage(ctx context.Context, name string, message proto.Message) error {
	content, err := a.store.ReadObject(ctx, name)
	if err != nil {
		return err
	}
	digestOffset := max(len(content)-sha256.Size, 0)
	if digest := sha256.Sum256(content[:digestOffset]); !bytes.Equal(digest[:], content[digestOffset:]) {
		return newDamageError("the checksum of %s differs", name)
	}
	encoded, isKnown := bytes.CutPrefix(content[:digestOffset], []byte(header))
	if !isKnown {
		return fmt.Errorf("%s has the format %.*q, expected %q; use a later release", name, len(header), content, header)
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return newDamageError("%s: %v", name, err)
	}
	return nil
}

// createMessage also succeeds if the object has that content already, as after an attempt whose reply was lost.
func (a Archive) createMessage(ctx context.Context, name string, message proto.Message) error {
	content, err := encodeObject(message)
	if err != nil {
		return err
	}
	if err := a.store.CreateObject(ctx, name, content); !errors.Is(err, fs.ErrExist) {
		return err
	}
	existing, err := a.store.ReadObject(ctx, name)
	if err == nil && !bytes.Equal(existing, content) {
		return fmt.Errorf("%s: %w", name, fs.ErrExist)
	}
	return err
}

// CreateChain fails with fs.ErrExist if the destination has another chain.
func (a Archive) CreateChain(ctx context.Context, chain *controlv1.BackupChain) error {
	return a.createMessage(ctx, chainName, chain)
}

// ReadChain fails with fs.ErrNotExist if no run has begun.
func (a Archive) ReadChain(ctx context.Context) (*controlv1.BackupChain, error) {
	chain := &controlv1.BackupChain{}
	return chain, a.readMessage(ctx, chainName, chain)
}

func getManifestName(sequence uint64) string {
	return fmt.Sprintf("%s/%010d", manifestDirectory, sequence)
}

// CreateManifest completes a run. It fails with fs.ErrExist if a concurrent run has taken the sequence number.
func (a Archive) CreateManifest(ctx context.Context, manifest *controlv1.BackupManifest) error {
	if err := a.createMessage(ctx, getManifestName(manifest.GetSequence()), manifest); err != nil {
		return err
	}
	head, err := encodeObject(&controlv1.BackupHead{Sequence: manifest.GetSequence()})
	if err != nil {
		return err
	}
	return a.store.ReplaceObject(ctx, headName, head)
}

// ErrDamagedHead means that the loss of the newest manifests cannot be detected, until the next run replaces the head.
var ErrDamagedHead = errors.New("the checksum of " + headName + " differs")

// CountRuns returns the highest sequence number that has had a manifest, and the lowest that has lost it, or zero.
// With ErrDamagedHead, the numbers are those of the existing manifests.
func (a Archive) CountRuns(ctx context.Context) (runCount, missingSequence uint64, _ error) {
	// The head is read first, because a concurrent run writes it last.
	head := &controlv1.BackupHead{}
	var headErr error
	switch err := a.readMessage(ctx, headName, head); {
	case errors.As(err, new(*meta.Error)):
		head, headErr = nil, ErrDamagedHead
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return 0, 0, err
	}
	names, err := a.store.ListObjects(ctx, manifestDirectory)
	runCount, nextSequence := head.GetSequence(), uint64(1)
	for _, name := range names {
		if sequence, err := strconv.ParseUint(name, 10, 64); err == nil {
			if runCount = max(runCount, sequence); sequence == nextSequence {
				nextSequence++
			}
		}
	}
	if nextSequence <= runCount {
		missingSequence = nextSequence
	}
	return runCount, missingSequence, cmp.Or(err, headErr)
}

// ReadManifest returns a run of the chain with chainID.
func (a Archive) ReadManifest(ctx context.Context, chainID string, sequence uint64) (*controlv1.BackupManifest, error) {
	manifest, name := &controlv1.BackupManifest{}, getManifestName(sequence)
	switch err := a.readMessage(ctx, name, manifest); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, NewGapError(sequence)
	case err != nil:
		return nil, err
	case manifest.GetChainId() != chainID || manifest.GetSequence() != sequence:
		return nil, newDamageError("%s is run %d of chain %.64q, expected run %d of chain %q",
			name, manifest.GetSequence(), manifest.GetChainId(), sequence, chainID)
	}
	return manifest, nil
}

// NewGapError describes a chain that lacks the manifest of a run.
func NewGapError(sequence uint64) error {
	return newDamageError("the chain has a gap, because %s is missing", getManifestName(sequence))
}

// CheckSuccession requires that next has all versions since previous, which is nil for the first run.
func CheckSuccession(previous, next *controlv1.BackupManifest) error {
	if next.GetAfter() != previous.GetThrough() {
		return newDamageError("the chain has a gap, because run %d ends at timestamp %d and run %d starts after %d",
			previous.GetSequence(), previous.GetThrough(), next.GetSequence(), next.GetAfter())
	}
	return nil
}

package store

import "github.com/tidemark-db/tidemark/internal/base/meta"

// envelopeType is the codec and the handler of one envelopeKind. Their functions are in the files envelope_NAME.go.
type envelopeType struct {
	// appendBody and decodeBody are nil for a kind without a body.
	// appendBody takes a copy and decodeBody takes bytes, so that neither the envelope nor a decoder escapes to the heap.
	appendBody func(buffer []byte, e envelope) []byte
	decodeBody func(e *envelope, body []byte) error
	handle     func(dp *dispatcher, r *localReplica, sender meta.Replica, e *envelope)
	// isForNode calls handle whatever the state of the addressed replica, and with a nil r if there is none.
	isForNode bool
	// isAbsenceReply marks a report of a missing or removed replica, which is never answered with another.
	isAbsenceReply bool
	// ignoresExclusion lets the envelope pass to and from an excluded node.
	ignoresExclusion bool
}

// envelopeTypes is assigned in init, because handlers send envelopes and so refer to it.
var envelopeTypes [envelopeKindCount]envelopeType

func init() {
	envelopeTypes = [...]envelopeType{
		// envelope.appendTo encodes this body itself, to avoid the copy.
		envelopeRaft:     {handle: (*dispatcher).handleRaftMessage, decodeBody: decodeRaftBody},
		envelopeApplied:  {handle: (*dispatcher).handleApplied},
		envelopeProbe:    {handle: (*dispatcher).handleProbe},
		envelopeNotFound: {handle: (*dispatcher).handleNotFound, isAbsenceReply: true},
		envelopeRemoved: {
			appendBody: appendRemovalBody, decodeBody: decodeRemovalBody, handle: (*dispatcher).handleRemoved,
			isAbsenceReply: true,
		},
		envelopeAssignment: {
			appendBody: appendAssignmentBody, decodeBody: decodeAssignmentBody, handle: (*dispatcher).handleAssignment,
		},
		envelopeSplitRequest: {
			appendBody: appendSplitRequestBody, decodeBody: decodeSplitRequestBody, handle: (*dispatcher).handleSplitRequest,
		},
		envelopeMaxClosedTimestampRequest: {
			appendBody: appendMaxClosedBody, decodeBody: decodeMaxClosedBody, handle: (*dispatcher).handleMaxClosed,
			isForNode: true,
		},
		envelopeMaxClosedTimestamp: {
			appendBody: appendMaxClosedBody, decodeBody: decodeMaxClosedBody, handle: (*dispatcher).handleMaxClosed,
			isForNode: true,
		},
		envelopeTermRequest: {
			appendBody: appendTermBody, decodeBody: decodeTermBody, handle: (*dispatcher).handleTermRequest,
		},
		envelopeTerm: {
			appendBody: appendTermBody, decodeBody: decodeTermBody, handle: (*dispatcher).handleTerm,
		},
		envelopeRestartCheckRequest: {
			appendBody: appendRestartCheckBody, decodeBody: decodeRestartCheckBody, handle: (*dispatcher).handleRestartCheckRequest,
			isForNode: true, ignoresExclusion: true,
		},
		envelopeRestartCheckReport: {
			appendBody: appendRestartCheckBody, decodeBody: decodeRestartCheckBody, handle: (*dispatcher).handleRestartCheckReport,
			isForNode: true, ignoresExclusion: true,
		},
		envelopeSnapshotRequest: {handle: (*dispatcher).handleSnapshotRequest},
		envelopeBusy:            {handle: (*dispatcher).handleBusy},
		envelopeMergeAborted: {
			appendBody: appendMergeAbortedBody, decodeBody: decodeMergeAbortedBody, handle: (*dispatcher).handleMergeAborted,
			isForNode: true,
		},
		envelopeWaiting: {
			appendBody: appendWaitingBody, decodeBody: decodeWaitingBody, handle: (*dispatcher).handleWaiting,
		},
		envelopeCertificate: {
			appendBody: appendCertificateBody, decodeBody: decodeCertificateBody, handle: (*dispatcher).handleCertificate,
			isForNode: true,
		},
		envelopeCertificateReceipt: {
			appendBody: appendCertificateBody, decodeBody: decodeCertificateBody, handle: (*dispatcher).handleCertificateReceipt,
			isForNode: true,
		},
		envelopeReadmission: {
			appendBody: appendCertificateBody, decodeBody: decodeCertificateBody, handle: (*dispatcher).handleReadmission,
			isForNode: true, ignoresExclusion: true,
		},
	}
}

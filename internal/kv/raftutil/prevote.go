package raftutil

import "go.etcd.io/raft/v3/raftpb"

// AttachApplied makes a pre-vote, or its reply, name the sender's last applied entry, in fields that Raft leaves unused.
//
// A replica with the longest log refuses every candidate, and cannot campaign while it takes itself for a learner.
// If it was promoted, it must learn that the change is committed. If it was demoted, the candidates must.
// No leader is there to tell them.
func AttachApplied(message *raftpb.Message, index, term uint64) {
	message.Commit, message.RejectHint = index, term
}

// GetApplied returns the values of AttachApplied.
func GetApplied(message *raftpb.Message) (index, term uint64) {
	return message.Commit, message.RejectHint
}

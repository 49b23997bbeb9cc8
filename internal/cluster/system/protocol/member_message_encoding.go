package protocol

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// EncodeMessage returns the payload of m.
func (m *MemberMessage) EncodeMessage() []byte {
	message := &controlv1.MemberMessage{
		Kind:            uint32(m.Kind),
		Incarnation:     uint64(m.Incarnation),
		OverriddenNodes: wire.ConvertInts[uint32](m.Overridden),
		FromMemberId:    m.Raft.From,
		ToMemberId:      m.Raft.To,
	}
	if m.Kind == MessageRaft {
		message.Raft = raftutil.AppendMessage(make([]byte, 0, m.Raft.Size()), &m.Raft)
	} else {
		message.Address, message.BootCounter, message.StoreId = m.Address, uint64(m.BootCounter), m.StoreID.ToProto()
		message.Term, message.Nonce, message.ChunkIndex, message.Chunk = m.Raft.Term, m.Nonce, int64(m.ChunkIndex), m.Chunk
		message.Absences, message.Report = wire.ConvertList(m.Absences, Absence.toProto), m.Report.toProto()
	}
	return wire.AppendProto(nil, message)
}

// DecodeMemberMessage is the inverse of MemberMessage.EncodeMessage.
func DecodeMemberMessage(payload []byte) (*MemberMessage, error) {
	return wire.DecodeProto(payload, parseMemberMessage)
}

func parseMemberMessage(v *wire.Validator, m *controlv1.MemberMessage) *MemberMessage {
	message := &MemberMessage{
		Kind:        wire.ParseEnum(v, m.GetKind(), MessageDiverged),
		Incarnation: liveness.Incarnation(m.GetIncarnation()),
		Overridden:  wire.ParseList(v, m.GetOverriddenNodes(), codec.ParseNodeID),
		Raft:        raftpb.Message{Term: m.GetTerm()},
		Nonce:       m.GetNonce(),
		ChunkIndex:  int(m.GetChunkIndex()),
		Chunk:       m.GetChunk(),
		Absences:    wire.ConvertList(m.GetAbsences(), parseAbsence),
		Report:      parseMemberReport(v, m.GetReport()),
		Address:     m.GetAddress(),
		BootCounter: meta.DiskCounter(m.GetBootCounter()),
		StoreID:     system.ParseStoreID(v, m.GetStoreId()),
	}
	if message.Kind == MessageRaft {
		decoder := wire.NewDecoder(m.GetRaft())
		raftutil.DecodeMessage(decoder, &message.Raft)
		v.Require(decoder.Finish() == nil)
	}
	message.Raft.From, message.Raft.To = m.GetFromMemberId(), m.GetToMemberId()
	return message
}

func (a Absence) toProto() *controlv1.Absence {
	return &controlv1.Absence{NodeId: uint32(a.NodeID), Epoch: uint64(a.Epoch), ViewVersion: uint64(a.Version)}
}

func parseAbsence(m *controlv1.Absence) Absence {
	return Absence{NodeID: meta.NodeID(m.GetNodeId()), Epoch: meta.Epoch(m.GetEpoch()), Version: system.ViewVersion(m.GetViewVersion())}
}

func (m *MemberReport) toProto() *controlv1.MemberReport {
	return &controlv1.MemberReport{
		Term:           uint64(m.Term),
		Last:           convertPosition(m.Last),
		Applied:        convertPosition(m.Applied),
		Acknowledged:   convertPosition(m.Acknowledged),
		CurrentVoters:  wire.ConvertInts[uint64](m.Voters.Current),
		PreviousVoters: wire.ConvertInts[uint64](m.Voters.Previous),
		Promotions: wire.ConvertList(m.Promotions, func(p Promotion) *controlv1.MemberReport_Promotion {
			return &controlv1.MemberReport_Promotion{Index: uint64(p.Index), MemberId: uint64(p.ID)}
		}),
		LeaderNodeId:   uint32(m.Leader),
		LoggedVersion:  uint64(m.LoggedVersion),
		ViewVersion:    uint64(m.ViewVersion),
		IsLeader:       m.IsLeader,
		HasPassedCheck: m.HasPassedCheck,
		Standings:      wire.ConvertInts[uint32](m.Standings),
		CheckPhase:     uint32(m.CheckPhase),
		RelayedTerm:    uint64(m.RelayedTerm),
		RelayedLast:    convertPosition(m.RelayedLast),
		RequestedIndex: uint64(m.RequestedIndex),
	}
}

func parseMemberReport(v *wire.Validator, m *controlv1.MemberReport) MemberReport {
	return MemberReport{
		Report: restartcheck.Report{
			Term:         meta.Term(m.GetTerm()),
			Last:         parsePosition(m.GetLast()),
			Applied:      parsePosition(m.GetApplied()),
			Acknowledged: parsePosition(m.GetAcknowledged()),
		},
		Voters: state.VoterConfig{Current: wire.ConvertInts[state.MemberID](m.GetCurrentVoters()), Previous: wire.ConvertInts[state.MemberID](m.GetPreviousVoters())},
		Promotions: wire.ConvertList(m.GetPromotions(), func(p *controlv1.MemberReport_Promotion) Promotion {
			return Promotion{Index: meta.LogIndex(p.GetIndex()), ID: state.MemberID(p.GetMemberId())}
		}),
		Leader:         meta.NodeID(m.GetLeaderNodeId()),
		LoggedVersion:  system.ViewVersion(m.GetLoggedVersion()),
		ViewVersion:    system.ViewVersion(m.GetViewVersion()),
		IsLeader:       m.GetIsLeader(),
		HasPassedCheck: m.GetHasPassedCheck(),
		Standings:      wire.ConvertList(m.GetStandings(), func(value uint32) Standing { return wire.ParseEnum(v, value, StandingEnded) }),
		CheckPhase:     wire.ParseEnum(v, m.GetCheckPhase(), restartcheck.PhaseEnded),
		RelayedTerm:    meta.Term(m.GetRelayedTerm()),
		RelayedLast:    parsePosition(m.GetRelayedLast()),
		RequestedIndex: meta.LogIndex(m.GetRequestedIndex()),
	}
}

func convertPosition(position restartcheck.Position) *controlv1.LogPosition {
	return &controlv1.LogPosition{Term: uint64(position.Term), Index: uint64(position.Index)}
}

func parsePosition(m *controlv1.LogPosition) restartcheck.Position {
	return restartcheck.Position{Term: meta.Term(m.GetTerm()), Index: meta.LogIndex(m.GetIndex())}
}

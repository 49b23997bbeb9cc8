package state

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// corePrefix differs from the start of every core before version 6.
const corePrefix = "\x00\x00"

// EncodeCore encodes everything but the ranges.
func (s *State) EncodeCore() []byte {
	core := &controlv1.SystemCore{
		AppliedIndex:     s.AppliedIndex,
		AppliedTerm:      s.AppliedTerm,
		ClusterId:        s.clusterID,
		ViewVersion:      uint64(s.ViewVersion),
		NextRangeId:      uint64(s.NextRangeID),
		Nodes:            wire.ConvertList(s.Nodes, (*Node).toProto),
		Preferences:      wire.ConvertList(s.Preferences, convertPreference),
		Collection:       s.Collection.ToProto(),
		Backup:           s.Backup.ToProto(),
		ExplicitSettings: s.ExplicitSettings.ToProto(),
		ActiveVersion:    uint32(s.ActiveVersion),
		Restarts:         apiconvert.EncodeRestarts(s.Restarts),
		ClockStep:        s.ClockStep.ToProto(),
		ReadOnlyRegions:  wire.ConvertList(s.ReadOnlyRegions, func(region meta.Region) string { return string(region) }),
	}
	return wire.AppendBytes([]byte(corePrefix), s.nextVersion.appendToCore(wire.AppendProto(nil, core)))
}

// decodeCore returns nil only if it has failed the decoder.
func decodeCore(decoder *wire.Decoder) *State {
	if !decoder.SkipPrefix(corePrefix) {
		return decodeReleasedCore(decoder)
	}
	var nextVersion nextVersionState
	encoded := nextVersion.cutFromCore(decoder.ReadBytes())
	s, err := wire.DecodeProto(encoded, func(v *wire.Validator, m *controlv1.SystemCore) *State {
		v.RequireKnownFields(encoded, m)
		return parseCore(v, m)
	})
	if err != nil {
		decoder.Fail()
		return nil
	}
	s.nextVersion = nextVersion
	return s
}

func parseCore(v *wire.Validator, m *controlv1.SystemCore) *State {
	s := newState()
	s.AppliedIndex, s.AppliedTerm, s.clusterID = m.GetAppliedIndex(), m.GetAppliedTerm(), m.GetClusterId()
	s.ViewVersion, s.NextRangeID = system.ViewVersion(m.GetViewVersion()), meta.RangeID(m.GetNextRangeId())
	s.ReadOnlyRegions = wire.ConvertList(m.GetReadOnlyRegions(), func(name string) meta.Region { return meta.Region(name) })
	s.setNodes(wire.ParseList(v, m.GetNodes(), parseNodeState))
	s.Preferences = wire.ConvertList(m.GetPreferences(), parsePreference)
	s.Collection = collection.ParseState(v, m.GetCollection())
	s.Backup = backupstate.ParseState(m.GetBackup())
	s.ExplicitSettings = settings.ParseValues(m.GetExplicitSettings())
	s.ActiveVersion = clusterversion.Version(m.GetActiveVersion())
	s.Restarts = apiconvert.DecodeRestarts(m.GetRestarts())
	s.ClockStep = clustertime.ParseStepState(v, m.GetClockStep())
	s.previousStepID = s.Restarts.GetLast().StepID
	return s
}

func (s *State) setNodes(nodes []*Node) {
	s.Nodes = nodes
	for i, node := range nodes {
		node.ID, node.isReadOnly = meta.NodeID(i+1), slices.Contains(s.ReadOnlyRegions, node.Identity.Region)
	}
}

func (n *Node) toProto() *controlv1.NodeState {
	return &controlv1.NodeState{
		Identity:     n.Identity.ToProto(),
		Membership:   uint32(n.Membership),
		Revocation:   uint32(n.Revocation),
		Liveness:     n.Liveness.ToProto(),
		StartsRegion: n.startsRegion,
		IsDead:       n.IsDead,
		ReturnEpoch:  uint64(n.ReturnEpoch),
		MemberId:     uint64(n.MemberID),
		Role:         uint32(n.role),
		ViewVersion:  uint64(n.version),
		FlagSettings: n.FlagSettings.ToProto(),
		Versions:     n.versions.ToProto(),
	}
}

func parseNodeState(v *wire.Validator, m *controlv1.NodeState) *Node {
	return &Node{
		Identity:     system.ParseJoinRequest(v, m.GetIdentity()),
		Membership:   wire.ParseEnum(v, m.GetMembership(), meta.MembershipRemoved),
		Revocation:   wire.ParseEnum(v, m.GetRevocation(), RevocationLost),
		Liveness:     liveness.ParseRecord(m.GetLiveness()),
		startsRegion: m.GetStartsRegion(),
		IsDead:       m.GetIsDead(),
		ReturnEpoch:  meta.Epoch(m.GetReturnEpoch()),
		MemberID:     MemberID(m.GetMemberId()),
		role:         wire.ParseEnum(v, m.GetRole(), RoleOutgoing),
		version:      system.ViewVersion(m.GetViewVersion()),
		FlagSettings: settings.ParseValues(m.GetFlagSettings()),
		versions:     clusterversion.FromProto(m.GetVersions()),
	}
}

func convertPreference(preference placement.LeasePreference) *controlv1.LeasePreference {
	return &controlv1.LeasePreference{Prefix: preference.Prefix, Region: string(preference.Region)}
}

func parsePreference(m *controlv1.LeasePreference) placement.LeasePreference {
	return placement.LeasePreference{Prefix: m.GetPrefix(), Region: meta.Region(m.GetRegion())}
}

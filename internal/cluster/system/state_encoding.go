package system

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
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// corePrefix differs from the start of every core before version 6.
const corePrefix = "\x00\x00"

// encodeCore encodes everything but the ranges.
func (s *state) encodeCore() []byte {
	core := &controlv1.SystemCore{
		AppliedIndex:     s.appliedIndex,
		AppliedTerm:      s.appliedTerm,
		ClusterId:        s.clusterID,
		ViewVersion:      uint64(s.viewVersion),
		NextRangeId:      uint64(s.nextRangeID),
		Nodes:            wire.ConvertList(s.nodes, (*nodeState).toProto),
		Preferences:      wire.ConvertList(s.preferences, convertPreference),
		Collection:       s.collection.ToProto(),
		Backup:           s.backup.ToProto(),
		ExplicitSettings: s.explicitSettings.ToProto(),
		ActiveVersion:    uint32(s.activeVersion),
		Restarts:         apiconvert.EncodeRestarts(s.restarts),
		ClockStep:        s.clockStep.ToProto(),
		ReadOnlyRegions:  wire.ConvertList(s.readOnlyRegions, func(region meta.Region) string { return string(region) }),
	}
	return wire.AppendBytes([]byte(corePrefix), s.nextVersion.appendToCore(wire.AppendProto(nil, core)))
}

// decodeCore returns nil only if it has failed the decoder.
func decodeCore(decoder *wire.Decoder) *state {
	if !decoder.SkipPrefix(corePrefix) {
		return decodeReleasedCore(decoder)
	}
	var nextVersion nextVersionState
	encoded := nextVersion.cutFromCore(decoder.ReadBytes())
	s, err := wire.DecodeProto(encoded, func(v *wire.Validator, m *controlv1.SystemCore) *state {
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

func parseCore(v *wire.Validator, m *controlv1.SystemCore) *state {
	s := newState()
	s.appliedIndex, s.appliedTerm, s.clusterID = m.GetAppliedIndex(), m.GetAppliedTerm(), m.GetClusterId()
	s.viewVersion, s.nextRangeID = ViewVersion(m.GetViewVersion()), meta.RangeID(m.GetNextRangeId())
	s.readOnlyRegions = wire.ConvertList(m.GetReadOnlyRegions(), func(name string) meta.Region { return meta.Region(name) })
	s.setNodes(wire.ParseList(v, m.GetNodes(), parseNodeState))
	s.preferences = wire.ConvertList(m.GetPreferences(), parsePreference)
	s.collection = collection.ParseState(v, m.GetCollection())
	s.backup = backupstate.ParseState(m.GetBackup())
	s.explicitSettings = settings.ParseValues(m.GetExplicitSettings())
	s.activeVersion = clusterversion.Version(m.GetActiveVersion())
	s.restarts = apiconvert.DecodeRestarts(m.GetRestarts())
	s.clockStep = clustertime.ParseStepState(v, m.GetClockStep())
	s.previousStepID = s.restarts.GetLast().StepID
	return s
}

func (s *state) setNodes(nodes []*nodeState) {
	s.nodes = nodes
	for i, node := range nodes {
		node.id, node.isReadOnly = meta.NodeID(i+1), slices.Contains(s.readOnlyRegions, node.identity.Region)
	}
}

func (n *nodeState) toProto() *controlv1.NodeState {
	return &controlv1.NodeState{
		Identity:     n.identity.ToProto(),
		Membership:   uint32(n.membership),
		Revocation:   uint32(n.revocation),
		Liveness:     n.liveness.ToProto(),
		StartsRegion: n.startsRegion,
		IsDead:       n.isDead,
		ReturnEpoch:  uint64(n.returnEpoch),
		MemberId:     uint64(n.memberID),
		Role:         uint32(n.role),
		ViewVersion:  uint64(n.version),
		FlagSettings: n.flagSettings.ToProto(),
		Versions:     n.versions.ToProto(),
	}
}

func parseNodeState(v *wire.Validator, m *controlv1.NodeState) *nodeState {
	return &nodeState{
		identity:     ParseJoinRequest(v, m.GetIdentity()),
		membership:   wire.ParseEnum(v, m.GetMembership(), meta.MembershipRemoved),
		revocation:   wire.ParseEnum(v, m.GetRevocation(), revocationLost),
		liveness:     liveness.ParseRecord(m.GetLiveness()),
		startsRegion: m.GetStartsRegion(),
		isDead:       m.GetIsDead(),
		returnEpoch:  meta.Epoch(m.GetReturnEpoch()),
		memberID:     memberID(m.GetMemberId()),
		role:         wire.ParseEnum(v, m.GetRole(), roleOutgoing),
		version:      ViewVersion(m.GetViewVersion()),
		flagSettings: settings.ParseValues(m.GetFlagSettings()),
		versions:     clusterversion.FromProto(m.GetVersions()),
	}
}

// ToProto returns the message for r.
func (r JoinRequest) ToProto() *controlv1.NodeIdentity {
	return &controlv1.NodeIdentity{StoreId: r.StoreID.toProto(), Region: string(r.Region), Zone: r.Zone, Address: r.Address, HttpAddress: r.HTTPAddress}
}

// ParseJoinRequest is the inverse of JoinRequest.ToProto.
func ParseJoinRequest(v *wire.Validator, m *controlv1.NodeIdentity) JoinRequest {
	return JoinRequest{
		StoreID: parseStoreID(v, m.GetStoreId()), Region: meta.Region(m.GetRegion()), Address: m.GetAddress(), HTTPAddress: m.GetHttpAddress(),
		Zone: m.GetZone(),
	}
}

func convertPreference(preference placement.LeasePreference) *controlv1.LeasePreference {
	return &controlv1.LeasePreference{Prefix: preference.Prefix, Region: string(preference.Region)}
}

func parsePreference(m *controlv1.LeasePreference) placement.LeasePreference {
	return placement.LeasePreference{Prefix: m.GetPrefix(), Region: meta.Region(m.GetRegion())}
}

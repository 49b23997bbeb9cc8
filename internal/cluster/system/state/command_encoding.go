package state

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// Command is a command that a leader may propose. The others are only in logs before version 6.
type Command interface {
	loggedCommand
	toCommandProto() *controlv1.Command
}

// AppendCommand adds c to an entry of the system log, which may be empty.
func AppendCommand(entry []byte, c Command) []byte {
	return wire.AppendProto(entry, &controlv1.SystemEntry{Commands: []*controlv1.Command{c.toCommandProto()}})
}

// decodeEntry returns all commands of an entry, or an error if it cannot read every field of each.
func decodeEntry(entry []byte) ([]loggedCommand, error) {
	if isReleasedEntry(entry) {
		return decodeReleasedEntry(entry)
	}
	if commands := decodeNextVersionEntry(entry); commands != nil {
		return commands, nil
	}
	return wire.DecodeProto(entry, func(v *wire.Validator, m *controlv1.SystemEntry) []loggedCommand {
		v.RequireKnownFields(entry, m)
		return wire.ParseList(v, m.GetCommands(), parseCommand)
	})
}

func parseCommand(v *wire.Validator, m *controlv1.Command) loggedCommand {
	switch m.GetKind().(type) {
	case *controlv1.Command_Heartbeat:
		return ParseHeartbeat(v, m.GetHeartbeat())
	case *controlv1.Command_EndEpoch_:
		c := m.GetEndEpoch()
		return EndEpochCommand{codec.ParseNodeID(v, c.GetNodeId()), meta.Epoch(c.GetEpoch()), meta.DiskCounter(c.GetLastCounter())}
	case *controlv1.Command_MarkDeadNodeId:
		return MarkDeadCommand{codec.ParseNodeID(v, m.GetMarkDeadNodeId())}
	case *controlv1.Command_RemoveNodeId:
		return RemoveNodeCommand{codec.ParseNodeID(v, m.GetRemoveNodeId())}
	case *controlv1.Command_UpdateDirectory:
		return ParseDirectoryUpdate(v, m.GetUpdateDirectory())
	case *controlv1.Command_Join:
		return RegionJoinCommand{system.ParseJoinRequest(v, m.GetJoin())}
	case *controlv1.Command_SetMembership_:
		c := m.GetSetMembership()
		return SetMembershipCommand{codec.ParseNodeID(v, c.GetNodeId()), wire.ParseEnum(v, c.GetMembership(), meta.MembershipDecommissioning)}
	case *controlv1.Command_SetPreference:
		return SetPreferenceCommand{parsePreference(m.GetSetPreference())}
	case *controlv1.Command_RevokeNode_:
		return RevocationCommand{codec.ParseNodeID(v, m.GetRevokeNode().GetNodeId()), meta.DiskCounter(m.GetRevokeNode().GetLastCounter())}
	case *controlv1.Command_DecommissionNodeId:
		return DecommissionCommand{codec.ParseNodeID(v, m.GetDecommissionNodeId())}
	case *controlv1.Command_RevokeLostNode_:
		return LostNodeCommand{codec.ParseNodeID(v, m.GetRevokeLostNode().GetNodeId()), m.GetRevokeLostNode().GetIsOverride()}
	case *controlv1.Command_FinalizeVersion:
		return FinalizeUpgradeCommand{clusterversion.Version(m.GetFinalizeVersion())}
	case *controlv1.Command_Collection:
		return CollectionCommand{collection.ParseCommand(v, m.GetCollection())}
	case *controlv1.Command_SetStepState:
		return StepStateCommand{clustertime.ParseStepState(v, m.GetSetStepState())}
	case *controlv1.Command_Backup:
		return BackupCommand{backupstate.ParseCommand(m.GetBackup())}
	case *controlv1.Command_SetSetting_:
		return SetSettingCommand{settings.ParseID(v, m.GetSetSetting().GetId()), time.Duration(m.GetSetSetting().GetValue())}
	case *controlv1.Command_SetFlagSettings_:
		c := m.GetSetFlagSettings()
		return FlagSettingsCommand{codec.ParseNodeID(v, c.GetNodeId()), settings.ParseValues(c.GetValues())}
	case *controlv1.Command_RecordRestart:
		return RecordRestartCommand{apiconvert.DecodeRestart(m.GetRecordRestart())}
	case *controlv1.Command_SetReadOnlyRegion_:
		return ReadOnlyRegionCommand{meta.Region(m.GetSetReadOnlyRegion().GetRegion()), m.GetSetReadOnlyRegion().GetIsReadOnly()}
	default:
		v.Require(false)
		return nil
	}
}

func (c HeartbeatCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_Heartbeat{Heartbeat: c.ToProto()}}
}

func (c EndEpochCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_EndEpoch_{EndEpoch: &controlv1.Command_EndEpoch{
		NodeId: uint32(c.NodeID), Epoch: uint64(c.Epoch), LastCounter: uint64(c.LastCounter),
	}}}
}

func (c MarkDeadCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_MarkDeadNodeId{MarkDeadNodeId: uint32(c.NodeID)}}
}

func (c RemoveNodeCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_RemoveNodeId{RemoveNodeId: uint32(c.NodeID)}}
}

func (c UpdateDirectoryCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_UpdateDirectory{UpdateDirectory: c.ToProto()}}
}

func (c RegionJoinCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_Join{Join: c.Request.ToProto()}}
}

func (c SetMembershipCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_SetMembership_{SetMembership: &controlv1.Command_SetMembership{
		NodeId: uint32(c.NodeID), Membership: uint32(c.Membership),
	}}}
}

func (c SetPreferenceCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_SetPreference{SetPreference: convertPreference(c.Preference)}}
}

func (c ReadOnlyRegionCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_SetReadOnlyRegion_{SetReadOnlyRegion: &controlv1.Command_SetReadOnlyRegion{
		Region: string(c.Region), IsReadOnly: c.IsReadOnly,
	}}}
}

func (c RevocationCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_RevokeNode_{RevokeNode: &controlv1.Command_RevokeNode{
		NodeId: uint32(c.NodeID), LastCounter: uint64(c.LastCounter),
	}}}
}

func (c DecommissionCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_DecommissionNodeId{DecommissionNodeId: uint32(c.NodeID)}}
}

func (c LostNodeCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_RevokeLostNode_{RevokeLostNode: &controlv1.Command_RevokeLostNode{
		NodeId: uint32(c.NodeID), IsOverride: c.IsOverride,
	}}}
}

func (c FinalizeUpgradeCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_FinalizeVersion{FinalizeVersion: uint32(c.Version)}}
}

func (c CollectionCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_Collection{Collection: c.ToProto()}}
}

func (c SetSettingCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_SetSetting_{SetSetting: &controlv1.Command_SetSetting{Id: uint32(c.ID), Value: int64(c.Value)}}}
}

func (c FlagSettingsCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_SetFlagSettings_{SetFlagSettings: &controlv1.Command_SetFlagSettings{
		NodeId: uint32(c.NodeID), Values: c.Values.ToProto(),
	}}}
}

// ToProto returns the message for c, which requests and log entries share.
func (c HeartbeatCommand) ToProto() *controlv1.Heartbeat {
	return &controlv1.Heartbeat{
		NodeId:            uint32(c.NodeID),
		Incarnation:       uint64(c.Heartbeat.Incarnation),
		BootCounter:       uint64(c.Heartbeat.BootCounter),
		Counter:           uint64(c.Heartbeat.Counter),
		Expiration:        int64(c.Heartbeat.Expiration),
		HeldEpoch:         uint64(c.HeldEpoch),
		Address:           c.Address,
		HttpAddress:       c.HTTPAddress,
		Zone:              c.Zone,
		FirstEpoch:        uint64(c.FirstEpoch),
		IsDraining:        c.IsDraining,
		ReplicaCount:      int64(c.Report.Load.ReplicaCount),
		LeaseCount:        int64(c.Report.Load.LeaseCount),
		RequestsPerSecond: c.Report.Load.RequestsPerSecond,
		IsDiskLow:         c.Report.Load.IsDiskLow,
		Versions:          c.Versions.ToProto(),
	}
}

// ParseHeartbeat is the inverse of HeartbeatCommand.ToProto.
func ParseHeartbeat(v *wire.Validator, m *controlv1.Heartbeat) HeartbeatCommand {
	return HeartbeatCommand{
		NodeID: codec.ParseNodeID(v, m.GetNodeId()),
		Heartbeat: liveness.Heartbeat{
			Incarnation: liveness.Incarnation(m.GetIncarnation()),
			BootCounter: meta.DiskCounter(m.GetBootCounter()),
			Counter:     meta.DiskCounter(m.GetCounter()),
			Expiration:  hlc.Timestamp(m.GetExpiration()),
		},
		HeldEpoch:   meta.Epoch(m.GetHeldEpoch()),
		Address:     m.GetAddress(),
		HTTPAddress: m.GetHttpAddress(),
		Zone:        m.GetZone(),
		FirstEpoch:  meta.Epoch(m.GetFirstEpoch()),
		IsDraining:  m.GetIsDraining(),
		Report: NodeReport{Load: meta.NodeLoad{
			ReplicaCount:      int(m.GetReplicaCount()),
			LeaseCount:        int(m.GetLeaseCount()),
			RequestsPerSecond: m.GetRequestsPerSecond(),
			IsDiskLow:         m.GetIsDiskLow(),
		}},
		Versions: clusterversion.FromProto(m.GetVersions()),
	}
}

// ToProto returns the message for c, which requests and log entries share.
func (c UpdateDirectoryCommand) ToProto() *controlv1.DirectoryUpdate {
	return &controlv1.DirectoryUpdate{Ranges: wire.EncodeSequence(c.Ranges, meta.RangeInfo.AppendTo), AllocatesRangeIds: c.AllocatesRangeIDs}
}

// ParseDirectoryUpdate is the inverse of UpdateDirectoryCommand.ToProto.
func ParseDirectoryUpdate(v *wire.Validator, m *controlv1.DirectoryUpdate) UpdateDirectoryCommand {
	return UpdateDirectoryCommand{wire.ParseSequence(v, m.GetRanges(), meta.DecodeRangeInfo), m.GetAllocatesRangeIds()}
}

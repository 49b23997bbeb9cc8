package system

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// encodableCommand is a command that a leader may propose. The others are only in logs before version 6.
type encodableCommand interface {
	command
	toCommandProto() *controlv1.Command
}

// appendCommand adds c to an entry of the system log, which may be empty.
func appendCommand(entry []byte, c encodableCommand) []byte {
	return wire.AppendProto(entry, &controlv1.SystemEntry{Commands: []*controlv1.Command{c.toCommandProto()}})
}

// decodeEntry returns all commands of an entry, or an error if it cannot read every field of each.
func decodeEntry(entry []byte) ([]command, error) {
	if isReleasedEntry(entry) {
		return decodeReleasedEntry(entry)
	}
	if commands := decodeNextVersionEntry(entry); commands != nil {
		return commands, nil
	}
	return wire.DecodeProto(entry, func(v *wire.Validator, m *controlv1.SystemEntry) []command {
		v.RequireKnownFields(entry, m)
		return wire.ParseList(v, m.GetCommands(), parseCommand)
	})
}

func parseCommand(v *wire.Validator, m *controlv1.Command) command {
	switch m.GetKind().(type) {
	case *controlv1.Command_Heartbeat:
		return parseHeartbeat(v, m.GetHeartbeat())
	case *controlv1.Command_EndEpoch_:
		c := m.GetEndEpoch()
		return endEpochCommand{parseNodeID(v, c.GetNodeId()), meta.Epoch(c.GetEpoch()), meta.DiskCounter(c.GetLastCounter())}
	case *controlv1.Command_MarkDeadNodeId:
		return markDeadCommand{parseNodeID(v, m.GetMarkDeadNodeId())}
	case *controlv1.Command_RemoveNodeId:
		return removeNodeCommand{parseNodeID(v, m.GetRemoveNodeId())}
	case *controlv1.Command_UpdateDirectory:
		return parseDirectoryUpdate(v, m.GetUpdateDirectory())
	case *controlv1.Command_Join:
		return regionJoinCommand{ParseJoinRequest(v, m.GetJoin())}
	case *controlv1.Command_SetMembership_:
		c := m.GetSetMembership()
		return setMembershipCommand{parseNodeID(v, c.GetNodeId()), wire.ParseEnum(v, c.GetMembership(), meta.MembershipDecommissioning)}
	case *controlv1.Command_SetPreference:
		return setPreferenceCommand{parsePreference(m.GetSetPreference())}
	case *controlv1.Command_RevokeNode_:
		return revocationCommand{parseNodeID(v, m.GetRevokeNode().GetNodeId()), meta.DiskCounter(m.GetRevokeNode().GetLastCounter())}
	case *controlv1.Command_DecommissionNodeId:
		return decommissionCommand{parseNodeID(v, m.GetDecommissionNodeId())}
	case *controlv1.Command_RevokeLostNode_:
		return lostNodeCommand{parseNodeID(v, m.GetRevokeLostNode().GetNodeId()), m.GetRevokeLostNode().GetIsOverride()}
	case *controlv1.Command_FinalizeVersion:
		return finalizeUpgradeCommand{clusterversion.Version(m.GetFinalizeVersion())}
	case *controlv1.Command_Collection:
		return collectionCommand{collection.ParseCommand(v, m.GetCollection())}
	case *controlv1.Command_SetStepState:
		return stepStateCommand{clustertime.ParseStepState(v, m.GetSetStepState())}
	case *controlv1.Command_Backup:
		return backupCommand{backupstate.ParseCommand(m.GetBackup())}
	case *controlv1.Command_SetSetting_:
		return setSettingCommand{settings.ParseID(v, m.GetSetSetting().GetId()), time.Duration(m.GetSetSetting().GetValue())}
	case *controlv1.Command_SetFlagSettings_:
		c := m.GetSetFlagSettings()
		return flagSettingsCommand{parseNodeID(v, c.GetNodeId()), settings.ParseValues(c.GetValues())}
	case *controlv1.Command_RecordRestart:
		return recordRestartCommand{apiconvert.DecodeRestart(m.GetRecordRestart())}
	case *controlv1.Command_SetReadOnlyRegion_:
		return readOnlyRegionCommand{meta.Region(m.GetSetReadOnlyRegion().GetRegion()), m.GetSetReadOnlyRegion().GetIsReadOnly()}
	default:
		v.Require(false)
		return nil
	}
}

func (c heartbeatCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_Heartbeat{Heartbeat: c.toProto()}}
}

func (c endEpochCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_EndEpoch_{EndEpoch: &controlv1.Command_EndEpoch{
		NodeId: uint32(c.nodeID), Epoch: uint64(c.epoch), LastCounter: uint64(c.lastCounter),
	}}}
}

func (c markDeadCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_MarkDeadNodeId{MarkDeadNodeId: uint32(c.nodeID)}}
}

func (c removeNodeCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_RemoveNodeId{RemoveNodeId: uint32(c.nodeID)}}
}

func (c updateDirectoryCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_UpdateDirectory{UpdateDirectory: c.toProto()}}
}

func (c regionJoinCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_Join{Join: c.request.ToProto()}}
}

func (c setMembershipCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_SetMembership_{SetMembership: &controlv1.Command_SetMembership{
		NodeId: uint32(c.nodeID), Membership: uint32(c.membership),
	}}}
}

func (c setPreferenceCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_SetPreference{SetPreference: convertPreference(c.preference)}}
}

func (c readOnlyRegionCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_SetReadOnlyRegion_{SetReadOnlyRegion: &controlv1.Command_SetReadOnlyRegion{
		Region: string(c.region), IsReadOnly: c.isReadOnly,
	}}}
}

func (c revocationCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_RevokeNode_{RevokeNode: &controlv1.Command_RevokeNode{
		NodeId: uint32(c.nodeID), LastCounter: uint64(c.lastCounter),
	}}}
}

func (c decommissionCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_DecommissionNodeId{DecommissionNodeId: uint32(c.nodeID)}}
}

func (c lostNodeCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_RevokeLostNode_{RevokeLostNode: &controlv1.Command_RevokeLostNode{
		NodeId: uint32(c.nodeID), IsOverride: c.isOverride,
	}}}
}

func (c finalizeUpgradeCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_FinalizeVersion{FinalizeVersion: uint32(c.version)}}
}

func (c collectionCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_Collection{Collection: c.ToProto()}}
}

func (c setSettingCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_SetSetting_{SetSetting: &controlv1.Command_SetSetting{Id: uint32(c.id), Value: int64(c.value)}}}
}

func (c flagSettingsCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_SetFlagSettings_{SetFlagSettings: &controlv1.Command_SetFlagSettings{
		NodeId: uint32(c.nodeID), Values: c.values.ToProto(),
	}}}
}

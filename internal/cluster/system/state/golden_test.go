package state

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
)

func TestGoldenFormats(t *testing.T) {
	f := golden.Open(t)
	f.IgnoreExportOf("state.")
	addCommandFormats(t, f)
	golden.AddFormat(f, "core", func(sample *coreSample) []byte {
		s := newState()
		s.AppliedIndex, s.AppliedTerm, s.clusterID, s.ViewVersion, s.NextRangeID, s.ActiveVersion = 1, 2, "c", 3, 4, 5
		s.Preferences, s.Collection, s.ExplicitSettings = sample.preferences, sample.collection, sample.settings
		s.Backup = sample.backup
		s.setNodes(sample.nodes)
		s.Nodes[0].Report, s.Nodes[1].Report = NodeReport{}, NodeReport{}
		return golden.RequireRoundTrip(t, s, (*State).EncodeCore, func(encoded []byte) (*State, error) {
			decoder := wire.NewDecoder(encoded)
			decoded := decodeCore(decoder)
			decoded.Directory, decoded.Counts = s.Directory, s.Counts // The core has no ranges.
			return decoded, decoder.Finish()
		})
	})
}

type coreSample struct {
	nodes       []*Node
	preferences []placement.LeasePreference
	collection  collection.State
	backup      backupstate.State
	settings    settings.Values
}

type commandSamples struct {
	Heartbeat       HeartbeatCommand
	EndEpoch        EndEpochCommand
	MarkDead        MarkDeadCommand
	RemoveNode      RemoveNodeCommand
	UpdateDirectory UpdateDirectoryCommand
	Join            RegionJoinCommand
	SetMembership   SetMembershipCommand
	SetPreference   SetPreferenceCommand
	Revocation      RevocationCommand
	Decommission    DecommissionCommand
	LostNode        LostNodeCommand
	FinalizeUpgrade FinalizeUpgradeCommand
	SetSetting      SetSettingCommand
	FlagSettings    FlagSettingsCommand
	RaiseBound      collection.RaiseBound
	ObserveTime     collection.ObserveTime
	CreateHold      collection.CreateHold
	RenewHold       collection.RenewHold
	ReleaseHold     collection.ReleaseHold
	Backup          BackupCommand
}

func addCommandFormats(t *testing.T, f *golden.File) {
	t.Helper()
	golden.AddFormat(f, "entry", func(samples *commandSamples) (entry []byte) {
		samples.SetSetting.ID = settings.Retention
		load := &samples.Heartbeat.Report.Load
		*load = meta.NodeLoad{ReplicaCount: load.ReplicaCount, LeaseCount: load.LeaseCount, RequestsPerSecond: load.RequestsPerSecond, IsDiskLow: load.IsDiskLow}
		var commands []loggedCommand
		for _, field := range reflect.ValueOf(*samples).Fields() {
			c, _ := reflect.TypeAssert[Command](field)
			if operation, isOperation := reflect.TypeAssert[collection.Operation](field); isOperation {
				c = CollectionCommand{collection.Command{Elapsed: 1, Operation: operation}}
			}
			commands, entry = append(commands, c), AppendCommand(entry, c)
		}
		return golden.RequireRoundTrip(t, commands, func([]loggedCommand) []byte { return entry }, decodeEntry)
	})
}

func TestUnknownCommandOrFieldIsAnError(t *testing.T) {
	known := AppendCommand(nil, SetSettingCommand{settings.Retention, time.Hour})
	for name, unknown := range map[string]string{
		"a command": "7a03f80101", "an empty command": "7a00", "a field of a command": "7a06120408017801",
		"a collection operation": "7a046a027801", "a field of the entry": "0801",
	} {
		s := newFuzzState(t)
		err := s.ApplyEntry(slices.Concat(known, decodeHex(t, unknown)), func(error) {})
		if !errors.Is(err, wire.ErrMalformed) || s.ExplicitSettings != (settings.Values{}) {
			t.Errorf("with %s, the error is %v and the settings are %v, expected ErrMalformed and no change", name, err, s.ExplicitSettings)
		}
	}
	if _, err := decodeEntry([]byte{byte(kindRestartGap), byte(kindLegacyLowerBound + 1)}); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("with an unknown released kind, the error is %v, expected ErrMalformed", err)
	}
}

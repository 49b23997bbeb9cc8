// Package settings defines the values on which all nodes of a cluster agree. The system group replicates them.
//
// A setting has the value that an operator has set. Without one, it has the highest value in the nodes' flags, or else its default.
package settings

import (
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
)

// ID is the index of a setting in Values. It is stored, so a new setting takes the next one.
type ID uint8

// The settings.
const (
	Retention ID = iota
	BackupHold
	ReplicasPerRegion
	settingCount
)

// MinRetention is the shortest retention period. A shorter one would collect history under follower reads.
const MinRetention = 5 * time.Second

// Definition describes a setting.
type Definition struct {
	Name, Description string
	minimum, maximum  time.Duration
	// Default is zero for a setting that has a flag.
	Default time.Duration
	// isCount is true if the values are plain numbers, and not durations.
	isCount bool
	// MinVersion is the cluster version that a change needs.
	MinVersion clusterversion.Version
}

var definitions = [settingCount]Definition{
	Retention: {
		Name: "retention", Description: "how long overwritten and deleted versions stay readable",
		minimum: MinRetention, maximum: 100_000 * time.Hour,
	},
	// The default outlasts the interval of a daily backup.
	BackupHold: {
		Name: "backup_hold", Description: "how long all history is kept after a backup, for the next one",
		minimum: time.Minute, maximum: collection.MaxHoldTTL, Default: 26 * time.Hour,
	},
	// With 2, reads stay in their region while a node is down, and ranges survive the loss of a region and then of a node.
	// The default is 1, because 2 doubles the storage and the traffic between regions. Choose it if a region has so few nodes
	// that the reads of one matter. See journal/standbys.md.
	ReplicasPerRegion: {
		Name: "replicas-per-region", Description: "replicas of each range in each region; the second is a non-voting standby",
		minimum: 1, maximum: 2, Default: 1, isCount: true, MinVersion: clusterversion.Standbys,
	},
}

// GetDefinition returns the definition of id.
func (id ID) GetDefinition() Definition { return definitions[id] }

// FindID returns the setting with name, or a *meta.Error.
func FindID(name string) (ID, error) {
	var names []string
	for id, definition := range definitions {
		if definition.Name == name {
			return ID(id), nil
		}
		names = append(names, definition.Name)
	}
	return 0, meta.NewError(meta.CodeInvalidArgument, "setting %.64q is not known, expected one of: %s", name, strings.Join(names, ", "))
}

// ParseValue returns the value that text gives the setting, or a *meta.Error.
func (id ID) ParseValue(text string) (time.Duration, error) {
	definition := definitions[id]
	if definition.isCount {
		count, err := strconv.ParseInt(text, 10, 64)
		if value := time.Duration(count); err == nil && value >= definition.minimum && value <= definition.maximum {
			return value, nil
		}
		return 0, meta.NewError(meta.CodeInvalidArgument, "%s is %.64q, expected an integer from %d to %d",
			definition.Name, text, definition.minimum, definition.maximum)
	}
	value, err := time.ParseDuration(text)
	if err != nil || value < definition.minimum || value > definition.maximum {
		return 0, meta.NewError(meta.CodeInvalidArgument, "%s is %.64q, expected a duration from %v to %v, such as 30m or 24h",
			definition.Name, text, definition.minimum, definition.maximum)
	}
	return value, nil
}

// FormatValue is the inverse of ParseValue.
func (id ID) FormatValue(value time.Duration) string {
	if definitions[id].isCount {
		return strconv.FormatInt(int64(value), 10)
	}
	return value.String()
}

// ParseID requires the ID of a known setting.
func ParseID(v *wire.Validator, id uint32) ID { return wire.ParseEnum(v, id, settingCount-1) }

// Values has an element for each setting. Zero means that it has no value.
type Values [settingCount]time.Duration

// GetReplicasPerRegion returns the value of ReplicasPerRegion, which is a count.
func (v Values) GetReplicasPerRegion() int { return int(v[ReplicasPerRegion]) }

// ToProto returns the repeated field for v.
func (v Values) ToProto() []int64 { return wire.ConvertInts[int64](v[:]) }

// ParseValues is the inverse of Values.ToProto. It skips the settings of a later release.
func ParseValues(field []int64) (values Values) {
	copy(values[:], wire.ConvertInts[time.Duration](field))
	return values
}

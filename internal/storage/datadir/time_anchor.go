package datadir

import (
	"encoding/json"
	"path/filepath"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const timeAnchorName = "time-anchor"

// TimeAnchor holds simultaneous readings of the cluster time and of the machine's clocks.
type TimeAnchor struct {
	ClusterTime hlc.Timestamp `json:"cluster_time"`
	Era         hlc.Era       `json:"era"`
	Wall        hlc.Timestamp `json:"wall"`
	// BootID names the run of the operating system in which SinceBoot counts. It is empty if it is unknown.
	BootID    string        `json:"boot_id"`
	SinceBoot time.Duration `json:"since_boot"`
	// TimeOfDayFloor is that of hlc.Reading.
	TimeOfDayFloor hlc.Timestamp `json:"time_of_day_floor"`
}

// WriteTimeAnchor durably replaces the anchor.
func (d *Directory) WriteTimeAnchor(anchor TimeAnchor) error {
	content, err := json.Marshal(anchor)
	if err != nil {
		return err
	}
	return writeChecksummed(filepath.Join(d.path, storeName, timeAnchorName), content)
}

// ReadTimeAnchor returns what WriteTimeAnchor wrote last. The error matches fs.ErrNotExist if it was never called.
func (d *Directory) ReadTimeAnchor() (anchor TimeAnchor, err error) {
	content, err := readChecksummed(filepath.Join(d.path, storeName, timeAnchorName))
	if err == nil {
		err = json.Unmarshal(content, &anchor)
	}
	return anchor, err
}

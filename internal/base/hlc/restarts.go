package hlc

import "slices"

// maxRestartCount bounds the size of a view and a topology.
const maxRestartCount = 32

// Restart is what the readings after one start of the cluster time share. StepID is that of the last step with this floor.
type Restart struct {
	MinStalenessTimestamp Timestamp
	StepID                StepID
}

// GetRestart returns the restart that r follows.
func (r Reading) GetRestart() Restart { return Restart{r.MinStalenessTimestamp, r.StepID} }

// Restarts lists the last restarts of a cluster generation that have committed a heartbeat, oldest first. It is immutable.
type Restarts []Restart

// GetLast returns the zero value if the list is empty.
func (list Restarts) GetLast() Restart {
	if len(list) == 0 {
		return Restart{}
	}
	return list[len(list)-1]
}

// AppendRestart returns the list with restart, unless that is not after the last.
func (list Restarts) AppendRestart(restart Restart) Restarts {
	if restart.StepID <= list.GetLast().StepID {
		return list
	}
	if len(list) > 0 && restart.MinStalenessTimestamp == list.GetLast().MinStalenessTimestamp {
		list = list[:len(list)-1]
	}
	return append(slices.Clip(list[max(len(list)+1-maxRestartCount, 0):]), restart)
}

// AppendReading adds the restart of a node's reading to the list of its view, which must have been loaded after the reading.
// The view lacks that restart until the node's second heartbeat in it, and before the cluster version that records restarts.
func (list Restarts) AppendReading(reading Reading) Restarts {
	if !reading.HasSample() {
		return list
	}
	return list.AppendRestart(reading.GetRestart())
}

// ListBefore returns the restarts that next can have followed. Its floor is above the heartbeats of those.
// Any other has the same floor, or belongs to disks that were rolled back.
func (list Restarts) ListBefore(next Restart) Restarts {
	count := 0
	for count < len(list) && Timestamp(list[count].StepID) < next.MinStalenessTimestamp {
		count++
	}
	return list[:count:count]
}

// CoversID reports whether the list begins at or before the restart with id.
func (list Restarts) CoversID(id HistoryID) bool {
	return len(list) > 0 && list[0].MinStalenessTimestamp <= id
}

package check

import "github.com/tidemark-db/tidemark/audit/history"

// checkBackups requires that a run restores the rows at its timestamp, with every write that was acknowledged before it began.
func checkBackups(m *model, result *Result) {
	for i := range m.Backups {
		if backup := &m.Backups[i]; backup.Code == history.CodeOK {
			m.observeSnapshot(result, backup)
			m.observeRecency(result, backup, 0)
		} else {
			result.addObservation(false, backup)
		}
	}
}

func checkDelayedCommands(m *model, result *Result) {
	for _, command := range m.DelayedCommands {
		result.addObservation(command.FinalValue == command.LaterValue, command)
	}
}

func checkReadiness(m *model, result *Result) {
	for _, call := range m.ReadsAfterReadiness {
		if call.Code != history.CodeNoLocalReplica {
			result.addObservation(call.Code == history.CodeOK, call)
		}
	}
}

func checkRollbacks(m *model, result *Result) {
	for _, call := range m.ReadsAfterRollback {
		result.addObservation(call.Code == history.CodeHistoryCollected, call)
	}
}

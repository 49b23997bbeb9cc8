package restartcheck

// A check stops waiting for a voter that has been removed. But that voter may have led, and have committed entries with the
// replica's forgotten acknowledgement and with another voter, which has answered before it got them, is excluded, or has left a certificate.
// So none of those three counts until a remaining voter confirms the removal: its log then has all those entries.
// Otherwise every voter must answer a request that was sent after the removal. See journal/bugs/removed-verifier.md.

// ConfigVersion orders the applied configurations of a group. It is a range's descriptor version, or the system group's applied index.
type ConfigVersion uint64

// RecordRemoval takes an applied configuration that lacks a voter, before the check has passed.
func (b *Bounds) RecordRemoval(version ConfigVersion) { b.removalVersion = version }

// ConfirmRemoval takes the status of a voter in the newest applied configuration whose log the check does not ignore.
func (b *Bounds) ConfirmRemoval(status VerifierStatus) {
	if status.AppliedVersion >= b.removalVersion {
		b.removalVersion = 0
	}
}

// HasUnconfirmedRemoval reports whether exclusions and certificates are no evidence.
func (b *Bounds) HasUnconfirmedRemoval() bool { return b.removalVersion != 0 }

func (b *Bounds) isOutdated(status VerifierStatus) bool {
	return status.Phase != PhaseUnknown && max(status.RequestedVersion, status.AppliedVersion) < b.removalVersion
}

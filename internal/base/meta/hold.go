package meta

// SharedHoldSuffix ends the label of a hold that its callers only renew, and never release.
// All requests with one such label and timestamp that allow a partial hold get the same hold.
const SharedHoldSuffix = ", shared after failures"

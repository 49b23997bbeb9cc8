package oracle

// VoterCount is the number of voters that the manual promises for each range, and the cluster size from which a write
// survives a lost disk. The checks do not take it from the product, whose errors they would then share.
const VoterCount = 3

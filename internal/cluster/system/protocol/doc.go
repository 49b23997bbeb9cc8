// Package protocol has the system group's messages and their encodings: a Request from an agent to the leader,
// a Reply to an agent, and a MemberMessage between members. Decoding validates node IDs and enumerations.
package protocol

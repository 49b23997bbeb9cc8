package system

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// RetireRequest describes a copy of a node's data directory, whose process neither votes nor serves.
type RetireRequest struct {
	NodeID              meta.NodeID
	Address             string
	AcknowledgedCounter meta.DiskCounter
}

// MaxNameBytes bounds a region name or an address.
const MaxNameBytes = 300

// JoinRequest describes a node that has no NodeID yet.
type JoinRequest struct {
	StoreID              StoreID
	Region               meta.Region
	Address, HTTPAddress string
	Zone                 string
}

// JoinResult is what a node needs to call store.Bootstrap and to start.
type JoinResult struct {
	ClusterID string
	NodeID    meta.NodeID
	View      *View
	// EncodedRanges holds the node's initial ranges. It is empty unless the node was part of the InitRequest.
	EncodedRanges []byte
}

// DecodeRanges returns the node's initial ranges.
func (r *JoinResult) DecodeRanges() ([]meta.RangeInfo, error) {
	var ranges []meta.RangeInfo
	decoder := wire.NewDecoder(r.EncodedRanges)
	for decoder.HasMore() {
		ranges = append(ranges, meta.DecodeRangeInfo(decoder))
	}
	return ranges, decoder.Finish()
}

// InitRequest describes a new cluster.
type InitRequest struct {
	ClusterID string
	// Nodes get the IDs 1 to len(Nodes), in this order.
	Nodes []JoinRequest
	// FirstMember is the node that calls Initialize. It is the group's only voter until others have joined.
	FirstMember meta.NodeID
	// SplitKeys are in strictly ascending order.
	SplitKeys [][]byte
}

// ValidateFields requires a store ID and a region, and names of at most MaxNameBytes.
func (r JoinRequest) ValidateFields() error {
	if r.StoreID == (StoreID{}) || r.Region == "" {
		return fmt.Errorf("the node at %q has store ID %x and region %q; both must be set", r.Address, r.StoreID, r.Region)
	}
	if longest := max(len(r.Region), len(r.Zone), len(r.Address), len(r.HTTPAddress)); longest > MaxNameBytes {
		return fmt.Errorf("a region, a zone or an address has %d bytes, expected at most %d", longest, MaxNameBytes)
	}
	return nil
}

// ToProto returns the message for r.
func (r JoinRequest) ToProto() *controlv1.NodeIdentity {
	return &controlv1.NodeIdentity{StoreId: r.StoreID.ToProto(), Region: string(r.Region), Zone: r.Zone, Address: r.Address, HttpAddress: r.HTTPAddress}
}

// ParseJoinRequest is the inverse of JoinRequest.ToProto.
func ParseJoinRequest(v *wire.Validator, m *controlv1.NodeIdentity) JoinRequest {
	return JoinRequest{
		StoreID: ParseStoreID(v, m.GetStoreId()), Region: meta.Region(m.GetRegion()), Address: m.GetAddress(), HTTPAddress: m.GetHttpAddress(),
		Zone: m.GetZone(),
	}
}

package frontend

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/resolver"
)

const (
	nameCheckInterval = time.Second
	// firstLookupTimeout lets the system's resolver pass over two silent name servers.
	firstLookupTimeout = 12 * time.Second
)

// nameMonitor keeps the host names that a node may dial resolved, and reports failures of DNS. It is safe for concurrent use.
type nameMonitor struct {
	// seedAddresses include the node's own.
	seedAddresses []string
	// getView returns nil before the node has joined a cluster.
	getView func() *system.View
	logger  *slog.Logger
}

func (f *Frontend) newNameMonitor(seedAddresses []string, storedView *system.View, logger *slog.Logger) *nameMonitor {
	return &nameMonitor{seedAddresses: seedAddresses, logger: logger, getView: func() *system.View {
		if running := f.running.Load(); running != nil {
			return running.GetView()
		}
		return storedView
	}}
}

func (m *nameMonitor) listAddresses() []string {
	addresses := slices.Clone(m.seedAddresses)
	if view := m.getView(); view != nil {
		for _, record := range view.Nodes {
			if record.Membership != meta.MembershipRemoved {
				addresses = append(addresses, record.Address)
			}
		}
	}
	return addresses
}

// WaitForFirstLookups precedes the checks of a start, whose short timeouts would take a slow lookup for an absent node.
func (f *Frontend) WaitForFirstLookups(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstLookupTimeout)
	defer cancel()
	resolver.WaitForAll(ctx, f.names.listAddresses())
}

// refreshNames runs until ctx ends, and logs the start and the end of each failure.
func (m *nameMonitor) refreshNames(ctx context.Context) {
	for wasFailing := false; retry.SleepFor(ctx, nameCheckInterval) == nil; {
		resolver.Refresh(m.listAddresses())
		failure := m.describeFailures()
		if failure != "" && !wasFailing {
			m.logger.Warn("DNS fails or is slow", "reason", failure)
		} else if failure == "" && wasFailing {
			m.logger.Info("DNS works again")
		}
		wasFailing = failure != ""
	}
}

func (m *nameMonitor) describeFailures() string { return resolver.DescribeFailures(m.listAddresses()) }

// addCause extends the reason for which a node is not ready with any failure of DNS.
func (m *nameMonitor) addCause(requestErr *meta.Error) *meta.Error {
	if failure := m.describeFailures(); failure != "" {
		return meta.NewError(requestErr.Code, "%s; %s", failure, requestErr.Message)
	}
	return requestErr
}

// AppendDNSWarning appends to warnings the current failure of DNS, if there is one.
func (f *Frontend) AppendDNSWarning(warnings []string) []string {
	if failure := f.names.describeFailures(); failure != "" {
		return append(warnings, "Repair DNS before you restart or decommission a node: "+failure+".")
	}
	return warnings
}

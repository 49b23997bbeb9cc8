package server

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// boundSockets keeps the ports open between two frontends, which can take long while the storage closes.
// Peers and the recover command take a closed port for a stopped process.
type boundSockets struct {
	shared, http *os.File
	// sharedListener and httpListener are those of the current frontend.
	sharedListener, httpListener net.Listener
}

// openListeners returns the listeners of one frontend. The first call binds the ports.
func (p *process) openListeners() (listener, httpListener net.Listener, err error) {
	var sharedErr, httpErr error
	if p.sockets.shared != nil {
		listener, sharedErr = net.FileListener(p.sockets.shared)
		httpListener, httpErr = net.FileListener(p.sockets.http)
	} else if listener, httpListener, err = p.bindListeners(); err == nil {
		p.sockets.shared, sharedErr = listener.(*net.TCPListener).File()
		p.sockets.http, httpErr = httpListener.(*net.TCPListener).File()
	}
	p.sockets.sharedListener, p.sockets.httpListener = listener, httpListener
	return listener, httpListener, errors.Join(err, sharedErr, httpErr)
}

func (s *boundSockets) closeSockets() { _, _ = s.shared.Close(), s.http.Close() }

// refuseConnections closes the HTTP port, and the shared one unless peers may still need it. Open connections stay.
// A refusal is the one failure after which a proxy can send a write to another node.
func (s *boundSockets) refuseConnections(keepsSharedPort bool) {
	s.closeSockets()
	if _ = s.httpListener.Close(); !keepsSharedPort {
		_ = s.sharedListener.Close()
	}
}

func (p *process) describeSelf() system.JoinRequest {
	return system.JoinRequest{
		StoreID: p.directory.GetIdentity().StoreID, Region: p.config.Region, Address: p.config.AdvertiseAddress, HTTPAddress: p.getAdvertisedHTTPAddress(),
		Zone: p.config.Zone,
	}
}

// bindListeners replaces the configured addresses with the bound ones, so that a new identity keeps the ports.
func (p *process) bindListeners() (listener, httpListener net.Listener, err error) {
	config := &p.config
	if listener, err = net.Listen("tcp", config.ListenAddress); err != nil {
		return nil, nil, fmt.Errorf("--listen %s: %w", config.ListenAddress, err)
	}
	if httpListener, err = net.Listen("tcp", config.HTTPAddress); err != nil {
		_ = listener.Close()
		return nil, nil, fmt.Errorf("--http %s: %w", config.HTTPAddress, err)
	}
	config.ListenAddress, config.HTTPAddress = getBoundAddress(config.ListenAddress, listener), getBoundAddress(config.HTTPAddress, httpListener)
	config.AdvertiseAddress = cmp.Or(config.AdvertiseAddress, config.ListenAddress)
	if config.OnListening != nil {
		config.OnListening(config.ListenAddress, config.HTTPAddress)
		config.OnListening = nil
	}
	return listener, httpListener, nil
}

func getBoundAddress(address string, listener net.Listener) string {
	host, _, _ := net.SplitHostPort(address)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return net.JoinHostPort(host, port)
}

// getAdvertisedHTTPAddress replaces a wildcard host of --http with the host of --advertise.
func (p *process) getAdvertisedHTTPAddress() string {
	host, port, _ := net.SplitHostPort(p.config.HTTPAddress)
	if isWildcardHost(host) {
		host, _, _ = net.SplitHostPort(p.config.AdvertiseAddress)
	}
	return net.JoinHostPort(host, port)
}

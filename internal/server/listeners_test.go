package server

import (
	"errors"
	"net"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestPortsStayOpenBetweenTwoFrontends(t *testing.T) {
	p := &process{config: Config{ListenAddress: "127.0.0.1:0", HTTPAddress: "127.0.0.1:0"}}
	defer p.sockets.closeSockets()
	listener, httpListener, err := p.openListeners()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, errors.Join(listener.Close(), httpListener.Close()))

	queued, err := net.Dial("tcp", p.config.ListenAddress)
	testkit.RequireNoError(t, err)
	listener, httpListener, err = p.openListeners()
	testkit.RequireNoError(t, err)
	accepted, err := listener.Accept()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, errors.Join(queued.Close(), accepted.Close(), listener.Close(), httpListener.Close()))
}

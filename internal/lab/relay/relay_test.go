package relay

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACutHoldsBackOneDirectionBetweenNamedProcesses(t *testing.T) {
	listen := func() net.Listener {
		l, err := net.Listen("tcp4", "127.0.0.1:0")
		require.NoError(t, err)
		return l
	}
	server, spare := listen(), listen()
	defer server.Close()
	require.NoError(t, spare.Close())
	n := New(func() map[int]string { return map[int]string{os.Getpid(): "client"} })
	defer n.Close()
	require.NoError(t, n.Route("server", spare.Addr().String(), server.Addr().String()))
	near, err := net.Dial("tcp", spare.Addr().String())
	require.NoError(t, err)
	defer near.Close()
	far, err := server.Accept()
	require.NoError(t, err)
	defer far.Close()
	receive := func(on net.Conn, wait time.Duration) error {
		require.NoError(t, on.SetReadDeadline(time.Now().Add(wait)))
		_, err := on.Read(make([]byte, 1))
		return err
	}
	send := func(from, to net.Conn, wait time.Duration) error {
		_, err := from.Write([]byte{1})
		require.NoError(t, err)
		return receive(to, wait)
	}
	const long, short = time.Minute, time.Second

	n.Cut(func(from, _ string) bool { return from == "another" }, true)
	heal := n.Cut(func(from, to string) bool { return from == "client" && to == "server" }, false)
	require.ErrorIs(t, send(near, far, short), os.ErrDeadlineExceeded)
	require.NoError(t, send(far, near, long))
	heal()
	require.NoError(t, receive(far, long), "it arrives late")

	heal = n.Cut(func(_, to string) bool { return to == "client" }, true)
	require.ErrorIs(t, send(far, near, short), os.ErrDeadlineExceeded)
	heal()
	require.ErrorIs(t, receive(near, long), io.EOF)
}

package wire_test

import (
	"context"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

func TestHandshakesThatStopHalfWayHoldUpNoOther(t *testing.T) {
	t.Parallel()
	site := wiretest.NewSite(t)
	address, _ := site.Serve(site.Identity(pki.Store).NewServer())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range runtime.GOMAXPROCS(0) + 2 {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		require.NoError(t, err)
		defer conn.Close()
		_, err = conn.Write([]byte{0x16, 3})
		require.NoError(t, err)
		require.NoError(t, wire.Ping(ctx, site.Dial(address, pki.Worker, pki.Store), grpc.WaitForReady(true)))
	}
}

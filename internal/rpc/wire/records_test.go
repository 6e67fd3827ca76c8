package wire

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
)

func TestALongMessageFlowsHoweverItIsReadButHeartbeatsDoNot(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		_, _ = far.Write(bytes.Repeat(record(kindHeartbeat).Materialize(), fullPacket))
		_, _ = far.Write(record(kindMessage, make(mem.SliceBuffer, fullPacket)).Materialize())
	}()
	r, flowed := newRecords(secured{Conn: near}), false
	r.flowing = func() { flowed = true }
	_, length, err := r.next()
	require.NoError(t, err)
	require.False(t, flowed)
	_, err = io.ReadFull(iotest.OneByteReader(r), make([]byte, length))
	require.NoError(t, err)
	require.True(t, flowed)
}

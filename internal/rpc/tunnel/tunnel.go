// Package tunnel carries a connection inside a gRPC stream, which lets the side
// that was dialled act as the client.
package tunnel

import (
	"bytes"
	"context"
	"net"
	"strings"

	"google.golang.org/grpc/metadata"

	"farsnap/internal/rpc/pb"
)

// Count is how many tunnels a recovery uses, each on a connection of its own,
// since one connection fills only a small part of a long link.
const Count = 8

const chunkSize = 256 << 10

const lenderKey = "lender-bin"

// AsLender returns the context for a destination's calls to Lend.
func AsLender(ctx context.Context, destination string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, lenderKey, destination)
}

// Lender returns the destination behind a call to Lend.
func Lender(ctx context.Context) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, lenderKey), "")
}

// Stream is either end of a call to Source.Lend.
type Stream interface {
	Send(*pb.TunnelData) error
	Recv() (*pb.TunnelData, error)
}

// Join copies between stream and conn until either fails, and closes conn. The
// caller must then end the stream, which ends the goroutine that reads it.
func Join(stream Stream, conn net.Conn) {
	defer conn.Close()
	go func() {
		defer conn.Close()
		for {
			chunk, err := stream.Recv()
			if err != nil {
				return
			}
			if _, err := conn.Write(chunk.Data); err != nil {
				return
			}
		}
	}()
	buf := make([]byte, chunkSize)
	for {
		n, err := conn.Read(buf)
		if err != nil {
			return
		}
		if err := stream.Send(&pb.TunnelData{Data: bytes.Clone(buf[:n])}); err != nil {
			return
		}
	}
}

package wire

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// A direct connection carries one gRPC call at a time, without HTTP/2. That cuts
// every message into pieces of 16 KiB and passes each between goroutines, which costs
// more than the cipher. It shares the server's port, certificates and Access.
//
// Each way it is a run of records:
//
//	kind (1) | length (4) | body
//
// TCP is the flow control, and closing the connection cancels the call.
const directProtocol = "farsnap-direct"

const (
	kindCall      = iota // from the client; the body is the method
	kindMessage          // either way
	kindCloseSend        // from the client
	kindStatus           // from the server, to end the call; a byte of code, then the message
	kindHeartbeat        // either way, during a call

	recordHeaderSize = 5
)

const (
	directHeartbeat = 5 * time.Second
	directSilence   = 20 * time.Second
	// directIdle is how long a client keeps an unused connection. It is well within directSilence.
	directIdle = 5 * time.Second
	// Of one record, fullPacket bytes are more than a heartbeat, or than a way with a wrong MTU passes.
	fullPacket, flowingEvery = 9 << 10, 100 * time.Millisecond
	// writeSize is what one system call sends. It stays in a core's cache meanwhile.
	writeSize = 288 << 10
)

// records is either end of a direct connection. One goroutine at a time may read.
type records struct {
	conn     secured
	header   [recordHeaderSize]byte
	extended time.Time // when the read deadline last moved
	flowing  func()    // unless nil, Direct.Flowing
	flowed   time.Time // when that was last called
	arrived  int       // bytes of this record, which may be read a small frame at a time

	writing sync.Mutex
	out     *bufio.Writer // joins small buffers into one TLS record
}

func newRecords(conn secured) *records {
	return &records{conn: conn, out: bufio.NewWriterSize(conn.Conn, 16<<10)}
}

// Read fails only after a silence, however long a record takes.
func (r *records) Read(p []byte) (int, error) {
	if now := time.Now(); now.Sub(r.extended) > time.Second {
		r.extended = now
		_ = r.conn.SetReadDeadline(now.Add(directSilence)) // A closed connection fails below.
	}
	n, err := r.conn.Read(p)
	r.arrived += n
	if r.flowing != nil && r.arrived >= fullPacket && time.Since(r.flowed) > flowingEvery {
		r.flowed = time.Now()
		r.flowing()
	}
	return n, err
}

// next returns the header of the next record that isn't a heartbeat. The caller must read its body.
func (r *records) next() (kind byte, length int, err error) {
	for {
		r.arrived = 0
		if _, err := io.ReadFull(r, r.header[:]); err != nil {
			return 0, 0, err
		}
		kind, length := r.header[0], binary.BigEndian.Uint32(r.header[1:])
		if length > MaxMessageSize {
			return 0, 0, fmt.Errorf("a message of %d bytes is over the limit of %d", length, MaxMessageSize)
		} else if kind != kindHeartbeat || length > 0 {
			return kind, int(length), nil
		}
	}
}

// body reads that of the record which next has found. The caller frees it.
func (r *records) body(length int) (mem.Buffer, error) {
	buffer := buffers.Get(length)
	_, err := io.ReadFull(r, *buffer)
	return mem.NewBuffer(buffer, buffers), err
}

// read returns the next record, with its body.
func (r *records) read() (kind byte, body mem.Buffer, err error) {
	kind, length, err := r.next()
	if err == nil {
		body, err = r.body(length)
	}
	return kind, body, err
}

// record returns the buffers of one.
func record(kind byte, body ...mem.Buffer) mem.BufferSlice {
	header := binary.BigEndian.AppendUint32(append(make([]byte, 0, recordHeaderSize), kind), uint32(mem.BufferSlice(body).Len()))
	return append(mem.BufferSlice{mem.SliceBuffer(header)}, body...)
}

func (r *records) write(ctx context.Context, kind byte, body ...mem.Buffer) error {
	return r.writeAll(ctx, record(kind, body...))
}

// writeAll sends nothing once ctx has ended, so that a call's late record can't fall
// among those of the next.
func (r *records) writeAll(ctx context.Context, records mem.BufferSlice) error {
	r.writing.Lock()
	defer r.writing.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	left, room := records.Len(), writeSize
	r.conn.socket.gather(min(left, room))
	for _, buffer := range records {
		for rest := buffer.ReadOnlyData(); len(rest) > 0; {
			if room == 0 {
				if err := r.flush(); err != nil {
					return err
				}
				room = writeSize
				r.conn.socket.gather(min(left, room))
			}
			n := min(len(rest), room)
			_, _ = r.out.Write(rest[:n])
			rest, room, left = rest[n:], room-n, left-n
		}
	}
	return r.flush()
}

func (r *records) flush() error { return errors.Join(r.out.Flush(), r.conn.socket.flush()) }

// encode returns a message's buffers, which the caller frees.
func encode(message any) (mem.BufferSlice, error) {
	data, err := codec{}.Marshal(message)
	if err != nil {
		return nil, status.Error(codes.Internal, err.Error())
	}
	if data.Len() > MaxMessageSize {
		defer data.Free()
		return nil, status.Errorf(codes.ResourceExhausted, "a message of %d bytes is over the limit of %d", data.Len(), MaxMessageSize)
	}
	return data, nil
}

// decode frees the body.
func decode(body mem.Buffer, message any) error {
	defer body.Free()
	if err := (codec{}).Unmarshal(mem.BufferSlice{body}, message); err != nil {
		return status.Error(codes.Internal, err.Error())
	}
	return nil
}

// beat sends heartbeats until ctx ends. If one can't be sent it calls failed.
func (r *records) beat(ctx context.Context, failed func()) {
	time.AfterFunc(directHeartbeat, func() {
		if r.write(ctx, kindHeartbeat) == nil {
			r.beat(ctx, failed)
		} else {
			failed()
		}
	})
}

// noMetadata is the part of gRPC's streams that direct calls lack.
type noMetadata struct{}

func (noMetadata) Header() (metadata.MD, error) { return nil, nil }
func (noMetadata) Trailer() metadata.MD         { return nil }
func (noMetadata) SetHeader(metadata.MD) error  { return nil }
func (noMetadata) SendHeader(metadata.MD) error { return nil }
func (noMetadata) SetTrailer(metadata.MD)       {}

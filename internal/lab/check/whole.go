package check

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/helper"
)

// Linux turns a read that fails after its first page into a short count, so the agent must end its process.
// To see that it does, a walker has a process of its own read each piece of a mount, in one call.

var errShortRead = errors.New("it returned a part of its bytes, and no error")

type pieceRequest struct {
	Path   string
	Offset int64
	Length int
}

type pieceReply struct {
	Bytes []byte
	Errno unix.Errno
	Short bool
}

var pieceReader = helper.Define("farsnap-pieces", func([]string) error {
	for in, out := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout); ; {
		var r pieceRequest
		if in.Decode(&r) != nil || out.Encode(readPiece(r)) != nil {
			return nil // Its walker has ended.
		}
	}
})

func readPiece(r pieceRequest) (reply pieceReply) {
	var stat unix.Stat_t
	f, err := os.Open(r.Path)
	if err == nil {
		defer f.Close()
		err = unix.Fstat(int(f.Fd()), &stat)
	}
	if p, n := make([]byte, r.Length), 0; err == nil {
		if n, err = unix.Pread(int(f.Fd()), p, r.Offset); err == nil {
			return pieceReply{Bytes: p[:n], Short: n < len(p) && r.Offset+int64(n) < stat.Size}
		}
	}
	if errors.As(err, &reply.Errno); reply.Errno == unix.EINTR {
		return readPiece(r)
	}
	return reply
}

// wholeReads is a mount that is read by a pieceReader. It serves one goroutine.
type wholeReads struct {
	mounted
	cmd      *exec.Cmd // or nil
	input    io.Closer
	requests *gob.Encoder
	replies  *gob.Decoder
}

func (w *wholeReads) start() error {
	cmd := pieceReader.Command()
	input, inputErr := cmd.StdinPipe()
	output, outputErr := cmd.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, cmd.Start()); err != nil {
		return err
	}
	w.cmd, w.input, w.requests, w.replies = cmd, input, gob.NewEncoder(input), gob.NewDecoder(output)
	return nil
}

// stop returns how the process has ended, if there is one.
func (w *wholeReads) stop() (err error) {
	if w.cmd != nil {
		w.input.Close()
		err, w.cmd = w.cmd.Wait(), nil
	}
	return err
}

func (w *wholeReads) read(path string, p []byte, offset int64) (int, error) {
	if w.cmd == nil {
		if err := w.start(); err != nil {
			return 0, err
		}
	}
	var reply pieceReply
	switch err := errors.Join(w.requests.Encode(pieceRequest{string(w.directory) + "/" + path, offset, len(p)}), w.replies.Decode(&reply)); {
	case err != nil: // A signal needs the same excuse as the error.
		return 0, fmt.Errorf("its reader ended (%w) in place of %w", w.stop(), unix.EIO)
	case reply.Errno != 0:
		return 0, &fs.PathError{Op: "read", Path: path, Err: reply.Errno}
	case reply.Short:
		return 0, errShortRead
	}
	return copy(p, reply.Bytes), nil
}

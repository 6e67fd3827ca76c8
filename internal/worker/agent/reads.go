package agent

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"sync"

	"google.golang.org/grpc"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
)

// This file serves `run --record`. Such a job has a view of its own and no runner, so the kernel
// has nothing cached, and each file that it reads reaches the agent.

const (
	// readsSuffix is that of a file beside the master mount. For each file that the job has read, it has
	// the inode numbers of the file and of its directory. It is removed if it can't be kept whole.
	readsSuffix = ".reads"
	noteBytes   = 16

	maxNotedFiles = 1 << 23
	// maxRecentFiles bounds those that aren't noted again.
	maxRecentFiles = 1 << 20
	pathsBytes     = 256 << 10 // in one reply
)

// recorder is a view that notes which files are read.
type recorder struct {
	*view.View

	mu     sync.Mutex
	file   *os.File // nil once it has failed or ended
	notes  int64
	recent map[tree.Ino]uint64 // a sparse bitmap
}

// openRecorder returns nil unless the view is being recorded.
func (m *mounted) openRecorder() *recorder {
	path := m.master + readsSuffix
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	var size int64
	if err == nil {
		size, err = file.Seek(0, io.SeekEnd)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		dropReads(file, path, err)
		return nil
	}
	return &recorder{file: file, notes: size / noteBytes, recent: map[tree.Ino]uint64{}}
}

func (m *mounted) startRecorder() error {
	err := os.WriteFile(m.master+readsSuffix, nil, 0o600)
	m.recorder = m.openRecorder()
	return err
}

func dropReads(file *os.File, path string, why error) {
	slog.Warn("can't record which files a job reads", "error", errors.Join(why, os.Remove(path)))
	file.Close()
}

func (r *recorder) ReadAt(ctx context.Context, file *tree.Entry, p []byte, offset int64) (int, error) {
	r.note(file)
	return r.View.ReadAt(ctx, file, p, offset)
}

// note comes before the answer, so that an agent's crash loses nothing.
func (r *recorder) note(e *tree.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	word, bit := e.Ino/64, uint64(1)<<(e.Ino%64)
	if r.file == nil || r.recent[word]&bit != 0 {
		return
	}
	if len(r.recent) == maxRecentFiles {
		clear(r.recent)
	}
	r.recent[word] |= bit
	err := binary.Write(r.file, binary.LittleEndian, []uint64{uint64(e.Ino), uint64(e.Parent)})
	if r.notes++; r.notes > maxNotedFiles {
		err = errors.New("they are too many")
	}
	if err != nil {
		dropReads(r.file, r.file.Name(), err)
		r.file = nil
	}
}

// endRecorder removes what was noted, if anything.
func (m *mounted) endRecorder() {
	if r := m.recorder; r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.file.Close()
		r.file = nil
		_ = os.Remove(m.master + readsSuffix) // It may have been dropped.
	}
}

func (s service) Reads(r *pb.ReturnRequest, stream grpc.ServerStreamingServer[pb.ReadsReply]) error {
	ctx := stream.Context()
	caller := local.CallerOf(ctx)
	m, u := s.findUse(func(_ *mounted, u *use) bool { return u.ID == r.Use && u.Owner.Uid == caller.UID })
	if u == nil {
		return errUseEnded
	}
	file, err := os.Open(m.master + readsSuffix)
	if err != nil {
		return fmt.Errorf("the job read over %d files, or agent.dir had no room to note them; the agent's log says which", maxNotedFiles)
	}
	defer file.Close()
	v := s.host.Reopen(m.lease, view.Options{User: caller.UID}, m.view.Root()) // The job's may be closed meanwhile.
	defer v.Close()
	namer := v.NewNamer(func(dir *tree.Attr) bool { return userOf(caller).May(dir, access.Search) })
	reply, size := &pb.ReadsReply{}, 0
	for notes, note := bufio.NewReader(file), make([]uint64, 2); ; {
		if err := binary.Read(notes, binary.LittleEndian, note); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if named, err := namer.Add(ctx, tree.Ino(note[0]), tree.Ino(note[1])); err != nil {
			return err
		} else if !named {
			reply.Nameless++
		}
	}
	if err := namer.Paths(ctx, func(path string) (err error) {
		if reply.Paths, size = append(reply.Paths, []byte(path)), size+len(path); size >= pathsBytes {
			err = stream.Send(reply)
			reply, size = &pb.ReadsReply{}, 0
		}
		return err
	}); err != nil {
		return err
	}
	return stream.Send(reply)
}

// Reads gives the files that a recorded use has read, in parts.
func (c *Client) Reads(ctx context.Context, use string, take func(*pb.ReadsReply)) error {
	stream, err := c.agent.Reads(ctx, &pb.ReturnRequest{Use: use})
	for err == nil {
		var reply *pb.ReadsReply
		if reply, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			take(reply)
		}
	}
	return Plain(err)
}

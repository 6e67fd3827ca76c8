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
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
)

// This file serves `run --record`. Such a job has a view of its own and no loader, so the kernel
// has nothing cached, and each file that it reads reaches the agent.

const (
	// readsSuffix is that of a file beside the master mount. For each file that the job has read, it has
	// the inode numbers of the file and of its directory. It is removed if it can't be kept whole.
	readsSuffix = ".reads"
	noteBytes   = 16
	// linksSuffix is that of another. The kernel doesn't say by which of its names a file is read, so this
	// has those that the job has looked up: each is a note as above, the name, and a NUL.
	linksSuffix   = ".links"
	maxLinksBytes = 1 << 30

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
	links  string              // the path of that file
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
	return &recorder{file: file, links: m.master + linksSuffix, notes: size / noteBytes, recent: map[tree.Ino]uint64{}}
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

func (r *recorder) Lookup(ctx context.Context, dir tree.Ino, name string) (tree.Entry, error) {
	e, err := r.View.Lookup(ctx, dir, name)
	if err != nil || !e.IsRegular() || e.Nlink < 2 {
		return e, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file == nil {
		return e, nil
	}
	if err := r.noteLinkLocked(&e); err != nil {
		dropReads(r.file, r.file.Name(), err)
		r.file = nil
	}
	return e, nil
}

func (r *recorder) noteLinkLocked(e *tree.Entry) error {
	file, err := os.OpenFile(r.links, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if size, _ := file.Seek(0, io.SeekEnd); size > maxLinksBytes {
		return errors.New("it has looked up too many hard links")
	}
	note, _ := binary.Append(nil, binary.LittleEndian, []uint64{uint64(e.Ino), uint64(e.Parent)}) // Numbers always encode.
	_, err = file.Write(append(append(note, e.Name...), 0))
	return err
}

// eachNote goes through a file of notes, which have names or not.
func eachNote(path string, named bool, visit func(tree.Ino, tree.Link) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for notes, note := bufio.NewReader(file), make([]uint64, 2); err == nil; {
		var name string
		if err = binary.Read(notes, binary.LittleEndian, note); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil && named {
			name, err = notes.ReadString(0)
		}
		if err == nil {
			err = visit(tree.Ino(note[0]), tree.Link{Parent: tree.Ino(note[1]), Name: strings.TrimSuffix(name, "\x00")})
		}
	}
	return err
}

// nameReads gives a namer the files that the view has read, and counts those that have no name for its user.
func (m *mounted) nameReads(ctx context.Context, namer *view.Namer) (nameless int64, err error) {
	var read []tree.Ino
	err = eachNote(m.master+readsSuffix, false, func(file tree.Ino, _ tree.Link) error {
		read = append(read, file)
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("the job read over %d files, or agent.dir had no room to note them; the agent's log says which", maxNotedFiles)
	} else if err != nil {
		return 0, err
	}
	slices.Sort(read)
	named := make([]bool, len(read))
	err = eachNote(m.master+linksSuffix, true, func(file tree.Ino, name tree.Link) error {
		at, wasRead := slices.BinarySearch(read, file)
		if !wasRead {
			return nil
		}
		added, err := namer.AddLink(ctx, name)
		named[at] = named[at] || added
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	err = eachNote(m.master+readsSuffix, false, func(file tree.Ino, in tree.Link) error {
		if at, found := slices.BinarySearch(read, file); !found || named[at] {
			return nil
		}
		added, err := namer.Add(ctx, file, in.Parent)
		if !added {
			nameless++
		}
		return err
	})
	return nameless, err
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
	_ = os.Remove(m.master + linksSuffix) // Few views have one.
}

func (s service) Reads(r *pb.ReturnRequest, stream grpc.ServerStreamingServer[pb.ReadsReply]) error {
	ctx := stream.Context()
	caller := local.CallerOf(ctx)
	m, u := s.findUse(func(_ *mounted, u *use) bool { return u.ID == r.Use && u.Owner.Uid == caller.UID })
	if u == nil {
		return errUseEnded
	}
	v := s.host.Reopen(m.lease, view.Options{User: caller.UID}, m.view.Root()) // The job's may be closed meanwhile.
	defer v.Close()
	namer := v.NewNamer(func(dir *tree.Attr) bool { return userOf(caller).May(dir, access.Search) })
	nameless, err := m.nameReads(ctx, namer)
	if err != nil {
		return err
	}
	reply, size := &pb.ReadsReply{Nameless: nameless}, 0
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

package layer

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/worker/local"
)

// maxWalks bounds a copy from a layer whose names never stop changing.
const maxWalks = 4

// sender tells a receiver how the upper directory differs from a baseline.
type sender struct {
	stamper
	conn *local.Conn
	user access.User
	last bool

	stamps     map[string]stamp // the paths that this walk has met
	unseen     map[string]stamp // those of the baseline and of earlier walks that it hasn't
	sent       map[string]sentEntry
	restless   map[string]bool // the directories that have changed since the walk before
	copied     map[uint64]bool // the inodes with several names of which this copy has written one
	unreadable map[string]bool
}

type sentEntry struct {
	stamp
	kind      fs.FileMode
	unchanged bool
}

func newSender(conn *local.Conn, o saveOrder, before baseline) *sender {
	return &sender{
		conn: conn, user: o.user(), last: o.Last, stamps: before.stamps, unseen: map[string]stamp{},
		sent: map[string]sentEntry{}, copied: map[uint64]bool{}, unreadable: map[string]bool{},
	}
}

// sendChanges leaves the next baseline in s.stamps. A walk misses a file that is renamed meanwhile, by another step
// or by a process that has outlived the job. So it walks until no directory has changed, and only then sends removals.
func (s *sender) sendChanges() (err error) {
	if !s.last {
		if s.stamper, err = startStamping(); err != nil {
			return err
		}
	}
	for range maxWalks {
		maps.Copy(s.unseen, s.stamps)
		s.stamps, s.restless = map[string]stamp{}, map[string]bool{}
		if err := walkUpper(s.visit); err != nil {
			return err
		} else if len(s.restless) == 0 {
			break
		}
	}
	s.putOffDoubtfulRemovals()
	return cmp.Or(s.sendGone(""), s.send(entry{}))
}

// putOffDoubtfulRemovals keeps what has left a directory that is still changing, since every walk may have missed its new name.
func (s *sender) putOffDoubtfulRemovals() {
	doubtful := map[string]stamp{}
	for name, was := range s.unseen {
		dir := path.Dir(name)
		for dir != "." && !s.stamps[dir].IsDir {
			dir = path.Dir(dir)
		}
		if s.restless[dir] {
			doubtful[name] = was
			delete(s.unseen, name)
		}
	}
	maps.Copy(s.stamps, doubtful)
}

// send sends one packet. An entry without a path is the last.
func (s *sender) send(e entry) error {
	packet, err := json.Marshal(e)
	if err != nil {
		return err
	}
	if e.Mode.IsRegular() {
		s.conn.Give(e.file)
	}
	_, err = s.conn.Write(packet)
	return err
}

func (s *sender) visit(e entry) error {
	name, now := string(e.Path), stampOf(e)
	sent := s.sent[name]
	if e.Mode.IsDir() && sent.stamp != now {
		s.restless[name] = true
	}
	if name == "." {
		s.sent[name] = sentEntry{stamp: now}
		return nil
	}
	was, known := s.unseen[name]
	if known && was.IsDir && !e.Mode.IsDir() {
		if err := s.sendGone(name + "/"); err != nil {
			return err
		}
	}
	delete(s.unseen, name)
	// A directory's rename gives a file a new path and no new ctime. Its other names must follow, to stay links to it.
	relink := s.copied[now.Ino]
	if sent.Ino == now.Ino && sent.kind == e.Mode.Type() && !s.restless[name] && (!relink || !sent.unchanged) {
		if known { // What was written to it since is for the next copy.
			s.stamps[name] = was
		}
		return nil
	}
	e.Unchanged = was == now && !relink
	s.sent[name] = sentEntry{now, e.Mode.Type(), e.Unchanged}
	if e.hasStamp() {
		s.stamps[name] = s.stamp(e)
	}
	if e.Mode.IsRegular() && !e.Unchanged {
		if e.Stat.Nlink > 1 {
			s.copied[now.Ino] = true
		}
		if !s.last && e.mayChangeUnseen() {
			s.stamps[name] = stamp{}
		}
	}
	return s.sendFound(e, known)
}

// sendFound sends an entry of the upper directory. With known set, an earlier copy had its path.
func (s *sender) sendFound(e entry, known bool) error {
	switch {
	case !e.isCopied(): // A whiteout, which is overlayfs's mark of a removed name, is one of these.
		e.Hides, e.Gone = true, known && !e.Unchanged // Earlier releases gave whiteouts stamps.
	case e.Mode.IsDir():
		opaque, err := xattr(e.file, "trusted.overlay.opaque")
		if err != nil {
			return err
		}
		e.Hides = opaque == "y"
	case e.Mode.IsRegular() && e.Stat.Uid != s.user.UID:
		// A file that the user may write but not read has come into the layer whole.
		const name = "system.posix_acl_access"
		attr := tree.Attr{Mode: e.Stat.Mode, UID: e.Stat.Uid, GID: e.Stat.Gid}
		if acl, err := xattr(e.file, name); err != nil {
			return err
		} else if acl != "" {
			attr.Xattrs = []tree.Xattr{{Name: name, Value: acl}}
		}
		if !s.user.May(&attr, access.Read) {
			s.unreadable[string(e.Path)] = true
			return nil
		}
	}
	return s.send(e)
}

// sendGone sends the unseen paths in a directory, which is "" or ends with a slash, children first.
func (s *sender) sendGone(dir string) error {
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(s.unseen))) {
		if strings.HasPrefix(name+"/", dir) {
			delete(s.unseen, name)
			delete(s.sent, name)
			if err := s.send(entry{Path: []byte(name), Mode: fs.ModeIrregular, Gone: true}); err != nil {
				return err
			}
		}
	}
	return nil
}

// xattr returns "" for one that the file lacks.
func xattr(file *os.File, name string) (string, error) {
	size, err := unix.Fgetxattr(int(file.Fd()), name, nil)
	if errors.Is(err, unix.ENODATA) {
		return "", nil
	}
	value := make([]byte, max(size, 0))
	if err == nil {
		size, err = unix.Fgetxattr(int(file.Fd()), name, value)
	}
	return string(value[:min(max(size, 0), len(value))]), os.NewSyscallError("getxattr", err)
}

package layer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/worker/local"
)

type saveOrder struct {
	Spec
	ID, Dir        string
	Last, HasProof bool
}

// save copies a kept layer's changes out, and counts the files that the user may not read.
func (l *layer) save(ctx context.Context, to target, last bool) (unreadable int64, err error) {
	if !l.isKept() {
		return 0, nil
	}
	order := saveOrder{Spec: l.Spec, ID: l.id, Dir: l.dir, Last: last, HasProof: to.proof != nil}
	order.Keep = to.Path
	if err = l.mountDisk(); err == nil {
		err = saver.run(ctx, order, &unreadable, nil, nil, to.proof)
	}
	if err != nil {
		host, _ := os.Hostname()
		err = fmt.Errorf("the job's writes can't be copied to %q: %w; they stay on %s, so mend that and run `farsnap layers save %s` there", to.Path, err, host, l.id)
	}
	return unreadable, err
}

// saver reads the upper directory as root, since its user can't list all of that. It never touches
// the kept directory, but passes each entry and its open file to a receiver.
var saver = defineTask("farsnap-save", func(o saveOrder) (unreadable int64, err error) {
	if err := os.Chdir(o.Dir); err != nil {
		return 0, err
	}
	before, err := loadBaseline()
	if err != nil {
		return 0, err
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("socketpair", err)
	}
	theirs := os.NewFile(uintptr(pair[1]), "socket")
	conn, err := local.FileConn(os.NewFile(uintptr(pair[0]), "socket"))
	if err != nil {
		return 0, err
	}
	var kept uuid.UUID
	received := make(chan error)
	go func() {
		err := receiver.run(context.Background(), receiveOrder{o, before.kept}, &kept, new(o.user()), theirs, inheritedProof(o.HasProof))
		theirs.Close()
		received <- err
	}()
	s := sender{conn: conn, user: o.user(), unseen: before.stamps}
	stamps, err := walkUpper(!o.Last, s.visit)
	if err == nil {
		err = cmp.Or(s.sendGone(""), s.send(entry{}))
	}
	conn.Close()
	if theirErr := <-received; err == nil || errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) {
		err = cmp.Or(theirErr, err)
	}
	if err != nil || o.Last {
		return s.unreadable, err
	}
	return s.unreadable, baseline{kept, stamps}.save()
})

type sender struct {
	conn       *local.Conn
	user       access.User
	unseen     map[string]stamp // the baseline's paths that the walk hasn't met
	unreadable int64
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
	name := string(e.Path)
	was, known := s.unseen[name]
	if known && was.IsDir && !e.Mode.IsDir() {
		if err := s.sendGone(name + "/"); err != nil {
			return err
		}
	}
	delete(s.unseen, name)
	e.Unchanged = was == stampOf(e)
	switch {
	case !e.isCopied(): // A whiteout, which is overlayfs's mark of a removed name, is one of these.
		e.Hides, e.Gone = true, known && !e.Unchanged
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
			s.unreadable++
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

package layer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/access"
	"farsnap/internal/worker/local"
)

// maxRounds bounds a copy from a layer whose files go faster than they are copied.
const maxRounds = 3

type saveOrder struct {
	Spec
	Dir  string
	Self Holder
	At   time.Time // when the job ended
	// Last is set once the job has ended, and Late if its user may have edited the directory since.
	Last, Late bool
	Unmarked   bool // The layer is an earlier release's.
	// Named is set if the user has named the directory for this copy, and Elsewhere if by another path than the job's.
	Named, Elsewhere, HasProof bool
}

// outcome counts the files that a copy has left out.
type outcome struct {
	Unreadable int64  // The user may not read them.
	Overtaken  int64  // The kept directory has edits in their places.
	Example    []byte // of those
	Refusal    string // why it has left out all
}

// packet is one path on its way out of a layer. One without a path is the last.
type packet struct {
	entry
	Stamp stamp
	// Unlisted marks a path below one that hides. The job has removed it by name, and the copy in must too.
	Unlisted bool `json:",omitzero"`
	// Going announces a removal, which a file that takes a directory's place may anticipate.
	Going bool `json:",omitzero"`
	// Xattr makes the packet one of the next entry's, which together may be too large for one.
	Xattr *pair `json:",omitzero"`
}

// copyOut copies a kept layer's changes.
func (l *layer) copyOut(ctx context.Context, order saveOrder, proof *os.File) (out outcome, err error) {
	pipe, err := l.listen()
	if err != nil {
		return out, err
	}
	defer pipe.Close()
	order.Dir, order.HasProof = l.dir, proof != nil
	err = saver.run(ctx, order, &out, nil, nil, proof, pipe)
	return out, err
}

// saver reads the upper directory as root, since its user can't list all of that. It never touches
// the kept directory, but passes each entry and its open file to a receiver.
var saver = defineTask("farsnap-save", func(o saveOrder) (out outcome, err error) {
	disk, err := enterLayer(o.Dir)
	if err != nil {
		return out, err
	}
	pulse.pipe = os.NewFile(firstFile+2, "pulse")
	b, err := loadBaseline()
	if lost := errors.Is(err, durable.ErrDamaged) || errors.Is(err, fs.ErrNotExist); lost && !o.Elsewhere {
		return out, errors.New("the list of what the job started with is damaged, so these need another directory (--to)")
	} else if err != nil && !lost {
		return out, err
	}
	view, proof := &lower{path: o.Lower}, inheritedProof(o.HasProof)
	for round := 1; ; round++ {
		s := sender{survey: survey{disk: disk, before: b.stamps, view: view, since: o.Since, last: o.Last}, order: o, final: o.Last && round == maxRounds}
		if err := s.run(); err != nil {
			return out, err
		}
		s.joinLinks()
		s.noteVersions()
		b.unlisted = s.addUnlisted(b.unlisted)
		s.unlisted = b.unlisted
		// What is due is recorded first. If the copy fails halfway, the next then repeats it, even if the job has undone
		// its changes. Nothing changes after the job's end, so a full agent.dir needn't stop that copy.
		if b.stamps = s.stamps; s.hasDue() && !o.Elsewhere {
			if err := b.save(disk); err != nil && !o.Last {
				return out, err
			}
		}
		if b.origin, err = s.deliver(b.origin, proof); err != nil || s.Overtaken > 0 || s.Refusal != "" {
			return s.outcome, err
		}
		s.settle()
		if done := !s.restless || round == maxRounds; done && o.Last {
			return s.outcome, nil
		} else if done {
			return s.outcome, b.save(disk)
		}
	}
})

// sender passes what a survey has found to a receiver.
type sender struct {
	survey
	outcome
	order    saveOrder
	final    bool // No later round or copy can make up for this one.
	conn     *local.Conn
	sent     []string
	unlisted [][]byte
}

func (s *sender) hasDue() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.stamps)), func(s stamp) bool { return s.Due != notDue })
}

func (s *sender) deliver(from origin, proof *os.File) (origin, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return from, os.NewSyscallError("socketpair", err)
	}
	theirs := os.NewFile(uintptr(pair[1]), "socket")
	if s.conn, err = local.FileConn(os.NewFile(uintptr(pair[0]), "socket")); err != nil {
		return from, err
	}
	var got receipt
	received := make(chan error)
	go func() {
		err := receiver.run(context.Background(), receiveOrder{s.order, from}, &got, new(s.order.user()), theirs, proof, pulse.pipe)
		theirs.Close()
		received <- err
	}()
	var left failures
	err = s.sendAll(&left)
	s.conn.Close()
	if theirErr := <-received; got.Refusal != "" {
		err = nil
	} else if err == nil || isHangUp(err) {
		err = cmp.Or(theirErr, err, left.err())
	}
	s.Overtaken, s.Example, s.Refusal = got.Overtaken, got.Example, got.Refusal
	return got.origin, err
}

func isHangUp(err error) bool { return errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) }

// sendAll sends what is there, parents first, and then what isn't, children first. So a file that was renamed is never missing under both names.
func (s *sender) sendAll(left *failures) error {
	disk, err := os.Open(s.disk)
	if err != nil {
		return err
	}
	defer disk.Close()
	for name, now := range s.stamps {
		if now.Absent && now.Due != notDue && s.liesBelowFile(name) {
			left.add([]byte(name), json.NewEncoder(s.conn).Encode(packet{entry: entry{Path: []byte(name)}, Stamp: now, Going: true}))
		}
	}
	for _, f := range s.found {
		if s.stamps[string(f.Path)].Absent {
			continue
		}
		err := s.sendFound(disk, f)
		if isHangUp(err) {
			return err
		}
		left.add(f.Path, err)
	}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(s.stamps))) {
		if s.stamps[name].Absent && (!s.restless || s.final) && left.count == 0 {
			left.add([]byte(name), s.send(entry{Path: []byte(name), Mode: fs.ModeIrregular}))
		}
	}
	for _, name := range s.unlisted {
		if (!s.restless || s.final) && left.count == 0 {
			left.add(name, json.NewEncoder(s.conn).Encode(packet{entry: entry{Path: name}, Stamp: stamp{Absent: true}, Unlisted: true}))
		}
	}
	last := packet{}
	if left.count > 0 {
		last.Stamp.Due = changed
	}
	return json.NewEncoder(s.conn).Encode(last)
}

func (s *sender) liesBelowFile(name string) bool {
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		if above := s.stamps[dir]; !above.Absent {
			return !above.IsDir
		}
	}
	return false
}

// addUnlisted tells the user no secret: overlayfs hides a directory only once the job has emptied it.
func (s *sender) addUnlisted(known [][]byte) [][]byte {
	for name, now := range s.stamps {
		if now.Clears && s.view.top != nil {
			known = append(known, s.view.unlisted(name, s.order.user())...)
		}
	}
	slices.SortFunc(known, bytes.Compare)
	return slices.CompactFunc(known, bytes.Equal)
}

func (s *sender) sendFound(disk *os.File, f found) error {
	if !f.Mode.IsRegular() {
		return s.send(f.entry)
	}
	// A file that the user may write but not read has come into the layer whole.
	if !s.mayRead(f.entry) {
		if s.stamps[string(f.Path)].Due > incidental {
			s.Unreadable++
		}
		return nil
	}
	fd, err := unix.OpenByHandleAt(int(disk.Fd()), f.handle, unix.O_RDONLY|unix.O_CLOEXEC)
	if errors.Is(err, unix.ESTALE) { // It has been removed or replaced since.
		s.restless = true
		return nil
	} else if err != nil {
		return os.NewSyscallError("open_by_handle_at", err)
	}
	f.file = os.NewFile(uintptr(fd), "file")
	defer f.file.Close()
	return s.send(f.entry)
}

func (s *sender) send(e entry) error {
	text, err := json.Marshal(packet{entry: e, Stamp: s.stamps[string(e.Path)]})
	if err != nil {
		return err
	} else if len(text) > maxPacket {
		return unix.ENAMETOOLONG
	}
	for _, p := range s.xattrsFor(e) {
		if err := json.NewEncoder(s.conn).Encode(packet{Xattr: &p}); err != nil {
			return err
		}
	}
	if e.file != nil {
		s.conn.Give(e.file)
	}
	s.sent = append(s.sent, string(e.Path))
	_, err = s.conn.Write(text)
	return err
}

// xattrsFor leaves out those of a directory that the user may only pass through.
func (s *sender) xattrsFor(e entry) []pair {
	if !s.mayRead(e) {
		return nil
	}
	return e.xattrs
}

func (s *sender) mayRead(e entry) bool {
	return e.Stat.Uid == s.order.UID || s.order.user().May(e.attr(), access.Read)
}

// settle notes that the kept directory has what was sent.
func (s *sender) settle() {
	for _, name := range s.sent {
		now := s.stamps[name]
		now.Due, now.Clears, now.Versions = notDue, false, nil
		s.stamps[name] = now
	}
}

// failures counts the paths that can't be copied, so that they don't strand the others.
type failures struct {
	count int
	first error
}

func (f *failures) add(name []byte, err error) {
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		err = errno
	}
	if err != nil {
		f.count, f.first = f.count+1, cmp.Or(f.first, fmt.Errorf("%.300q: %w", name, err))
	}
}

func (f *failures) err() error {
	if f.count > 1 {
		return fmt.Errorf("%d paths failed, such as %w", f.count, f.first)
	}
	return f.first
}

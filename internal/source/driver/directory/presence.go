package directory

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// A held snapshot is here, gone or in doubt. It is here at any path that has its identity. It
// is gone only if the same file systems are mounted on the way to its path, and lack it.

var errAnother = errors.New("another directory has its name")

// step is a directory on the way to a snapshot, or its top.
type step struct {
	FileSystem uint64 `json:"file_system"`
	Mount      bool   `json:"mount,omitempty"`
	// Own says that it came with the snapshot, and so may go with it.
	Own bool `json:"own,omitempty"`
	// Handle finds the snapshot, or the directory around it, after a move. The other steps have none.
	Handle string `json:"handle,omitempty"`
}

func (s step) isOwnMount() bool { return s.Own && s.Mount }

func stepAt(path string) (step, error) {
	st, err := lstat(path + "/.")
	if err != nil {
		return step{}, err
	}
	var fsys unix.Statfs_t
	// ZFS answers EIO in its own two directories, which are part of the dataset above them.
	if dataset, ok := strings.CutSuffix(strings.TrimSuffix(path, "/snapshot"), "/.zfs"); ok {
		path = dataset
	}
	err = unix.Statfs(path+"/.", &fsys)
	return step{FileSystem: fileSystemOf(&fsys), Mount: isMountRoot(&st)}, err
}

func fileSystemOf(fsys *unix.Statfs_t) uint64 { return hash(fsys.Type, fsys.Fsid) }

// wayTo takes no mount above the top for the snapshot's own if that has strayed, since a rename stays within one.
func (p pattern) wayTo(path string, strayed bool) ([]step, error) {
	dirs := ancestry(path)
	way := make([]step, len(dirs))
	for i, dir := range dirs {
		var err error
		if way[i], err = stepAt(dir); err != nil {
			return nil, err
		}
		way[i].Own = i >= min(p.fixed(), len(dirs)-1)
		if strayed && way[i].Mount && i < len(dirs)-1 {
			for above := range i + 1 {
				way[above].Own = false
			}
		}
	}
	if len(way) > 1 && !isAutomount(path) {
		way[len(way)-2].Handle = handleOf(filepath.Dir(path))
		// In these, the handle could also be that of the live tree.
		if !slices.ContainsFunc(way, step.isOwnMount) && !under(path, ".snap", ".snapshots") {
			way[len(way)-1].Handle = handleOf(path)
		}
	}
	return way, nil
}

// checkWay says why the file systems that had h may not be the ones that answer now, or is nil.
func (h *hold) checkWay() error {
	for i, dir := range ancestry(string(h.Path)) {
		was := h.Way[i]
		is, err := stepAt(dir)
		switch {
		case isMissing(err) || was.Own && isStale(dir, err):
			for j := i; j < len(h.Way) && !h.Way[j].Own; j++ {
				if j == 0 || h.Way[j].Mount || h.Way[j].FileSystem != h.Way[j-1].FileSystem {
					return fmt.Errorf("%q is missing, so its file system may be unmounted", dir)
				}
			}
			if isAutomount(dir) && was.Own && !isUnlisted(dir) {
				return fmt.Errorf("%q is listed, but can't be mounted", dir)
			}
			return nil
		case err != nil:
			return err
		case was.Mount && !is.Mount:
			return fmt.Errorf("%q is unmounted", dir)
		case was.Mount != is.Mount || was.FileSystem != is.FileSystem && !was.Own:
			return fmt.Errorf("another file system is mounted at %q", dir)
		}
	}
	return nil
}

// isStale reports whether an error comes from a name that only the kernel still has, as on NFS and in .zfs.
func isStale(path string, err error) bool {
	return (errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ELOOP)) && isUnlisted(path)
}

// isUnlisted is false in doubt.
func isUnlisted(path string) bool {
	entries, err := os.ReadDir(filepath.Dir(path))
	return err == nil && !slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() == filepath.Base(path) })
}

// openAt opens h's snapshot if it is at that path.
func (h *hold) openAt(path string) (*top, error) {
	t, err := openTop(path)
	if err != nil {
		return nil, err
	}
	// A copy's top may be touched, since each of its files has checks of its own. A rename
	// sets the ctime of even a read-only subvolume, until the kernel forgets it.
	same := t.Inode == t.steady(h.TopInode) && (t.ctime == h.TopCtime || h.kind() == plainCopy || h.Identity.Subvolume != none)
	if same && h.Way != nil {
		recorded := h.Identity
		recorded.Inode = t.steady(recorded.Inode) // c593eaaa kept all of it.
		same = t.is(recorded)
	} else if same && hasPlace(h.UUID) {
		var marks [3]int64
		if marks, err = marksOf(path); err == nil {
			same = bytes.HasPrefix(h.UUID[:], place(keyOf(string(h.Path), marks)))
		}
	}
	if !same {
		err = errAnother
	}
	if err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// findElsewhere looks for a snapshot that was renamed. Its error is ErrGone if it isn't in sight.
func (d *Driver) findElsewhere(h *hold, nameReused bool) (string, error) {
	path, err := h.findByHandle()
	if errors.Is(err, driver.ErrGone) || errors.Is(err, errUnproven) {
		if near, unseen := d.findNearby(h, nameReused); !errors.Is(unseen, driver.ErrGone) {
			return near, unseen
		}
	}
	return path, err
}

// findNearby is findElsewhere among the matches, and in the snapshot's own directory.
func (d *Driver) findNearby(h *hold, nameReused bool) (string, error) {
	// ZFS gives a snapshot's name the inode number of its top, which shows without a mount.
	zfs := under(string(h.Path), ".zfs")
	if !zfs && !h.Identity.isUnique() && !h.needsSeal() || h.Identity.Subvolume == none && d.hasOwnMount(h) && !isAutomount(string(h.Path)) {
		return "", driver.ErrGone // Nothing tells it from others of its series.
	}
	// Looking inside automounts mounts them all. Names that rotate are worth that.
	if !zfs && isAutomount(string(h.Path)) && (!nameReused || h.Identity.Handle == 0) {
		return "", driver.ErrGone
	}
	paths, _ := filepath.Glob(d.pattern.String())
	siblings, _ := os.ReadDir(filepath.Dir(string(h.Path)))
	for _, e := range siblings {
		if e.IsDir() {
			paths = append(paths, filepath.Join(filepath.Dir(string(h.Path)), e.Name()))
		}
	}
	for _, path := range paths {
		if slices.ContainsFunc(d.pattern.own(path), isLink) || !zfs && h.needsSeal() && !d.hasSealOf(h, path) {
			continue
		}
		if zfs {
			if st, err := lstat(path); err != nil || st.Ino != h.TopInode {
				continue
			}
		}
		if t, err := h.openAt(path); err == nil {
			t.Close()
			return path, nil
		} else if isShortage(err) {
			return "", err
		}
	}
	return "", driver.ErrGone
}

// hasOwnMount is isMount, but for a mount behind a link in base, which ca881442 took for the snapshot's own.
func (d *Driver) hasOwnMount(h *hold) bool {
	own := len(h.Way)
	if spelt, inBase := d.pattern.spell(string(h.Path)); inBase {
		own = min(own, len(d.pattern.own(spelt)))
	}
	return slices.ContainsFunc(h.Way[len(h.Way)-own:], step.isOwnMount)
}

// hasSealOf reports whether a directory has the seal under which h was adopted.
func (d *Driver) hasSealOf(h *hold, path string) bool {
	refresh(path)
	base, _ := lstat(d.pattern.base() + "/.") // Without it, only fewer seals count.
	s, _ := sealOf(path, base.Uid)
	return match{seal: s}.hasSealOf(h.Age.Time)
}

// refresh has a network file system's client ask its server, since its cache may be from before a rotation.
func refresh(paths ...string) {
	for _, path := range paths {
		var st unix.Statx_t // The look that follows meets any error again.
		_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT|unix.AT_STATX_FORCE_SYNC, statxMask, &st)
	}
}

func isShortage(err error) bool {
	return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM)
}

func isLink(path string) bool {
	st, err := lstat(path)
	return err == nil && st.Mode&unix.S_IFMT == unix.S_IFLNK
}

// reach opens h's snapshot, and follows it if it has moved.
func (d *Driver) reach(h *hold) (*top, error) {
	gone := fmt.Errorf("%w: %q was deleted or replaced", driver.ErrDeleted, h.Path)
	if h.Replaced {
		return nil, gone
	}
	// It takes two misses, since the file system may be mounted between the first and the look at the way.
	for range 2 {
		t, err := h.openAt(string(h.Path))
		reused := errors.Is(err, errAnother)
		if reused || isMissing(err) || isStale(string(h.Path), err) {
			var path string
			if path, err = d.findElsewhere(h, reused); err == nil {
				t, err = d.follow(h, path)
			}
		}
		if err == nil {
			if !h.isDevice() || d.sighting(h).in == t.mountID() {
				return t, nil
			}
			t.Close()
		}
		if err == nil || errors.Is(err, driver.ErrGone) {
			err = d.checkSight(h)
		}
		if errors.Is(err, errRemounted) || errors.Is(err, errUnmounted) || errors.Is(err, errUnwalked) || errors.Is(err, errUnproven) {
			return nil, fmt.Errorf("%q: %w", h.Path, err)
		} else if err != nil {
			return nil, fmt.Errorf("look for %q: %v", h.Path, err) //nolint:errorlint // A whole snapshot's EIO or ENOENT is no file's.
		}
	}
	return nil, gone
}

// checkSight says why h's snapshot may exist though it isn't in sight, or is nil.
func (d *Driver) checkSight(h *hold) error {
	if h.Way == nil {
		return d.showsAll(d.matches())
	} else if h.isMount() && !isAutomount(string(h.Path)) {
		return d.checkMounts(h)
	}
	return h.checkWay()
}

// follow notes where h's snapshot is, and what is mounted on the way, if either is news.
func (d *Driver) follow(h *hold, path string) (*top, error) {
	path, inBase := d.pattern.spell(path)
	way, err := d.pattern.wayTo(path, !inBase && h.Way != nil && !h.isMount())
	if err != nil {
		return nil, err
	}
	t, err := h.openAt(path) // This shows that the way led to it.
	if err != nil || path == string(h.Path) && slices.Equal(way, h.Way) {
		return t, err
	}
	move := func(h *hold) { h.Path, h.Way, h.Identity = []byte(path), way, t.identity }
	d.state.amend(func(s *state) {
		edit(h, move)(s)
		if h.is(s.newestHold()) {
			s.Newest = []byte(path)
		}
	})
	move(h)
	return t, nil
}

// check gives one of the three answers, and never waits long for it.
func (d *Driver) check(h *hold) error {
	seen := *h
	found, err := probe(&d.probes, h.Manifest.String(), func() (*hold, error) {
		refresh(append([]string{d.pattern.base()}, d.pattern.own(string(seen.Path))...)...)
		t, err := d.reach(&seen)
		if err != nil {
			return &seen, err
		}
		t.Close()
		if t, err := d.follow(&seen, string(seen.Path)); err == nil { // A device's number may change at a restart.
			t.Close()
		}
		return &seen, nil
	})
	if errors.Is(err, errSilent) {
		return fmt.Errorf("%q: %w", h.Path, err)
	}
	*h = *found
	return err
}

// probeLimit is how long a snapshot's file system has to answer.
const probeLimit = 10 * time.Second

var errSilent = errors.New("its file system doesn't answer")

// probes keeps a file system that hangs from stopping the others, and from using up threads.
type probes struct {
	stuck sync.Map // the subjects of the probes that are overdue
}

func probe[T any](p *probes, subject string, look func() (*T, error)) (*T, error) {
	if _, stuck := p.stuck.Load(subject); stuck {
		return nil, errSilent
	}
	var found *T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		found, err = look()
	}()
	select {
	case <-done:
		return found, err
	case <-time.After(probeLimit):
		p.stuck.Store(subject, true)
		go func() {
			<-done
			p.stuck.Delete(subject)
		}()
		return nil, errSilent
	}
}

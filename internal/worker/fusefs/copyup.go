package fusefs

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/mounttable"
	"farsnap/internal/model/tree"
)

// overlayfs copies a file into a job's layer before its first change. The file's mappings stay with the view's, and would
// give old bytes from then on. A copy-up lists the file's xattrs once it has the contents, so the view learns of it, and can refuse it.

// agentsOverlay matches the agent's own mounts of all layers, which a job's namespace may have inherited.
var agentsOverlay = regexp.MustCompile(`/layers/[0-9a-f]{12}/top$`)

// checkCopyUp is for a request to list the xattrs of c.entry. It reports whether the list needs twins.Xattr.
func (f *FS) checkCopyUp(c *call) (withTwins bool, _ error) {
	t, file := thread(c.in.Pid), c.entry.Attr
	if f.under == nil || file.Mode&unix.S_IFMT != unix.S_IFREG || t.listsXattrs() {
		return false, nil
	}
	ended, at := c.Done(), t.settle()
	// Within ovl_listxattr, a container's overlay is copying the file through the layer, which stays as it is.
	if at.within("ovl_listxattr") || at.stack != "" && !at.within("ovl_copy_") {
		return false, nil
	}
	if withTwins = f.hasTwins(&file); withTwins {
		if found, err := f.twinsOf(c, file.Ino); err != nil {
			return false, err
		} else if found.partial && !at.removesName() {
			return false, refusal(unix.EMLINK)
		}
	}
	// A process's mappings can be locked until another request is answered, so this one must make way.
	verdict := make(chan error, 1)
	go func() { verdict <- f.judgeCopyUp(t, at, &file) }()
	select {
	case err := <-verdict:
		return withTwins, err
	case <-ended:
		return false, context.Cause(c.current())
	}
}

// listsXattrs is true only if the thread's own system call does.
func (t thread) listsXattrs() bool {
	place := t.readStart("syscall")
	if place == running {
		place = readerOn(t).place
	}
	number, _, _ := strings.Cut(place, " ")
	call, err := strconv.Atoi(number)
	return err == nil && slices.Contains([]int{unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR, unix.SYS_FLISTXATTR, unix.SYS_LISTXATTRAT}, call)
}

// removesName is for the copy-up by which overlayfs counts the names that a hard-linked file has left.
func (p position) removesName() bool { return p.within("ovl_nlink_start") }

func (f *FS) judgeCopyUp(t thread, at position, file *tree.Attr) error {
	how, writes := copiedAsIs, at.within("ovl_open", "truncate")
	if writes {
		how = copiedToWrite
	}
	isMapped := file.Size > 0 && f.isMapped(t, file, writes)
	if isMapped && !at.removesName() {
		return refusal(unix.ETXTBSY)
	} else if isMapped { // Programs replace a file that they have mapped, and read on.
		how = 0
	}
	if file.Nlink > 1 {
		how |= copiedLinked
	}
	return f.noteCopy(f.node(file.Ino), how)
}

// root follows the thread's root directory, which decides what its table of mounts has.
func (t thread) root() (unix.Statx_t, error) {
	return cachedStat(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/root", t))
}

// overlayMounts also has the mount of the thread's root, of whatever type, since the table lacks that after a chroot.
func (t thread) overlayMounts() []*mountinfo.Info {
	text, _ := t.read("mountinfo") // The process may have ended.
	// The table of every namespace is read, so few lines may be parsed.
	var overlays strings.Builder
	for line := range strings.Lines(text) {
		if strings.Contains(line, " - overlay ") {
			overlays.WriteString(line)
		}
	}
	table, _ := mounttable.Parse(strings.NewReader(overlays.String()), mountinfo.FSTypeFilter("overlay"))
	if root, err := t.root(); err == nil && !slices.ContainsFunc(table, func(m *mountinfo.Info) bool { return uint64(m.ID) == root.Mnt_id }) {
		table = append(table, &mountinfo.Info{ID: int(root.Mnt_id), Major: int(root.Dev_major), Minor: int(root.Dev_minor)})
	}
	return slices.DeleteFunc(table, func(m *mountinfo.Info) bool { return agentsOverlay.MatchString(m.Mountpoint) })
}

// roster remembers which processes have the layer, since finding out takes longer than a copy-up. A mapping that
// it misses gives no old bytes either: its process gets a signal, in place of the copy-up's refusal.
type roster struct {
	sync.Mutex
	overlay *mountinfo.Info
	members []member
	expires time.Time
}

// member is a process with those mounts of the layer, by one of its threads.
type member struct {
	thread
	mounts []uint64
}

// rosterLife is how many times longer a roster lasts than it took to make.
const rosterLife = 10

// isMapped reports whether any process maps a file of the layer through which t writes. Private mappings count
// only on request, since every program and library has one, and may be renamed or linked while it runs.
func (f *FS) isMapped(t thread, file *tree.Attr, orPrivately bool) bool {
	overlay, members := f.members(t)
	return slices.ContainsFunc(members, func(m member) bool { return m.hasMapping(file, overlay, m.mounts, orPrivately) })
}

// members always includes t's process.
func (f *FS) members(t thread) (*mountinfo.Info, []member) {
	r := &f.under.roster
	r.Lock()
	defer r.Unlock()
	if r.overlay == nil {
		overView, all := f.overlays(int(t)), t.overlayMounts()
		i := slices.IndexFunc(all, func(m *mountinfo.Info) bool { return slices.Contains(overView, uint64(m.ID)) })
		if i < 0 { // The job has yet to start.
			return nil, nil
		}
		r.overlay = all[i]
	}
	byRoot := map[[2]uint64][]uint64{}
	if began := time.Now(); began.After(r.expires) {
		r.members = nil
		for _, process := range threadsIn("/proc") {
			if m := memberOf(r.overlay, process, byRoot); m.mounts != nil {
				r.members = append(r.members, m)
			}
		}
		r.expires = time.Now().Add(rosterLife * time.Since(began))
	} else if !slices.ContainsFunc(r.members, func(m member) bool { return m.thread == t }) {
		r.members = append(r.members, memberOf(r.overlay, t, byRoot))
	}
	return r.overlay, r.members
}

func memberOf(overlay *mountinfo.Info, process thread, byRoot map[[2]uint64][]uint64) member {
	root, err := process.root()
	if err != nil { // Its first thread may have ended alone.
		others := process.siblings()
		for i := 0; i < len(others) && err != nil; i++ {
			process = others[i]
			root, err = process.root()
		}
	}
	if err != nil {
		return member{}
	}
	mounts, known := byRoot[[2]uint64{root.Mnt_id, root.Ino}]
	if !known {
		for _, m := range process.overlayMounts() {
			if m.Major == overlay.Major && m.Minor == overlay.Minor {
				mounts = append(mounts, uint64(m.ID))
			}
		}
		if _, err := process.root(); err == nil { // One that has ended meanwhile says nothing of the others.
			byRoot[[2]uint64{root.Mnt_id, root.Ino}] = mounts
		}
	}
	return member{process, mounts}
}

func (t thread) hasMapping(file *tree.Attr, overlay *mountinfo.Info, mounts []uint64, orPrivately bool) bool {
	for _, m := range t.mappingsOf(file.Ino) {
		if !orPrivately && !m.shared {
			continue
		}
		stat, err := cachedStat(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/map_files/%x-%x", t, m.start, m.end))
		// After an unshare, a mapping's mount is the old namespace's. Files of an overlay without xino have another device.
		isThrough := slices.Contains(mounts, stat.Mnt_id) || int(stat.Dev_major) == overlay.Major && int(stat.Dev_minor) == overlay.Minor
		if err == nil && isThrough && (heldFile{ino: stat.Ino}).is(file.Ino.Shown()) &&
			int64(stat.Size) == file.Size && stat.Ctime.Sec == file.Ctime.Sec {
			return true
		}
	}
	return false
}

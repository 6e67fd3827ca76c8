package job

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

const (
	lossCheckInterval = 250 * time.Millisecond
	// cachedOnly is RESOLVE_CACHED. It fails before Linux 5.12, and at a link whose atime is due.
	cachedOnly = 0x20
)

// place is the path at which a job has its view. Outside the job it is an empty directory, and
// nothing can stop its removal, or a change to what leads there. The job would go on without its files.
type place struct {
	at     string
	inView bool // the way to it leads through another view, which may end
	// The helper sends these once the view is there: its mount, the job's root directory, and a
	// file that keeps the job's mounts in being after its last process has ended.
	tree, root, namespace *os.File
	attachedAt            string
}

func liesInView(path string) bool {
	table, _ := mounts.Read()                  // After an error it is empty.
	resolved, _ := filepath.EvalSymlinks(path) // The helper reports an error.
	for id, m := range table {
		if table.ViewOrUnder(id) != "" && (strings.HasPrefix(path, m.Mountpoint+"/") || strings.HasPrefix(resolved, m.Mountpoint+"/")) {
			return true
		}
	}
	return false
}

// LossWatcher is for a view that is attached in this process's namespace. The function
// that it returns reports whether the view was lost before ctx ended.
func LossWatcher(tree *os.File, at string) (func(context.Context) bool, error) {
	root, err := mounts.OpenDir("/")
	return (&place{at: at, tree: tree, root: root, attachedAt: pathOf(tree)}).awaitLoss, err
}

// sendPlace is the helper's part. If the message is lost, `run` has ended.
func sendPlace(to, tree, root, namespace *os.File) {
	_ = unix.Sendmsg(int(to.Fd()), []byte{0}, unix.UnixRights(int(tree.Fd()), int(root.Fd()), int(namespace.Fd())), nil, unix.MSG_NOSIGNAL)
}

// receive returns once the helper has shown the view, or has failed to.
func (p *place) receive(from *os.File) {
	control := make([]byte, unix.CmsgSpace(3*4))
	n, err := 0, error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		_, n, _, _, err = unix.Recvmsg(int(from.Fd()), make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:n]); len(messages) == 1 {
		if fds, _ := unix.ParseUnixRights(&messages[0]); len(fds) == 3 {
			p.tree, p.root, p.namespace = os.NewFile(uintptr(fds[0]), "view"), os.NewFile(uintptr(fds[1]), "root"), os.NewFile(uintptr(fds[2]), "namespace")
			p.attachedAt = pathOf(p.tree)
		}
	}
}

// close reports whether some process still has the job's mounts.
func (p *place) close() (outlived bool) {
	defer p.tree.Close()
	p.root.Close()
	p.namespace.Close() // With no process left, this detaches them.
	return p.tree != nil && pathOf(p.tree) == p.attachedAt
}

// pathOf returns where an open file is in its own mount namespace. A detached mount's top is at "/".
func pathOf(file *os.File) string {
	path, _ := os.Readlink(local.PathOf(file))
	return strings.TrimSuffix(path, " (deleted)")
}

// lost reports whether the path no longer leads to the view. With cachedOnly, it asks no file system
// anything: that might wait, and a failed lookup would itself detach the view.
func (p *place) lost(resolve uint64) bool {
	if p.root == nil {
		return false
	} else if now := pathOf(p.tree); now == "/" || now != p.attachedAt {
		return true
	}
	fd, err := unix.Openat2(int(p.root.Fd()), p.at, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | resolve})
	if err != nil {
		if errors.Is(err, unix.EAGAIN) && p.inView && resolve != 0 {
			return p.lost(0)
		}
		return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || p.inView && errors.Is(err, unix.ENOTCONN)
	}
	found := os.NewFile(uintptr(fd), p.at)
	defer found.Close()
	return pathOf(found) != p.attachedAt // The job may have mounted something of its own on the view.
}

// awaitLoss also returns when ctx ends, after a last look.
func (p *place) awaitLoss(ctx context.Context) (lost bool) {
	for more := true; more && !lost; lost = p.lost(cachedOnly) {
		more = monitor.Sleep(ctx, lossCheckInterval)
	}
	// The job is over, so a path with links is worth a lookup that can't miss a change.
	return lost || p.at != p.attachedAt && p.lost(0)
}

package mounts

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/worker/helper"
	"farsnap/internal/worker/local"
)

// Primer is an empty file in a master's root, which Copy opens and closes. The kernel sends FLUSH
// until one has been refused, and no signal ends the wait for that. It mustn't be a job that sends it.
const Primer = "primer"

// Prime opens and closes the Primer beside top. Only a helper may, since that asks the agent.
func Prime(top string) {
	if fd, err := unix.Open(filepath.Join(filepath.Dir(top), Primer), unix.O_RDONLY, 0); err == nil { // The view works without.
		unix.Close(fd)
	}
}

// Copy returns a mount of top, a directory of a master, that is attached nowhere.
// Each of scratch is bound over its path, which is relative to top. A path that
// isn't a directory there, or leads through a symbolic link, is left out.
//
// With lock set, whoever gets the copy can't lift nosuid and nodev, not even in a
// user namespace of their own.
func Copy(ctx context.Context, top string, scratch []config.Scratch, lock bool) (*os.File, error) {
	trees, err := copyAll(ctx, copying{Top: top, Scratch: scratch, Apart: true}, lock)
	if err != nil {
		return nil, err
	}
	return trees[0], nil
}

// LastCopy is Copy without a lock, for a master of which no more will be made. It also copies another of its directories, for MakeWay.
func LastCopy(ctx context.Context, top, beside string, scratch []config.Scratch) (tree, anchor *os.File, err error) {
	trees, err := copyAll(ctx, copying{Top: top, Beside: beside, Scratch: scratch, Apart: len(scratch) > 0}, false)
	if err != nil {
		return nil, nil, err
	}
	return trees[0], trees[1], nil
}

// copying is the copier's task.
type copying struct {
	Top, Beside string
	Scratch     []config.Scratch
	// Apart gives it a mount namespace of its own. Making and ending one copies the machine's table, and waits for all of its cores.
	Apart bool
}

func (c copying) args() []string {
	args := []string{strconv.FormatBool(c.Apart), c.Top, c.Beside}
	for _, s := range c.Scratch {
		args = append(args, s.Path, s.From)
	}
	return args
}

func copyingOf(args []string) copying {
	c := copying{Apart: args[0] == strconv.FormatBool(true), Top: args[1], Beside: args[2]}
	for pair := range slices.Chunk(args[3:], 2) {
		c.Scratch = append(c.Scratch, config.Scratch{Path: pair[0], From: pair[1]})
	}
	return c
}

// dirs returns those to copy, in the order in which they are sent.
func (c copying) dirs() []string {
	if c.Beside == "" {
		return []string{c.Top}
	}
	return []string{c.Top, c.Beside}
}

func copyAll(ctx context.Context, task copying, lock bool) (trees []*os.File, _ error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	theirs := os.NewFile(uintptr(pair[1]), "socket")
	defer theirs.Close()
	conn, err := local.FileConn(os.NewFile(uintptr(pair[0]), "socket"))
	if err != nil {
		return nil, err
	}
	defer conn.Close()

	var stderr strings.Builder
	cmd := copier.Command(task.args()...)
	cmd.ExtraFiles, cmd.Stderr, cmd.SysProcAttr = []*os.File{theirs}, &stderr, &syscall.SysProcAttr{}
	if task.Apart {
		cmd.SysProcAttr.Cloneflags = unix.CLONE_NEWNS
	}
	if lock {
		// The kernel locks the flags of mounts that it copies to a new user namespace.
		all := []syscall.SysProcIDMap{{Size: math.MaxUint32}}
		cmd.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings, cmd.SysProcAttr.GidMappings = all, all
	}
	if err := cmd.Start(); err != nil && task.Apart {
		return nil, NamespaceError(err)
	} else if err != nil {
		return nil, fmt.Errorf("copy the view's mount: %w", err)
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })()
	if err := cmd.Wait(); err != nil {
		return nil, fmt.Errorf("copy the view's mount (%w): %s", err, strings.TrimSpace(strings.TrimPrefix(stderr.String(), "farsnap:")))
	}
	for range task.dirs() {
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			for _, tree := range trees {
				tree.Close()
			}
			return nil, err
		}
		trees = append(trees, conn.Take())
	}
	return trees, nil
}

// MakeWay replaces a master with the anchor that LastCopy has made. Of the mounts of one device, df lists the first, or a later
// one of a directory whose path in the file system is no longer. So the anchor's name must be longer than the copy's.
func MakeWay(master string, anchor *os.File) error {
	if err := unix.Unmount(master, unix.MNT_DETACH); err != nil {
		return os.NewSyscallError("umount", err)
	}
	dir, err := OpenDir(master)
	if err != nil {
		return err
	}
	defer dir.Close()
	return Attach(anchor, dir)
}

// NamespaceError explains why a process with new namespaces didn't start.
func NamespaceError(err error) error {
	return fmt.Errorf("make a namespace for the view: %w; ordinary users need user namespaces "+
		"(sysctl user.max_user_namespaces), or can use `farsnap mount`", err)
}

func copyTree(path string) (*os.File, error) {
	fd, err := unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
	if err != nil {
		return nil, &os.PathError{Op: "bind", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

// copier makes the lookups that the agent must not, and sends each copy on descriptor 3.
var copier = helper.Define("farsnap-copy-mount", func(args []string) error {
	task := copyingOf(args)
	if task.Apart {
		if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
			return os.NewSyscallError("make mounts private", err)
		}
	}
	top, err := OpenDir(task.Top)
	if err != nil {
		return err
	}
	Prime(task.Top)
	for _, s := range task.Scratch {
		if err := bindScratch(top, s.Path, s.From); err != nil {
			return fmt.Errorf("%w; check agent.scratch in the agent's config", err)
		}
	}
	conn, err := local.FileConn(os.NewFile(3, "socket"))
	if err != nil {
		return err
	}
	for _, dir := range task.dirs() {
		tree, err := copyTree(dir)
		if err != nil {
			return err
		}
		conn.Give(tree)
		if _, err := conn.Write([]byte{0}); err != nil {
			return err
		}
	}
	return nil
})

func bindScratch(top *os.File, path, from string) error {
	// The tree's links are written by the source's users.
	fd, err := unix.Openat2(int(top.Fd()), path,
		&unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS})
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
		return nil
	} else if err != nil {
		return &os.PathError{Op: "open", Path: path, Err: err}
	}
	tree, err := copyTree(from)
	if err != nil {
		return err
	}
	return Attach(tree, os.NewFile(uintptr(fd), path))
}

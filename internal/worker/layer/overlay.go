package layer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// maxXattr is the kernel's limit on a value, and on a list of names.
const maxXattr = 64 << 10

type overlayOrder struct {
	Dir, Lower, View string
	Kept             bool
	// Indexed shows a change under all of a hard-linked file's names. Again replaces an earlier mount.
	Indexed, Again bool
}

func (l *layer) mountOverlay(ctx context.Context, o overlayOrder) error {
	o.Dir, o.Lower, o.View, o.Kept = l.dir, l.Lower, l.View, l.isKept()
	return overlayer.run(ctx, o, nil, nil)
}

// overlayer makes the lookups in the view that the agent, which serves them, must not.
var overlayer = defineTask("farsnap-overlay", func(o overlayOrder) (none struct{}, err error) {
	lower, err := mounts.OpenDir(o.Lower)
	if err != nil {
		return none, err
	}
	defer lower.Close()
	mounts.Prime(o.Lower)
	// Relative paths need no escapes among the options.
	if err := os.Chdir(o.Dir); err != nil {
		return none, err
	}
	if o.Again {
		err = unmount(topDir)
	} else {
		err = cmp.Or(os.Mkdir(upperDir, 0o700), os.Mkdir(workDir, 0o700), imitate(o.Lower, upperDir))
	}
	if err := cmp.Or(err, os.Mkdir(topDir, 0o700)); err != nil {
		return none, err
	}
	// Redirects let a job rename the snapshot's directories. A kept directory can't express one, so
	// there such a rename gives EXDEV, and mv copies. xino gives all files one device and lasting numbers.
	features := "redirect_dir=on"
	if o.Kept {
		features = "redirect_dir=nofollow"
	}
	index := map[bool]string{false: "off", true: "on"}[o.Indexed]
	options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s,xino=on,metacopy=off,index=%s,%s", local.PathOf(lower), upperDir, workDir, index, features)
	mountTop := func() error { return mount(mounts.LayerSource(o.View), topDir, "overlay", options) }
	// The earlier overlay lasts until each process that was forked meanwhile has closed its copy of the descriptor.
	err = mountTop()
	for began := time.Now(); errors.Is(err, unix.EBUSY) && time.Since(began) < stopTimeout; err = mountTop() {
		time.Sleep(pollInterval)
	}
	if err == nil && o.Indexed && !exists(path.Join(diskDir, indexDir)) { // The kernel only logs that.
		err = errors.New("overlayfs has turned its index off, so a write would part a file's hard links; the agent needs CAP_DAC_READ_SEARCH")
	}
	return none, err
})

// ForgetNames has the overlay on a view, if there is one, look up again the names that aren't in use. It caches
// absences where FUSE can't expire them, and Linux drops those of any file system that is reconfigured.
func (s *Set) ForgetNames(view string) error {
	for _, l := range s.matching(func(l *layer) bool { return l.View == view }) {
		top, _, err := openMount(l.path(topDir), unix.O_PATH)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		config, err := unix.Fspick(int(top.Fd()), "", unix.FSPICK_EMPTY_PATH|unix.FSPICK_CLOEXEC)
		if top.Close(); err == nil {
			err = unix.FsconfigReconfigure(config)
			unix.Close(config)
		}
		if err != nil {
			return os.NewSyscallError("reconfigure the overlay", err)
		}
	}
	return nil
}

// imitate gives the upper directory the owner, mode, ACLs and times of the view's top. The overlay
// takes those of its own top from there, and copies them by itself only further down.
func imitate(lower, upper string) error {
	var stat unix.Stat_t
	if err := unix.Stat(lower, &stat); err != nil {
		return os.NewSyscallError("stat the view's top", err)
	}
	if err := cmp.Or(unix.Chown(upper, int(stat.Uid), int(stat.Gid)), unix.Chmod(upper, stat.Mode&^unix.S_IFMT)); err != nil {
		return err
	}
	names, value := make([]byte, maxXattr), make([]byte, maxXattr)
	size, err := unix.Listxattr(lower, names)
	if err != nil {
		return os.NewSyscallError("list the xattrs of the view's top", err)
	}
	for name := range strings.SplitSeq(string(names[:size]), "\x00") {
		if name == "" || strings.HasPrefix(name, "trusted.overlay.") {
			continue
		}
		size, err := unix.Getxattr(lower, name, value)
		if err == nil {
			err = unix.Setxattr(upper, name, value[:size], 0)
		}
		// ext4 has no NFSv4 ACLs, for which the view has narrowed the mode.
		if err != nil && (!errors.Is(err, unix.ENOTSUP) || strings.HasPrefix(name, "system.posix_acl")) {
			return fmt.Errorf("copy the xattr %q of the view's top: %w", name, err)
		}
	}
	return unix.UtimesNano(upper, []unix.Timespec{stat.Atim, stat.Mtim})
}

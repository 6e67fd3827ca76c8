package fusefs

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/mounttable"
	"farsnap/internal/model/tree"
)

// overlayfs copies a file into a job's layer before its first change. The file's mappings and its other names stay
// with the view's, and would give old bytes from then on. A copy-up lists the file's xattrs, so the view can refuse it.

// agentsOverlay matches the agent's own mounts of all layers, which a job's namespace may have inherited.
var agentsOverlay = regexp.MustCompile(`/layers/[0-9a-f]{12}/top$`)

// checkCopyUp is for a request to list the xattrs of c.entry.
func (f *FS) checkCopyUp(c *call) error {
	t, file := thread(c.in.Pid), c.entry.Attr
	if file.Mode&unix.S_IFMT != unix.S_IFREG {
		return nil
	}
	place := t.readStart("syscall")
	if place == running {
		place = readerOn(t).place
	}
	number, _, _ := strings.Cut(place, " ")
	call, err := strconv.Atoi(number)
	if err == nil && slices.Contains([]int{unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR, unix.SYS_FLISTXATTR, unix.SYS_LISTXATTRAT}, call) {
		return nil
	}
	// A process's mappings can be locked until another request is answered, so this one must make way.
	ended, verdict := c.Done(), make(chan error, 1)
	go func() { verdict <- f.judgeCopyUp(t, &file) }()
	select {
	case err := <-verdict:
		return err
	case <-ended:
		return context.Cause(c.current())
	}
}

func (f *FS) judgeCopyUp(t thread, file *tree.Attr) error {
	overView := f.overlays(int(t))
	for _, m := range t.overlayMounts() {
		switch {
		case !slices.Contains(overView, uint64(m.ID)):
		case file.Nlink > 1 && t.isWithin("ovl_open", "truncate"):
			return refusal(unix.EMLINK)
		case file.Size > 0 && isMappedThrough(m, file):
			return refusal(unix.ETXTBSY)
		}
	}
	return nil
}

func (t thread) overlayMounts() []*mountinfo.Info {
	text, _ := t.read("mountinfo") // The process may have ended.
	table, _ := mounttable.Parse(strings.NewReader(text), mountinfo.FSTypeFilter("overlay"))
	return slices.DeleteFunc(table, func(m *mountinfo.Info) bool { return agentsOverlay.MatchString(m.Mountpoint) })
}

func (t thread) isWithin(kernelFunctions ...string) bool {
	stack, _ := t.read("stack")
	return slices.ContainsFunc(kernelFunctions, func(name string) bool { return strings.Contains(stack, name) })
}

// isMappedThrough reports whether any process has a shared mapping of a file in an overlay, in whichever namespace.
func isMappedThrough(overlay *mountinfo.Info, file *tree.Attr) bool {
	byNamespace := map[string][]uint64{}
	for _, process := range threadsIn("/proc") {
		namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", process))
		if err != nil {
			continue
		}
		mounts, known := byNamespace[namespace]
		if !known {
			for _, m := range process.overlayMounts() {
				if m.Major == overlay.Major && m.Minor == overlay.Minor {
					mounts = append(mounts, uint64(m.ID))
				}
			}
			if process.readStart("mountinfo") != "" { // One that has ended meanwhile says nothing of the others.
				byNamespace[namespace] = mounts
			}
		}
		if mounts != nil && process.sharesMapping(file, mounts) {
			return true
		}
	}
	return false
}

func (t thread) sharesMapping(file *tree.Attr, mounts []uint64) bool {
	text, _ := t.read("maps")
	for line := range strings.Lines(text) {
		var start, end uint64
		var permissions string
		if !strings.Contains(line, "s ") {
			continue
		} else if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions); err != nil || !strings.HasSuffix(permissions, "s") {
			continue
		}
		stat, err := cachedStat(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/map_files/%x-%x", t, start, end))
		if err == nil && slices.Contains(mounts, stat.Mnt_id) && (heldFile{ino: stat.Ino}).is(file.Ino.Shown()) &&
			int64(stat.Size) == file.Size && stat.Ctime.Sec == file.Ctime.Sec {
			return true
		}
	}
	return false
}

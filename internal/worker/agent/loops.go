package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// suspects returns the uses for which a kernel thread may have read: the jobs that have had a loop device on one of their files, or else all.
func (a *agent) suspects(m *mounted, failed string) []*use {
	a.mu.Lock()
	all := slices.Clone(m.Uses)
	a.mu.Unlock()
	if len(all) < 2 {
		return all
	}
	found := slices.DeleteFunc(slices.Clone(all), func(u *use) bool {
		if !u.hadLoop.Load() && !u.isHold() && u.hasLoop(failed) {
			u.hadLoop.Store(true)
		}
		return !u.hadLoop.Load()
	})
	if len(found) == 0 {
		return all
	}
	return found
}

// hasLoop reports whether a job's processes have mounted or opened a loop device whose file lies in its view.
// A container may show that at another path, so the quoted name of the file that has failed will do too.
func (u *use) hasLoop(failed string) bool {
	onView := func(device string) bool {
		if !strings.HasPrefix(device, "/dev/loop") {
			return false
		}
		file, _ := os.ReadFile("/sys/class/block/" + filepath.Base(device) + "/loop/backing_file") // It may have been detached.
		return strings.HasPrefix(string(file), string(u.Path)+"/") || strconv.Quote(filepath.Base(strings.TrimSuffix(string(file), "\n"))) == failed
	}
	seen := map[string]bool{}
	for _, pid := range local.Descendants(u.Process.PID) {
		links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // The pattern is sound.
		if slices.ContainsFunc(links, func(link string) bool { path, _ := os.Readlink(link); return onView(path) }) {
			return true
		}
		if namespace, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", pid)); !seen[namespace] {
			seen[namespace] = true
			table, _ := mounts.ReadOf(pid) // It may have ended.
			for _, m := range table {
				if onView(m.Source) {
					return true
				}
			}
		}
	}
	return false
}

package agent

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// idleLooks is how often a job's busy loop device is looked at, a millisecond apart.
const idleLooks = 100

// loopDevice is its directory in sysfs.
type loopDevice string

// blame is a failed read that was traced to a loop device.
type blame struct {
	attachment string // tells one from the next
	processes  []int  // of the job that was charged
}

// suspects returns the uses for which a kernel thread may have read: the jobs whose loop devices have waited for a file that failed, or else all.
func (a *agent) suspects(m *mounted, failed fusefs.Failure) []*use {
	a.mu.Lock()
	all, blamed := slices.Clone(m.Uses), maps.Clone(m.blamed)
	a.mu.Unlock()
	if len(all) < 2 && len(blamed) == 0 {
		return all
	}
	found := slices.DeleteFunc(slices.Clone(all), func(u *use) bool {
		if u.hadLoop.Load() || u.isHold() {
			return !u.hadLoop.Load()
		}
		for _, device := range u.loopDevices() {
			if device.mayWaitFor(failed, string(u.Path)) {
				u.hadLoop.Store(true)
				b := blame{device.read("diskseq"), local.Descendants(u.Process.PID)}
				a.mu.Lock()
				m.blamed[device] = b
				a.mu.Unlock()
			}
		}
		return !u.hadLoop.Load()
	})
	if len(found) == 0 && !anyStillReads(blamed) {
		return all
	}
	return found
}

// anyStillReads reports whether one of those devices has the same attachment, a request and a process of its job, which may read on for a moment after the job's end.
func anyStillReads(blamed map[loopDevice]blame) bool {
	runs := func(pid int) bool { _, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", pid)); return err == nil } // A zombie has none.
	for device, b := range blamed {
		if b.attachment != "" && device.read("diskseq") == b.attachment && !device.isIdle() && slices.ContainsFunc(b.processes, runs) {
			return true
		}
	}
	return false
}

func (d loopDevice) read(name string) string {
	text, _ := os.ReadFile(filepath.Join(string(d), name)) // It may have been detached.
	return strings.TrimSuffix(string(text), "\n")
}

func (d loopDevice) isIdle() bool {
	return d.read("queue/iostats") == "1" && slices.Equal(strings.Fields(d.read("inflight")), []string{"0", "0"})
}

// mayWaitFor reports whether the device may have made a failed read of the view at top.
// A container may show the file at another path, so its name will do too, also once a job has removed that from its layer.
func (d loopDevice) mayWaitFor(failed fusefs.Failure, top string) bool {
	file := d.read("loop/backing_file")
	isNamed := func(path string) bool { return strconv.Quote(filepath.Base(path)) == failed.File }
	if !isNamed(file) && !isNamed(strings.TrimSuffix(file, " (deleted)")) && (failed.OnlyName || !strings.HasPrefix(file, top+"/")) {
		return false
	}
	for range idleLooks { // That read is answered only after this, so a device that is ever idle didn't make it.
		if d.isIdle() {
			return false
		}
		time.Sleep(time.Millisecond)
	}
	return true
}

// loopDevices returns those that a job's processes have mounted or opened.
func (u *use) loopDevices() (devices []loopDevice) {
	note := func(path string) {
		if device := loopDevice("/sys/class/block/" + filepath.Base(path)); strings.HasPrefix(path, "/dev/loop") && !slices.Contains(devices, device) {
			devices = append(devices, device)
		}
	}
	seen := map[string]bool{}
	for _, pid := range local.Descendants(u.Process.PID) {
		links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // The pattern is sound.
		for _, link := range links {
			path, _ := os.Readlink(link) // It may have been closed.
			note(path)
		}
		if namespace, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", pid)); !seen[namespace] {
			seen[namespace] = true
			table, _ := mounts.ReadOf(pid) // It may have ended.
			for _, m := range table {
				note(m.Source)
			}
		}
	}
	return devices
}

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

	"golang.org/x/sys/unix"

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
	use        *use   // or nil
	processes  []int  // of that job, which may read on for a moment after its end
}

// suspects returns the uses for which a kernel thread may have read. Nothing tells for whom a loop device reads.
// So those are the jobs whose devices have waited for the file, with all that may have one unseen, or else all.
func (a *agent) suspects(m *mounted, failed fusefs.Failure) (found []*use) {
	a.mu.Lock()
	all, blamed := slices.Clone(m.Uses), maps.Clone(m.blamed)
	settled := m.public || len(all) == 1 && all[0].Failure != ""
	a.mu.Unlock()
	if settled {
		return all
	}
	maps.DeleteFunc(blamed, func(device loopDevice, b blame) bool { return !b.stillReads(device, all) })
	traced := len(blamed) > 0
	trace := func(u *use, processes []int, top string) bool {
		devices, suspected := loopDevicesOf(processes)
		for _, device := range devices {
			if _, known := blamed[device]; known && device.mayHave(failed, top) || device.mayWaitFor(failed, top) {
				traced, suspected = true, true
				b := blame{device.read("diskseq"), u, processes}
				a.mu.Lock()
				m.blamed[device] = b
				a.mu.Unlock()
			}
		}
		return suspected
	}
	for _, u := range all {
		if !u.isHold() && trace(u, local.Descendants(u.Process.PID), string(u.Path)) {
			found = append(found, u)
		}
	}
	if !traced { // It may be the device of a process that has outlived its job, whose path to the view isn't known.
		trace(nil, withCopyOf(m.id), "")
	}
	if !traced {
		return all
	}
	return found
}

// withCopyOf returns the processes that have a job's mount of a view.
func withCopyOf(view string) (processes []int) {
	own, _ := mounts.Read() // Without it, more are found.
	for pids, table := range mounts.Namespaces(local.All()) {
		if table.ShowsDir(view, fusefs.Top) || len(table.LayersOver(view)) > len(own.LayersOver(view)) {
			processes = append(processes, pids...)
		}
	}
	return processes
}

// stillReads reports whether the device has the same attachment and a request, and something of its job is left.
func (b blame) stillReads(device loopDevice, uses []*use) bool {
	runs := func(pid int) bool { _, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", pid)); return err == nil } // A zombie has none.
	return b.attachment != "" && device.read("diskseq") == b.attachment && !device.isIdle() && (slices.Contains(uses, b.use) || slices.ContainsFunc(b.processes, runs))
}

func (d loopDevice) read(name string) string {
	text, _ := os.ReadFile(filepath.Join(string(d), name)) // It may have been detached.
	return strings.TrimSuffix(string(text), "\n")
}

func (d loopDevice) isIdle() bool {
	return d.read("queue/iostats") == "1" && slices.Equal(strings.Fields(d.read("inflight")), []string{"0", "0"})
}

// mayHave reports whether the device may be attached to the file of a failed read of the view at top. A container may show the
// file at another path, so there its name or its size will do. The name stays once a job has removed it from its layer.
func (d loopDevice) mayHave(failed fusefs.Failure, top string) bool {
	file := d.read("loop/backing_file")
	isNamed := func(path string) bool { return strconv.Quote(filepath.Base(path)) == failed.File }
	if isNamed(file) || isNamed(strings.TrimSuffix(file, " (deleted)")) {
		return true
	} else if top != "" && strings.HasPrefix(file, top+"/") {
		return !failed.OnlyName
	}
	const sector = 512
	number := func(name string) int64 { n, _ := strconv.ParseInt(d.read(name), 10, 64); return n } // A detached device has none.
	rest := failed.Size - number("loop/offset") - number("size")*sector
	return file != "" && failed.Size > 0 && rest >= 0 && rest < sector
}

// mayWaitFor reports whether the device may have made that read.
func (d loopDevice) mayWaitFor(failed fusefs.Failure, top string) bool {
	if !d.mayHave(failed, top) {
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

// loopDevicesOf returns those below what the processes have mounted or opened. An overlay of their own may hide more, since its layers
// need no mounts. Any file system that they use and that no table shows, as after a chroot, may be such an overlay.
func loopDevicesOf(processes []int) (devices []loopDevice, mayHide bool) {
	machines, _ := mounts.Read() // Without it, each overlay is the job's own.
	var held []fusefs.Holding
	numbers := map[uint64]bool{}
	for _, pid := range processes {
		for _, h := range fusefs.HoldingsOf(pid) {
			if numbers[h.Device] = true; h.Mount != 0 && unix.Major(h.Device) == 0 {
				held = append(held, h)
			}
		}
	}
	explain := func(table mounts.Table) {
		held = slices.DeleteFunc(held, func(h fusefs.Holding) bool { return table[h.Mount] != nil || table.HasDevice(h.Device) })
	}
	explain(machines)
	for _, table := range mounts.Namespaces(processes) {
		explain(table)
		mayHide = mayHide || table.HasOverlayBeyond(machines)
		for _, m := range table {
			numbers[unix.Mkdev(uint32(m.Major), uint32(m.Minor))] = true
			if m.FSType == "btrfs" { // Its number is no device's.
				devices = append(devices, loopDevicesAt("/sys/class/block/"+filepath.Base(m.Source))...)
			}
		}
	}
	for number := range numbers {
		if unix.Major(number) != 0 {
			devices = append(devices, loopDevicesAt(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(number), unix.Minor(number)))...)
		}
	}
	slices.Sort(devices)
	return slices.Compact(devices), mayHide || len(held) > 0
}

// loopDevicesAt returns those that hold a block device, which may be a partition, or be stacked on others as dm-crypt's is.
func loopDevicesAt(link string) (devices []loopDevice) {
	dir, err := filepath.EvalSymlinks(link)
	if err != nil {
		return nil
	} else if loopDevice(dir).read("partition") != "" {
		dir = filepath.Dir(dir)
	}
	if strings.HasPrefix(filepath.Base(dir), "loop") {
		return []loopDevice{loopDevice(dir)}
	}
	below, _ := filepath.Glob(dir + "/slaves/*") // The pattern is sound.
	for _, link := range below {
		devices = append(devices, loopDevicesAt(link)...)
	}
	return devices
}

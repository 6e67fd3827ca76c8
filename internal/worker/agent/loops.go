package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// loopDevice is its directory in sysfs.
type loopDevice string

// blame is a failed read that was traced to a loop device.
type blame struct {
	attachment string // tells one from the next
	use        *use   // or nil
	processes  []int  // of that job, which may read on for a moment after its end
}

// suspects returns the uses for which a kernel thread may have read. Linux names the loop device, but not for whom that reads.
// So those are the jobs that have the device, with all that may have it unseen. If nobody is known to have it, they are all.
func (a *agent) suspects(m *mounted, device loopDevice) (found []*use) {
	a.mu.Lock()
	all, last := slices.Clone(m.Uses), m.blamed[device]
	settled := m.public || len(all) == 1 && all[0].Failure != ""
	a.mu.Unlock()
	if settled || device == "" {
		return all
	}
	traced := last.stillReads(device, all)
	trace := func(u *use, processes []int) bool {
		devices, mayHide := loopDevicesOf(processes, false)
		if !slices.Contains(devices, device) { // The reader's own mappings may be locked until this failure is answered, so they come last.
			devices, mayHide = loopDevicesOf(processes, true)
		}
		if !slices.Contains(devices, device) {
			return mayHide
		}
		b := blame{device.read("diskseq"), u, processes}
		a.mu.Lock()
		defer a.mu.Unlock()
		m.blamed[device], traced = b, true
		return true
	}
	for _, u := range all {
		if !u.isHold() && trace(u, local.Descendants(u.Process.PID)) {
			found = append(found, u)
		}
	}
	if !traced { // It may be the device of a process that has outlived its job.
		trace(nil, withCopyOf(m.id))
	}
	if !traced {
		return all
	}
	return found
}

// loopDeviceNamed returns "" for no name.
func loopDeviceNamed(name string) loopDevice {
	if devices := loopDevicesAt("/sys/class/block/" + name); name != "" && len(devices) == 1 {
		return devices[0]
	}
	return ""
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

// stillReads reports whether the device has the same attachment, and something of its job is left.
func (b blame) stillReads(device loopDevice, uses []*use) bool {
	runs := func(pid int) bool { _, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", pid)); return err == nil } // A zombie has none.
	return b.attachment != "" && device.read("diskseq") == b.attachment && (slices.Contains(uses, b.use) || slices.ContainsFunc(b.processes, runs))
}

func (d loopDevice) read(name string) string {
	text, _ := os.ReadFile(filepath.Join(string(d), name)) // It may have been detached.
	return strings.TrimSuffix(string(text), "\n")
}

// loopDevicesOf returns those below what the processes have mounted or opened, or also mapped. An overlay of their own may hide more,
// since its layers need no mounts. Any file system that they use and that no table shows, as after a chroot, may be such an overlay.
func loopDevicesOf(processes []int, mappings bool) (devices []loopDevice, mayHide bool) {
	machines, _ := mounts.Read() // Without it, each overlay is the job's own.
	var held []fusefs.Holding
	numbers := map[uint64]bool{}
	for _, pid := range processes {
		holdings := fusefs.HoldingsOf(pid)
		if mappings {
			mapped, known := fusefs.MappingsOf(pid)
			holdings, mayHide = append(holdings, mapped...), mayHide || !known
		}
		for _, h := range holdings {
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

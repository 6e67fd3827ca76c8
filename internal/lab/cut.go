package lab

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"
	"unsafe"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/mounttable"
)

// A process is cut off by a filter on its cgroup, which drops the packets of its sockets in both
// directions. Unlike a relay, that costs nothing meanwhile, and leaves TCP to back off as it would.

// newCgroup names a cgroup for a lab, below that of this process.
func newCgroup(host string) (string, error) {
	mounts, err := mounttable.Read(mountinfo.FSTypeFilter("cgroup2"))
	if err != nil {
		return "", err
	}
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	own, err := self.Cgroups()
	unified := slices.IndexFunc(own, func(c procfs.Cgroup) bool { return c.HierarchyID == 0 })
	if err != nil || len(mounts) == 0 || unified < 0 || os.Geteuid() != 0 {
		return "", errors.New("cutting a machine off needs root and cgroup v2; choose other faults")
	}
	return filepath.Join(mounts[0].Mountpoint, own[unified].Path, "farsnap-lab-"+host), nil
}

func (c *Cluster) openCgroup(name string) (*os.File, error) {
	dir := filepath.Join(c.Cgroup, name)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	return os.Open(dir)
}

// removeCgroups waits for the processes that are still on their way out.
func (c *Cluster) removeCgroups() (err error) {
	if c.Cgroup == "" {
		return nil
	}
	names, _ := c.Names(All)
	deadline := time.Now().Add(deathWait)
	for _, name := range append(names, "") {
		dir := filepath.Join(c.Cgroup, name)
		for err = os.Remove(dir); errors.Is(err, unix.EBUSY) && time.Now().Before(deadline); err = os.Remove(dir) {
			time.Sleep(pollInterval)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// CutOff drops every packet to and from a process, until heal is called or this process ends.
func (c *Cluster) CutOff(name string) (heal func() error, err error) {
	if c.Cgroup == "" {
		return nil, errors.New("this lab wasn't made for cutting machines off")
	}
	cgroup, err := c.openCgroup(name)
	if err != nil {
		return nil, err
	}
	defer cgroup.Close()
	in, err := dropPackets(cgroup, unix.BPF_CGROUP_INET_INGRESS)
	if err != nil {
		return nil, fmt.Errorf("cut %s off: %w", name, err)
	}
	out, err := dropPackets(cgroup, unix.BPF_CGROUP_INET_EGRESS)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cut %s off: %w", name, err), in.Close())
	}
	return func() error { return errors.Join(in.Close(), out.Close()) }, nil
}

// dropPackets attaches a filter that returns 0, for as long as the file is open. See bpf(2).
func dropPackets(cgroup *os.File, direction uint32) (*os.File, error) {
	code, license := [16]byte{0: unix.BPF_ALU64 | unix.BPF_MOV, 8: unix.BPF_JMP | unix.BPF_EXIT}, [1]byte{}
	var pinned runtime.Pinner
	defer pinned.Unpin()
	pinned.Pin(&code)
	pinned.Pin(&license)
	program, err := bpf(unix.BPF_PROG_LOAD, &struct {
		kind, instructions uint32
		code, license      uint64
	}{unix.BPF_PROG_TYPE_CGROUP_SKB, 2, uint64(uintptr(unsafe.Pointer(&code))), uint64(uintptr(unsafe.Pointer(&license)))})
	if err != nil {
		return nil, err
	}
	defer program.Close()
	return bpf(unix.BPF_LINK_CREATE, &[3]uint32{uint32(program.Fd()), uint32(cgroup.Fd()), direction})
}

func bpf[T any](command uintptr, attr *T) (*os.File, error) {
	for {
		fd, _, errno := unix.Syscall(unix.SYS_BPF, command, uintptr(unsafe.Pointer(attr)), unsafe.Sizeof(*attr))
		if errno == 0 {
			return os.NewFile(fd, "bpf"), nil
		} else if errno != unix.EAGAIN { // One of the runtime's signals came while the kernel checked the program.
			return nil, os.NewSyscallError("bpf", errno)
		}
	}
}

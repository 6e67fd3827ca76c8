package fusefs

import (
	"encoding/binary"
	"os"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

// Resend has the kernel take back the requests that were read from a device and never answered.
// Until then, their processes can't even be killed. Kernels before 6.9 refuse.
func Resend(device int) error {
	notice, _ := binary.Append(nil, binary.NativeEndian,
		fuse.OutHeader{Length: uint32(binary.Size(fuse.OutHeader{})), Status: -fuse.NOTIFY_RESEND})
	_, err := unix.Write(device, notice)
	return err
}

// Unlock does the unlocker's work for mounts that no agent serves, and leaves every other request
// for the next agent. The devices go by the names of their files for KeepWalks. If it has sent
// any lookup back, it returns how soon it must look again, and otherwise 0.
func Unlock(devices map[string]int) (again time.Duration) {
	var asked []string
	for walks, device := range devices {
		poll := []unix.PollFd{{Fd: int32(device), Events: unix.POLLIN}}
		if _, _ = unix.Poll(poll, 0); poll[0].Revents == unix.POLLIN {
			asked = append(asked, walks)
		}
	}
	if len(asked) > 0 && slices.ContainsFunc(threadsThatMayBeDying(), thread.killedAtLock) {
		for _, walks := range asked {
			if sendBackAll(devices[walks], walks) {
				again = unlockInterval
			}
		}
	}
	return again
}

func sendBackAll(device int, walks string) (sent bool) {
	// The top keeps its node's id, since only an agent knows its inode.
	f := &FS{root: mountRoot}
	if f.KeepWalks(walks); !f.unlocker.informed || Resend(device) != nil {
		return false
	}
	fd, err := unix.FcntlInt(uintptr(device), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return false
	}
	f.device = os.NewFile(uintptr(fd), "device")
	defer f.device.Close()
	defer func() { _ = Resend(device) }()
	_ = unix.SetNonblock(device, true) // Serve undoes this.
	b := bufferPool.Get().(*buffers)
	defer b.release()
	var lookups []waiter
	for _, err := unix.Read(device, b.request[:]); err == nil; _, err = unix.Read(device, b.request[:]) {
		if in := as[fuse.ReadIn](b.request[:]); in.Opcode == opLookup && !isFrame(in.NodeId) && f.unlocker.maySendBack(thread(in.Pid)) {
			lookups = append(lookups, waiter{call: &call{in: *in}})
		}
	}
	if len(lookups) == 0 || f.unlocker.save(f, lookups) != nil {
		return false
	}
	for _, c := range lookups {
		f.sendBack(c.call, tree.Link{})
		stale, _ := binary.Append(nil, binary.NativeEndian,
			fuse.OutHeader{Length: uint32(binary.Size(fuse.OutHeader{})), Status: -int32(unix.ESTALE), Unique: c.in.Unique})
		send(uintptr(device), stale)
	}
	return true
}

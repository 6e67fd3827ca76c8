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

// Unlock does the work of the unlocker, endIfKilled and watchForDeaf for mounts that no agent serves,
// and leaves every other request for the next agent. The devices go by the names of their files for
// KeepWalks. It also answers the seeks that a killed thread may wait behind.
// If it has freed any lock, it returns how soon it must look again, and otherwise 0.
func Unlock(devices map[string]int) (again time.Duration) {
	var asked []string
	for walks, device := range devices {
		poll := []unix.PollFd{{Fd: int32(device), Events: unix.POLLIN}}
		if _, _ = unix.Poll(poll, 0); poll[0].Revents == unix.POLLIN {
			asked = append(asked, walks)
		}
	}
	if len(asked) == 0 {
		return 0
	}
	suspects := threadsThatMayBeDying()
	locked := slices.ContainsFunc(suspects, thread.killedAtLock)
	behindSeek := slices.ContainsFunc(suspects, thread.killedBehindSeek)
	deaf := slices.DeleteFunc(suspects, func(t thread) bool { return !t.waitsForAnswer() && !t.waitsForPage() || !t.dying() })
	if !locked && !behindSeek && len(deaf) == 0 {
		return 0
	}
	for _, walks := range asked {
		borrowRequests(devices[walks], walks, func(f *FS, requests []waiter) {
			requests = f.freeDeaf(deaf, requests)
			if behindSeek && f.answerSeeks(requests) {
				again = unlockInterval
			}
			if locked && f.sendBackAll(requests) {
				again = unlockInterval
			}
		})
	}
	return again
}

// borrowRequests shows all of a device's requests to fn, and puts back those that it hasn't answered.
func borrowRequests(device int, walks string, fn func(*FS, []waiter)) {
	// The top keeps its node's id, since only an agent knows its inode.
	f := &FS{root: mountRoot}
	if f.KeepWalks(walks); !f.unlocker.informed || Resend(device) != nil {
		return
	}
	fd, err := unix.FcntlInt(uintptr(device), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	f.device.Store(os.NewFile(uintptr(fd), "device"))
	defer f.device.Load().Close()
	defer func() { _ = Resend(device) }()
	_ = unix.SetNonblock(device, true) // Serve undoes this.
	b := bufferPool.Get().(*buffers)
	defer b.release()
	var requests []waiter
	for _, err := unix.Read(device, b.request[:]); err == nil; _, err = unix.Read(device, b.request[:]) {
		requests = append(requests, waiter{call: &call{in: *as[fuse.ReadIn](b.request[:])}})
	}
	fn(f, requests)
}

// freeDeaf fails the requests of dying threads, and returns the others. It kills a thread that has
// none, and sleeps on a page of a file that one of those is for.
func (f *FS) freeDeaf(deaf []thread, requests []waiter) []waiter {
	for _, t := range deaf {
		if !slices.ContainsFunc(requests, func(c waiter) bool { return thread(c.in.Pid) == t }) {
			t.wake(requests, func(waiter) {}, true)
		}
	}
	return slices.DeleteFunc(requests, func(c waiter) bool {
		dying := slices.Contains(deaf, thread(c.in.Pid))
		if dying {
			f.refuse(c, unix.EINTR)
		}
		return dying
	})
}

func (f *FS) answerSeeks(requests []waiter) (answered bool) {
	for _, c := range requests {
		if c.in.Opcode != opLseek || !c.assumeNoHoles() {
			continue
		}
		var reply struct {
			fuse.OutHeader
			fuse.LseekOut
		}
		reply.Length, reply.Unique, answered = uint32(binary.Size(reply)), c.in.Unique, true
		if offset, found := c.sought(); found {
			reply.Offset = uint64(offset)
			_ = binary.Write(f.device.Load(), binary.NativeEndian, reply) // The kernel may no longer wait for it.
		} else {
			f.refuse(c, unix.ENXIO)
		}
	}
	return answered
}

func (f *FS) sendBackAll(requests []waiter) (sent bool) {
	lookups := slices.DeleteFunc(requests, func(c waiter) bool {
		return c.in.Opcode != opLookup || isFrame(c.in.NodeId) || !f.unlocker.maySendBack(thread(c.in.Pid))
	})
	if len(lookups) == 0 || f.unlocker.save(f, lookups) != nil {
		return false
	}
	for _, c := range lookups {
		f.sendBack(c.call, tree.Link{})
		f.refuse(c, unix.ESTALE)
	}
	return true
}

// refuse does nothing if the kernel no longer waits for the answer.
func (f *FS) refuse(c waiter, errno unix.Errno) {
	_ = binary.Write(f.device.Load(), binary.NativeEndian,
		fuse.OutHeader{Length: uint32(binary.Size(fuse.OutHeader{})), Status: -int32(errno), Unique: c.in.Unique})
}

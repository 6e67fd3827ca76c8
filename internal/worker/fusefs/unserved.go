package fusefs

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/worker/mounts"
)

// Resend has the kernel take back the requests that were read from a device and never answered.
// Until then, their processes can't even be killed. Before Linux 6.9 they stay in the mount's ledger.
func Resend(device int) error {
	if !mounts.Resends() {
		return errors.ErrUnsupported
	}
	notice, _ := binary.Append(nil, binary.NativeEndian,
		fuse.OutHeader{Length: uint32(binary.Size(fuse.OutHeader{})), Status: -fuse.NOTIFY_RESEND})
	_, err := unix.Write(device, notice)
	return err
}

// Unserved is a mount that no agent serves, with its files of KeepWalks and KeepLedger.
type Unserved struct {
	Device        int
	Walks, Ledger string
}

// isAsked reports whether any request may be waiting.
func (u Unserved) isAsked() bool {
	poll := []unix.PollFd{{Fd: int32(u.Device), Events: unix.POLLIN}}
	if _, _ = unix.Poll(poll, 0); poll[0].Revents != 0 {
		return poll[0].Revents == unix.POLLIN
	}
	l, err := openLedger(u.Ledger, 0)
	if err != nil {
		return false
	}
	defer l.close()
	return l.takeLeft(uintptr(u.Device), 0) != nil
}

// Unlock does the work of the unlocker, endIfKilled and watchForDeaf for mounts that no agent serves,
// and leaves every other request for the next agent. It also answers the seeks that a killed thread may wait behind.
// If it has freed any lock, it returns how soon it must look again, and otherwise 0.
func Unlock(all []Unserved) (again time.Duration) {
	asked := slices.DeleteFunc(slices.Clone(all), func(u Unserved) bool { return !u.isAsked() })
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
	for _, u := range asked {
		u.borrowRequests(func(f *FS, requests []waiter) {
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

// borrowRequests shows all of the mount's requests to fn. Those that it hasn't answered are the next agent's.
func (u Unserved) borrowRequests(fn func(*FS, []waiter)) {
	// The top keeps its node's id, since only an agent knows its inode.
	f := &FS{root: mountRoot}
	if f.KeepWalks(u.Walks); !f.unlocker.informed {
		return
	}
	fd, err := unix.FcntlInt(uintptr(u.Device), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	f.device.Store(os.NewFile(uintptr(fd), "device"))
	defer f.device.Load().Close()
	_ = unix.SetNonblock(u.Device, true) // Serve undoes this.
	b := bufferPool.Get().(*buffers)
	defer b.release()
	if l, err := openLedger(u.Ledger, 0); err == nil {
		defer l.close()
		fn(f, l.listAll(uintptr(u.Device), b.request[:]))
	} else if Resend(u.Device) == nil {
		defer func() { _ = Resend(u.Device) }()
		fn(f, readAll(u.Device, b.request[:]))
	}
}

func waiterOf(request []byte) waiter { return waiter{call: &call{in: *as[fuse.ReadIn](request)}} }

func readAll(device int, room []byte) (requests []waiter) {
	for _, err := unix.Read(device, room); err == nil; _, err = unix.Read(device, room) {
		requests = append(requests, waiterOf(room))
	}
	return requests
}

// listAll returns the requests that were left, and those of the kernel's queue, which it adds to the ledger.
func (l *ledger) listAll(device uintptr, room []byte) (requests []waiter) {
	for text := l.takeLeft(device, 0); text != nil; text = l.takeLeft(device, 0) {
		requests = append(requests, waiterOf(text))
	}
	for text := l.takeFree(); text != nil; text = l.takeFree() {
		if _, errno := readListed(device, text, room); errno != 0 {
			break
		} else if needsAnswer(as[fuse.InHeader](text)) {
			requests = append(requests, waiterOf(text))
		} else {
			l.release(text)
		}
	}
	return requests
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

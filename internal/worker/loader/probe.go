package loader

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/worker/helper"
)

// Linux before 6.11, unless it has the fix for CVE-2024-44947, leaves whatever the rest of a pushed last page held.
// A mapping of the file would show that. Distributions carry the fix under any version, so the agent tries it.
//
// A new page is often clean by chance. So the probe dirties one first: it mounts a short file, and answers a read
// with half a page of dirt and then a bad address. The read fails, and the page stays in the cache. It then pushes there.

const probedSize = 100

var errDirty = errors.New("a pushed page keeps its old bytes past the end of its file")

// ZeroesLastPages reports whether the kernel is known to clear the rest of a file's last page as that is pushed.
var ZeroesLastPages = sync.OnceValue(func() bool {
	err := Probe()
	if err != nil {
		slog.Info("loaders leave out each file's last page, so jobs start more slowly; a kernel with the fix for CVE-2024-44947 spares that", "reason", err)
	}
	return err == nil
})

// Probe returns why the kernel isn't known to do that, or nil.
func Probe() error {
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	mount, err := mountFile(device)
	served := os.NewFile(uintptr(device), "probe") // The runtime can poll a device only once it has a mount.
	defer served.Close()
	if err != nil {
		return err
	}
	defer mount.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	context.AfterFunc(ctx, func() { served.Close() })
	go serveProbe(served)
	cmd := prober.Command()
	cmd.Env, cmd.ExtraFiles = []string{"GODEBUG=asyncpreemptoff=1"}, []*os.File{mount}
	if said, err := cmd.CombinedOutput(); err != nil {
		line, _, _ := bytes.Cut(bytes.TrimPrefix(said, []byte("farsnap: ")), []byte("\n"))
		return fmt.Errorf("%s (%w)", line, err)
	}
	return nil
}

// mountFile returns a mount that lies in no namespace, and whose root is a regular file.
func mountFile(device int) (*os.File, error) {
	fs, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(fs)
	err = cmp.Or(unix.FsconfigSetString(fs, "fd", strconv.Itoa(device)), unix.FsconfigSetString(fs, "rootmode", strconv.FormatInt(unix.S_IFREG, 8)),
		unix.FsconfigSetString(fs, "user_id", strconv.Itoa(os.Geteuid())), unix.FsconfigSetString(fs, "group_id", strconv.Itoa(os.Getegid())), unix.FsconfigCreate(fs))
	if err != nil {
		return nil, os.NewSyscallError("fsconfig", err)
	}
	mount, err := unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NOATIME)
	if err != nil {
		return nil, os.NewSyscallError("fsmount", err)
	}
	return os.NewFile(uintptr(mount), "probe"), nil
}

func bytesOf[T any](message *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(message)), unsafe.Sizeof(*message))
}

// serveProbe returns once the device has closed. It takes a statfs for the word to push.
func serveProbe(device *os.File) {
	const opGetAttr, opRead, opStatFs, opInit, forever = 3, 15, 17, 26, 1 << 30
	raw, _ := device.SyscallConn() // It fails only for a nil file.
	pages, err := unix.Mmap(-1, 0, 2*int(pageSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Mprotect(pages[pageSize:], unix.PROT_NONE) != nil {
		device.Close()
		return
	}
	defer func() { _ = unix.Munmap(pages) }()
	dirt := pages[pageSize/2:]
	copy(dirt, bytes.Repeat([]byte{0xff}, int(pageSize/2)))
	for request := make([]byte, 64<<10); ; {
		if _, err := device.Read(request); err != nil {
			return
		}
		in, errno, body := (*fuse.ReadIn)(unsafe.Pointer(&request[0])), unix.Errno(0), []byte(nil)
		_ = raw.Control(func(fd uintptr) { // If it has closed, so has the mount.
			switch in.Opcode {
			case opInit:
				body = bytesOf(&fuse.InitOut{Major: 7, Minor: 28, MaxWrite: 4096, Flags: fuse.CAP_EXPLICIT_INVAL_DATA})
			case opGetAttr:
				body = bytesOf(&fuse.AttrOut{AttrValid: forever, Attr: fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Size: probedSize, Mode: unix.S_IFREG | 0o400, Nlink: 1}})
			case opRead:
				if body = dirt[:min(int64(in.Size), pageSize)]; len(body) <= int(pageSize/2) {
					errno, body = unix.EIO, nil // This kernel asks for nothing past the end, and clears that itself.
				}
			case opStatFs:
				if errno = push(int(fd), fuse.FUSE_ROOT_ID, 0, bytes.Repeat([]byte{1}, probedSize)); errno == 0 {
					body = bytesOf(&fuse.StatfsOut{})
				}
			default:
				errno = unix.ENOSYS
			}
			head := fuse.OutHeader{Length: uint32(int(unsafe.Sizeof(fuse.OutHeader{})) + len(body)), Status: -int32(errno), Unique: in.Unique}
			_, _ = unix.Writev(int(fd), [][]byte{bytesOf(&head), body}) // A read's answer is meant to fail.
		})
	}
}

// prober is the probe's reader, since the agent must never wait on a mount that it serves.
var prober = helper.Define("farsnap-probe", func([]string) error {
	file, err := unix.Open("/proc/self/fd/3", unix.O_RDONLY, 0)
	if err := cmp.Or(err, unix.Fstat(file, &unix.Stat_t{})); err != nil {
		return os.NewSyscallError("open", err)
	}
	if _, err := unix.Read(file, make([]byte, probedSize)); err == nil {
		return errors.New("a read that should fail has succeeded")
	}
	if err := unix.Fstatfs(file, &unix.Statfs_t{}); err != nil {
		return os.NewSyscallError("push", err)
	}
	page, err := unix.Mmap(file, 0, int(pageSize), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	if bytes.Count(page[:probedSize], []byte{1}) != probedSize || bytes.Count(page[probedSize:], []byte{0}) != len(page)-probedSize {
		return errDirty
	}
	return nil
})

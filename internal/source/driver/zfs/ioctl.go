package zfs

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The requests of /dev/zfs. The first four are private. The rest are those of
// libzfs_core, which take any number of snapshots in one transaction.
const (
	iocHistory      = 0x5a0a
	iocObjsetStats  = 0x5a12
	iocObjectName   = 0x5a24
	iocDiff         = 0x5a36
	iocSnapshot     = 0x5a23
	iocHold         = 0x5a30
	iocRelease      = 0x5a31
	iocGetHolds     = 0x5a32
	iocSpaceSnaps   = 0x5a3a
	iocDestroySnaps = 0x5a3b
	iocSend         = 0x5a40
)

// checkedSeries have been compared, in their source, with the layouts in this file, events.go and send.go.
var checkedSeries = []string{"2.1", "2.2", "2.3", "2.4"}

// checkVersion refuses a development build too, which is numbered x.y.99.
func checkVersion(version string) error {
	parts := strings.FieldsFunc(version, func(c rune) bool { return c < '0' || c > '9' })
	if len(parts) < 3 || !slices.Contains(checkedSeries, parts[0]+"."+parts[1]) || parts[2] == "99" {
		return fmt.Errorf("farsnap hasn't been checked against the private interface of OpenZFS %s; run a release of OpenZFS %s, or a later farsnap",
			strings.TrimSpace(version), strings.Join(checkedSeries, ", "))
	}
	return nil
}

// command is zfs_cmd_t.
type command struct {
	name          [4096]byte
	in            *byte
	inSize        uint64
	out           *byte
	outSize       uint64
	_             [8]byte
	history       *byte
	value         [8192]byte
	_             [280]byte
	cookie        uint64
	_             [16]byte
	historySize   uint64
	historyOffset uint64
	object        uint64
	_             [48]byte
	txg, guid     uint64     // dds_creation_txg and dds_guid, of zc_objset_stats
	_             [4096]byte // The rest, whose length differs between releases.
}

var native = binary.NativeEndian

// device is /dev/zfs.
type device struct{ file *os.File }

// call blocks signals, since ZFS gives up at any, and Go sends them to preempt.
func (d device) call(request uintptr, c *command) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, before unix.Sigset_t
	all.Val[0] = ^all.Val[0]
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &all, &before); err != nil {
		return err
	}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, d.file.Fd(), request, uintptr(unsafe.Pointer(c)))
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil); err != nil || errno == 0 {
		return err
	}
	if errno == unix.EBADE { // ZFS's ECKSUM
		return unix.EIO
	}
	return errno
}

// run makes a libzfs_core request, and returns the top level of its answer. After an
// error, that may name the snapshots at fault.
func (d device) run(request uintptr, name string, args nvlist) (map[string][]byte, error) {
	var pins runtime.Pinner
	defer pins.Unpin()
	in := args.pack()
	pins.Pin(&in[0])
	for size := uint64(32 << 10); ; {
		c, out := &command{}, make([]byte, size)
		pins.Pin(&out[0])
		copy(c.name[:], name)
		c.in, c.inSize, c.out, c.outSize = &in[0], uint64(len(in)), &out[0], size
		err := d.call(request, c)
		// ZFS shortens the answers of the requests that change anything, so none of those is repeated.
		if !errors.Is(err, unix.ENOMEM) || c.outSize <= size {
			return unpack(out), err
		}
		size = c.outSize
	}
}

// stat returns zeros if nothing has that name.
func (d device) stat(name string) (guid, txg uint64, err error) {
	c := &command{}
	copy(c.name[:], name)
	if err := d.call(iocObjsetStats, c); err != nil && !errors.Is(err, unix.ENOENT) {
		return 0, 0, fmt.Errorf("look up %s: %w", name, err)
	}
	return c.guid, c.txg, nil
}

// objectName returns the name of whatever has that objsetid, or "" if nothing has or the pool is away.
func (d device) objectName(pool string, object uint64) (string, error) {
	c := &command{object: object}
	copy(c.name[:], pool)
	err := d.call(iocObjectName, c)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EINVAL) { // The second is for an object of another type.
		return "", nil
	} else if err != nil {
		return "", fmt.Errorf("look up a snapshot in %s: %w", pool, err)
	}
	return unix.ByteSliceToString(c.value[:]), nil
}

// history reads the pool's history from an offset, or from its oldest record if that offset
// has been overwritten. It returns what it read, and the offset of that.
func (d device) history(pool string, offset uint64, buffer []byte) ([]byte, uint64, error) {
	var pins runtime.Pinner
	defer pins.Unpin()
	pins.Pin(&buffer[0])
	c := &command{history: &buffer[0], historySize: uint64(len(buffer)), historyOffset: offset}
	copy(c.name[:], pool)
	if err := d.call(iocHistory, c); err != nil {
		return nil, 0, err
	}
	return buffer[:c.historySize], c.historyOffset - c.historySize, nil
}

// stream has consume read what request writes to a pipe. It may stop early.
func stream(ctx context.Context, request func(fd int) error, consume func(io.Reader) error) error {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	// Only the reading end may be non-blocking, which lets Close interrupt a read.
	err := unix.SetNonblock(pipe[0], true)
	r, done := os.NewFile(uintptr(pipe[0]), "zfs"), make(chan error, 1)
	go func() {
		defer unix.Close(pipe[1])
		done <- request(pipe[1])
	}()
	defer context.AfterFunc(ctx, func() { r.Close() })()
	if err == nil {
		err = consume(r)
	}
	r.Close()
	failed := <-done
	if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		failed = nil // The consumer stopped it, and has all that it wants.
	}
	return cmp.Or(ctx.Err(), failed, err)
}

// objectRange is a run of object numbers of which any may have changed. ZFS tells only
// which blocks of 32 objects have.
type objectRange struct {
	first, last uint64
	inUse       bool // in the newer snapshot
}

// diff answers EXDEV unless older is an ancestor of newer.
func (d device) diff(ctx context.Context, older, newer string) (ranges []objectRange, err error) {
	const recordSize, inUse = 24, 2
	var all []byte
	var result error
	err = stream(ctx, func(fd int) error {
		c := &command{cookie: uint64(fd)}
		copy(c.name[:], newer)
		copy(c.value[:], older)
		result = d.call(iocDiff, c)
		return nil
	}, func(r io.Reader) (err error) {
		all, err = io.ReadAll(r)
		return err
	})
	for record := range slices.Chunk(all[:len(all)-len(all)%recordSize], recordSize) {
		r := objectRange{native.Uint64(record[8:]), native.Uint64(record[16:]), native.Uint64(record) == inUse}
		// A hole at the top of the object tree has a span of 2⁶⁴, which overflows.
		if r.first != 0 || r.last != 1<<64-1 {
			ranges = append(ranges, r)
		}
	}
	return ranges, cmp.Or(err, result)
}

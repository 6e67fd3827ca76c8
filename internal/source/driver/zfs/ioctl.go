package zfs

import (
	"bytes"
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

// The requests of /dev/zfs. The first two are private. The rest are those of
// libzfs_core, which take any number of snapshots in one transaction.
const (
	iocObjsetStats  = 0x5a12
	iocDiff         = 0x5a36
	iocHold         = 0x5a30
	iocRelease      = 0x5a31
	iocGetHolds     = 0x5a32
	iocSpaceSnaps   = 0x5a3a
	iocDestroySnaps = 0x5a3b
	iocSend         = 0x5a40
)

// checkedSeries have been compared, in their source, with the layouts in this file and send.go.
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
	name    [4096]byte
	in      *byte
	inSize  uint64
	out     *byte
	outSize uint64
	_       [16]byte
	value   [8192]byte
	_       [280]byte
	cookie  uint64
	_       [96]byte
	guid    uint64     // zc_objset_stats.dds_guid
	_       [4096]byte // The rest, whose length differs between releases.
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
	return errno
}

// run makes a libzfs_core request, and returns the top level of its answer.
func (d device) run(request uintptr, name string, args nvlist) (map[string][]byte, error) {
	c, in, out := &command{}, args.pack(), make([]byte, 32<<10)
	var pins runtime.Pinner
	defer pins.Unpin()
	pins.Pin(&in[0])
	pins.Pin(&out[0])
	copy(c.name[:], name)
	c.in, c.inSize, c.out, c.outSize = &in[0], uint64(len(in)), &out[0], uint64(len(out))
	if err := d.call(request, c); err != nil {
		return nil, err
	}
	return unpack(out), nil
}

// guid returns zero if nothing has that name.
func (d device) guid(name string) (uint64, error) {
	c := &command{}
	copy(c.name[:], name)
	if err := d.call(iocObjsetStats, c); err != nil && !errors.Is(err, unix.ENOENT) {
		return 0, fmt.Errorf("look up %s: %w", name, err)
	}
	return c.guid, nil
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
	if err == nil && (errors.Is(failed, unix.EPIPE) || errors.Is(failed, unix.EINTR)) {
		failed = nil // ZFS's answers to the closed pipe
	} else if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		failed = nil // The consumer stopped it.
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

// nvlist has values of the types that pack names. True is a name with no value.
type nvlist map[string]any

// pack uses the native encoding.
func (l nvlist) pack() []byte {
	littleEndian := native.AppendUint16(nil, 1)[0]
	return l.append(l.header([]byte{0, littleEndian, 0, 0}))
}

func (nvlist) header(b []byte) []byte {
	const version, uniqueNames = 0, 1
	return native.AppendUint32(native.AppendUint32(b, version), uniqueNames)
}

func (l nvlist) append(b []byte) []byte {
	pad := func(b []byte) []byte { return append(b, make([]byte, -len(b)&7)...) }
	for name, value := range l {
		var kind, count uint32 = 0, 1
		var data []byte
		switch v := value.(type) {
		case bool:
			kind, count = 1, 0
		case int32:
			kind, data = 5, native.AppendUint32(nil, uint32(v))
		case uint64:
			kind, data = 8, native.AppendUint64(nil, v)
		case string:
			kind, data = 9, append([]byte(v), 0)
		case nvlist: // An nvlist_t stands here, and its pairs follow this one.
			kind, data = 19, append(v.header(nil), make([]byte, 16)...)
		}
		name, data := pad(append([]byte(name), 0)), pad(data)
		b = native.AppendUint32(b, uint32(16+len(name)+len(data)))
		b = native.AppendUint16(native.AppendUint16(b, uint16(bytes.IndexByte(name, 0)+1)), 0)
		b = append(append(native.AppendUint32(native.AppendUint32(b, count), kind), name...), data...)
		if inner, ok := value.(nvlist); ok {
			b = inner.append(b)
		}
	}
	return native.AppendUint32(b, 0)
}

// unpack reads a list that has no lists in it, which the kernel wrote.
func unpack(b []byte) map[string][]byte {
	values := map[string][]byte{}
	for b = b[12:]; native.Uint32(b) != 0; b = b[native.Uint32(b):] {
		nameSize := int(native.Uint16(b[4:]))
		values[string(b[16:16+nameSize-1])] = b[16+(nameSize+7)&^7 : native.Uint32(b)]
	}
	return values
}

package mounts

import (
	"cmp"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// The kernels that matter, as Version numbers them.
const (
	// OldestKernel tells which mount a file is in.
	OldestKernel = 5_008
	// ResultsKernel can restrict a tree of mounts before it is attached.
	ResultsKernel   = 5_012
	resendingKernel = 6_009
	// IDMappingKernel can bind a FUSE mount with its users mapped.
	IDMappingKernel = 6_012
)

// iocClone is FUSE_DEV_IOC_CLONE.
const iocClone = 2<<30 | 4<<16 | 229<<8

// Release names the running kernel, as `uname -r` does.
func Release() string {
	var system unix.Utsname
	_ = unix.Uname(&system) // It fails only for a bad address.
	return unix.ByteSliceToString(system.Release[:])
}

// Version returns 6_001 for any release of Linux 6.1.
func Version(release string) int {
	var major, minor int
	_, _ = fmt.Sscanf(release, "%d.%d", &major, &minor)
	return major*1000 + minor
}

// Resends reports whether the running kernel can queue again the requests that a dead agent had read.
func Resends() bool { return Version(Release()) >= resendingKernel }

// Clone returns another device of the same mount. When that closes, the requests that
// were read from it and not answered fail with ECONNABORTED, and the mount lives on.
func Clone(device *os.File) (*os.File, error) {
	fd, err := openDevice()
	if err != nil {
		return nil, err
	}
	raw, _ := device.SyscallConn() // It fails only for a nil file.
	closed := raw.Control(func(original uintptr) { err = unix.IoctlSetPointerInt(fd, iocClone, int(original)) })
	if err = cmp.Or(closed, err); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("clone %s: %w", devicePath, err)
	}
	return os.NewFile(uintptr(fd), devicePath), nil
}

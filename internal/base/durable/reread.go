package durable

import (
	"context"
	"errors"
	"syscall"
	"time"

	"farsnap/internal/base/monitor"
)

// A read error is doubt while a disk's path may be failing over, and damage once it has lasted.
const rereads, rereadDelay = 10, time.Second

// IsReadError reports whether an error is that of a bad sector, or of a file system's own checksum.
func IsReadError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN) || errors.Is(err, syscall.ENODATA)
}

// Reread calls read until it gives no read error, and reports whether one lasted so long that it shows damage.
func Reread(ctx context.Context, read func() error) (damaged bool, err error) {
	for try := 0; ; try++ {
		if err = read(); !IsReadError(err) || try == rereads {
			return IsReadError(err), err
		}
		if !monitor.Sleep(ctx, rereadDelay) {
			return false, err
		}
	}
}

package driver

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

// checkedReader reads a file that someone with enough privilege could change.
type checkedReader struct {
	file  *os.File
	size  int64
	ctime tree.Time
}

// NewReader returns a Reader that answers ErrGone unless the file still has the
// size and ctime that it had in the snapshot. It takes over the file, and closes
// it on failure.
func NewReader(file *os.File, size int64, ctime tree.Time) (Reader, error) {
	r := &checkedReader{file, size, ctime}
	if err := r.check(); err != nil {
		file.Close()
		return nil, err
	}
	return r, nil
}

// ReadAt checks after it reads, because a write sets the ctime before it changes
// any byte.
func (r *checkedReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.file.ReadAt(p, offset)
	if err := r.check(); err != nil {
		return 0, err
	}
	return n, err
}

func (r *checkedReader) check() error {
	var st unix.Stat_t
	if err := unix.Fstat(int(r.file.Fd()), &st); err != nil {
		return fmt.Errorf("stat %q: %w", r.file.Name(), err)
	}
	if st.Size != r.size || TimeOf(st.Ctim) != r.ctime {
		return fmt.Errorf("%w: %q was changed after its snapshot was taken", ErrGone, r.file.Name())
	}
	return nil
}

func (r *checkedReader) Close() error { return r.file.Close() }

// TimeOf converts a time from stat.
func TimeOf(t unix.Timespec) tree.Time { return tree.Time{Sec: t.Sec, Nsec: uint32(t.Nsec)} }

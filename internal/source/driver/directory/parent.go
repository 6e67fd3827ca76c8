package directory

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// handleOf returns a directory's file handle after its type, in hexadecimal. It is empty if there is none.
func handleOf(dir string) string {
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, dir, unix.AT_SYMLINK_FOLLOW)
	if err != nil {
		return ""
	}
	return hex.EncodeToString(append(be.AppendUint32(nil, uint32(handle.Type())), handle.Bytes()...))
}

// pathOfHandle says where a directory is now. It asks the file system of the nearest one left on the way to where it was.
func pathOfHandle(handle, was string) (string, error) {
	raw, err := hex.DecodeString(handle)
	if err != nil || len(raw) < 4 {
		return "", driver.ErrGone
	}
	var near *os.File
	for _, dir := range slices.Backward(append([]string{"/"}, ancestry(was)...)) {
		if near, err = os.OpenFile(dir, os.O_RDONLY|unix.O_DIRECTORY, 0); !isMissing(err) {
			break
		}
	}
	if err != nil {
		return "", err
	}
	defer near.Close()
	fd, err := openByHandle(near, unix.NewFileHandle(int32(be.Uint32(raw)), raw[4:]))
	if err != nil {
		return "", err
	}
	defer unix.Close(fd)
	return os.Readlink(fmt.Sprintf("/proc/self/fd/%d", fd))
}

// openByHandle waits out ENOMEM, which ext4 gives while the handle's inode number is going to a new file.
func openByHandle(near *os.File, handle unix.FileHandle) (fd int, err error) {
	for pause := time.Millisecond; ; pause *= 2 {
		fd, err = unix.OpenByHandleAt(int(near.Fd()), handle, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC)
		if !errors.Is(err, unix.ENOMEM) || pause > time.Second {
			return fd, err
		}
		time.Sleep(pause)
	}
}

var errUnproven = errors.New("it was deleted or moved away, and only a source that is root can tell which")

// findByHandle is findElsewhere for a move of the snapshot, or of a directory above it, to any place. It needs root.
func (h *hold) findByHandle() (string, error) {
	if h.Way == nil || h.checkWay() != nil { // After an unmount, it waits for the file system to come back.
		return "", driver.ErrGone
	}
	for i, was := range ancestry(string(h.Path)) {
		dir, err := pathOfHandle(h.Way[i].Handle, was)
		if errors.Is(err, unix.EPERM) && was == string(h.Path) {
			return "", errUnproven
		}
		path := filepath.Join(dir, string(h.Path[len(was):]))
		var t *top
		if err == nil {
			t, err = h.openAt(path)
		}
		if err == nil {
			t.Close()
			return path, nil
		} else if isShortage(err) {
			return "", err
		}
	}
	return "", driver.ErrGone
}

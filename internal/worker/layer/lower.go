package layer

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/worker/mounts"
)

// viewTimeout bounds each question to the view, so that no outage holds up a job's results.
const viewTimeout = 10 * time.Second

var errNoView = errors.New("the view doesn't answer")

// lower asks the view under a layer what the job started with. Any error but isMissing's means that it can't tell.
type lower struct {
	path   string
	top    *os.File
	silent bool
	waits  bool // for ever
}

// ask leaves a question that waits too long to end with this process, and then asks no more.
func ask[Answer any](v *lower, question func() (Answer, error)) (none Answer, _ error) {
	if v.silent {
		return none, errNoView
	}
	var answer Answer
	done := make(chan error, 1)
	go func() {
		var err error
		answer, err = question()
		done <- err
	}()
	timeout := time.After(viewTimeout)
	if v.waits {
		timeout = nil
	}
	select {
	case err := <-done:
		return answer, err
	case <-timeout:
		v.silent = true
		return none, errNoView
	}
}

func (v *lower) read(name string, open bool) (_ entry, err error) {
	if v.top == nil {
		v.top, err = ask(v, func() (*os.File, error) { return mounts.OpenDir(v.path) })
		v.silent = err != nil
	}
	return ask(v, func() (e entry, err error) {
		err = beneath{v.top}.at("read", name, func(path string) (err error) {
			e, err = readEntry(path, open)
			return err
		})
		return e, err
	})
}

// unlisted returns the paths at any depth below a directory that a user can't find by listing. It gives up where the view doesn't answer.
func (v *lower) unlisted(name string, user access.User) (found [][]byte) {
	const batch = 1024
	dir, err := ask(v, func() (*os.File, error) { return beneath{v.top}.open(name, os.O_RDONLY|unix.O_DIRECTORY) })
	if beat(); err != nil {
		return nil
	}
	defer dir.Close()
	e, err := v.read(name, false)
	isClosed := e.Stat.Uid != user.UID && !user.May(e.attr(), access.Read) // Its owner can open it.
	for err == nil {
		var children []fs.DirEntry
		children, err = ask(v, func() ([]fs.DirEntry, error) { return dir.ReadDir(batch) })
		for _, child := range children {
			if isClosed {
				found = append(found, []byte(path.Join(name, child.Name())))
			}
			if child.IsDir() {
				found = append(found, v.unlisted(path.Join(name, child.Name()), user)...)
			}
		}
		beat()
	}
	return found
}

// isCopyOf reports whether a file or link of the upper directory is a copy-up of the view's, with the same contents.
func (v *lower) isCopyOf(e, under entry, buffer []byte) (bool, error) {
	// A copy-up clamps the time to those that ext4 has.
	const earliest, latest = math.MinInt32, math.MaxInt32 + 3<<32
	if seconds := under.Stat.Mtim.Sec; seconds <= earliest || seconds >= latest {
		under.Stat.Mtim = syscall.Timespec{Sec: min(max(seconds, earliest), latest)}
	}
	if !lookOf(e).mayShareContents(lookOf(under)) || e.Stat.Uid != under.Stat.Uid || !bytes.Equal(e.Target, under.Target) {
		return false, nil
	} else if !e.Mode.IsRegular() {
		return true, nil
	}
	// A file that was replaced may never have crossed the link. overlayfs marks each copy-up of a file that has one name.
	if mark, err := xattr(e.file, "trusted.overlay.origin"); mark == nil && under.Stat.Nlink == 1 {
		return false, err
	}
	under, err := v.read(string(e.Path), true)
	if err != nil {
		return false, err
	}
	defer under.file.Close()
	// The view gives no pages of a file that a layer has copied, since a mapping would show them.
	if _, err := unix.FcntlInt(under.file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return false, os.NewSyscallError("fcntl", err)
	}
	ours := buffer[:min(int64(len(buffer)), (e.Stat.Size/blockSize+1)*blockSize)]
	theirs := make([]byte, len(ours)) // A read that was given up may still fill it.
	for at := int64(0); at < e.Stat.Size; at += int64(len(ours)) {
		size, err := ask(v, func() (int, error) { return under.file.ReadAt(theirs, at) })
		if err != nil && !errors.Is(err, io.EOF) {
			return false, err
		}
		if read, _ := e.file.ReadAt(ours, at); !bytes.Equal(ours[:read], theirs[:size]) { // The copy reports a failed read.
			return false, nil
		}
		beat()
	}
	return true, nil
}

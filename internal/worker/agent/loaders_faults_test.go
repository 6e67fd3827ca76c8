package agent_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/block"
)

// variedFiles returns the contents of a program's files by their paths, which are in the order of its reads.
func variedFiles() (order []string, contents map[string][]byte) {
	random, page := rand.New(rand.NewPCG(2, 2)), os.Getpagesize()
	contents = map[string][]byte{}
	for i := range 600 {
		size := 1 + random.IntN(1<<random.IntN(17))
		if edges := []int{page, page + 1, 5*page - 1, block.Size, block.Size + 1, 3*block.Size + 77, 5 * block.Size}; i%20 == 10 {
			size = edges[i/20%len(edges)]
		}
		path := fmt.Sprintf("env/p%02d/m%03d", random.IntN(20), i)
		order, contents[path] = append(order, path), slices.Concat([]byte(path), noise(byte(i), size))[:size]
	}
	return order, contents
}

// checkFile compares a file's size, its bytes, and all of its mapping's pages. It touches those in a
// system call, since a fault that waits for the agent would stop this process's runtime too.
func checkFile(path string, want []byte, scratch *os.File) error {
	if _, err := os.Lstat(path + ".so"); !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("a missing name gave %w", err)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	got, err := io.ReadAll(file)
	info, statErr := file.Stat()
	if err := errors.Join(err, statErr); err != nil {
		return err
	} else if !bytes.Equal(got, want) || info.Size() != int64(len(want)) {
		return fmt.Errorf("%s has wrong bytes, or the size %d", path, info.Size())
	}
	want = slices.Concat(want, make([]byte, -len(want)&(os.Getpagesize()-1)))
	pages, err := unix.Mmap(int(file.Fd()), 0, len(want), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	got = make([]byte, len(want))
	_, copyErr := scratch.WriteAt(pages, 0)
	_, readErr := scratch.ReadAt(got, 0)
	if err := errors.Join(copyErr, readErr, unix.Munmap(pages)); err != nil || bytes.Equal(got, want) {
		return err
	}
	return fmt.Errorf("the mapping of %s has wrong bytes", path)
}

func TestKillsOfTheLoaderAndTheAgentLeaveEveryByteRight(t *testing.T) {
	order, contents := variedFiles()
	r := newRig(t, func(top string) {
		for path, data := range contents {
			mkdir(t, filepath.Dir(filepath.Join(top, path)), 0o755, root)
			write(t, filepath.Join(top, path), 0o644, alice, data)
		}
	})
	scratch, err := os.Create(filepath.Join(t.TempDir(), "pages"))
	require.NoError(t, err)
	defer scratch.Close()
	var hit []int
	signalLoaders := func(signal unix.Signal) {
		for _, pid := range r.loaders() {
			if unix.Kill(pid, signal) == nil {
				hit = append(hit, pid)
			}
		}
	}
	faults := []func(){
		func() { signalLoaders(unix.SIGKILL) },
		func() { signalLoaders(unix.SIGSTOP) },
		func() { signalLoaders(0); r.restart(t) },
		func() { signalLoaders(unix.SIGSTOP); r.restart(t) },
		func() { signalLoaders(unix.SIGKILL); r.restart(t) },
	}
	// The first round is a front's. One whose fault has found no loader is run again.
	for round, struck := 0, 0; struck < len(faults)+2; round++ {
		require.Less(t, round, 40, "too few faults have found a loader")
		dir, at := r.mount(t, root, "--look-ahead"), 50+rand.IntN(len(order)*3/4)
		reached, done := make(chan struct{}), make(chan error, 1)
		go func() {
			var err error
			for i, path := range order {
				if i == at {
					close(reached)
				}
				err = errors.Join(err, checkFile(filepath.Join(dir, path), contents[path], scratch))
			}
			done <- err
		}()
		<-reached
		before := len(hit)
		if faults[struck%len(faults)](); len(hit) > before {
			struck++
		}
		select {
		case err := <-done:
			require.NoError(t, err, "round %d, struck at file %d", round, at)
		case <-time.After(6 * soon):
			require.FailNow(t, "a read is stuck", "round %d, struck at file %d", round, at)
		}
		ok(t, r.farsnap(root, "unmount", dir))
		assert.Eventually(t, func() bool { return !slices.ContainsFunc(hit, isLoader) }, soon, tick, "a loader has outlived its view")
	}
}

package btrfstest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
)

// throttled returns the cgroup.procs file of a cgroup that writes slowly to f.
func (f *FS) throttled(bytesPerSecond int) string {
	t := f.t
	loop, err := exec.Command("findmnt", "-no", "SOURCE", f.Mount).Output()
	require.NoError(t, err)
	var st unix.Stat_t
	require.NoError(t, unix.Stat(strings.TrimSpace(string(loop)), &st))
	root, file, format := "/sys/fs/cgroup/blkio", "blkio.throttle.write_bps_device", "%d:%d %d"
	if _, err := os.Stat(root); err != nil {
		root, file, format = "/sys/fs/cgroup", "io.max", "%d:%d wbps=%d"
	}
	group, err := os.MkdirTemp(root, "farsnap-test-")
	testenv.Need(t, "a cgroup", err)
	t.Cleanup(func() {
		require.Eventually(t, func() bool { return os.Remove(group) == nil }, time.Minute, 10*time.Millisecond)
	})
	limit := fmt.Appendf(nil, format, unix.Major(st.Rdev), unix.Minor(st.Rdev), bytesPerSecond)
	testenv.Need(t, "a cgroup's limit on writes", os.WriteFile(filepath.Join(group, file), limit, 0))
	return filepath.Join(group, "cgroup.procs")
}

// QueueDirectWrites starts writers that each overwrite their own part of a nodatacow file
// in dir, in place, with direct writes that spend most of their time queued.
func (f *FS) QueueDirectWrites(dir string) (stop func()) {
	const writers, writeBytes, writesEach = 8, 64 << 10, 32 // in all, the most that history.Sum reads whole
	t := f.t
	testenv.NeedPrograms(t, "chattr", "findmnt")
	procs := f.throttled(512 << 10)
	out, err := exec.Command("sh", "-ec", fmt.Sprintf("cd $0; touch f; chattr +C f; head -c %d /dev/zero >f; sync f", writers*writesEach*writeBytes), dir).CombinedOutput()
	require.NoError(t, err, "%s", out)
	var running []*exec.Cmd
	stop = func() {
		for _, writer := range running {
			_ = writer.Process.Kill()
		}
		for _, writer := range running {
			_ = writer.Wait() // A direct write ends before its process does.
		}
		running = nil
	}
	t.Cleanup(stop)
	for i := range writers {
		writer := exec.Command("sh", "-ec", fmt.Sprintf("echo $$ >%s; exec dd if=/dev/urandom of=%s/f bs=%d seek=%d count=%d oflag=direct conv=notrunc",
			procs, dir, writeBytes, i*writesEach, writesEach))
		require.NoError(t, writer.Start())
		running = append(running, writer)
	}
	require.Eventually(t, func() bool {
		for _, writer := range running {
			counts, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", writer.Process.Pid))
			if errors.Is(err, os.ErrNotExist) || strings.Contains(string(counts), "\nwrite_bytes: 0\n") {
				return false
			}
		}
		return true
	}, time.Minute, 10*time.Millisecond)
	return stop
}

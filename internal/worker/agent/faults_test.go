package agent_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/worker/agent"
)

const (
	files    = 16
	fileSize = 1 << 20
)

func numberedFiles(t *testing.T) func(string) {
	return func(top string) {
		for i := range files {
			write(t, fmt.Sprint(mkdir(t, top+"/dir", 0o755, root), "/", i), 0o644, root, noise(byte(i), fileSize))
		}
	}
}

func TestLinkDown(t *testing.T) {
	r := newRig(t, numberedFiles(t))
	view := r.mount(t, root)
	ok(t, exec.Command("cmp", view+"/dir/0", r.source+"/dir/0"))
	r.link(t, lab.LinkCut)

	t.Run("blocked readers can be killed", func(t *testing.T) {
		for _, signal := range []unix.Signal{unix.SIGKILL, unix.SIGTERM} {
			for _, mode := range []string{"fullblock", "direct"} { // A direct read is synchronous.
				reader := blocked(t, "dd", "if="+view+"/dir/1", "iflag="+mode, "bs=4k")
				// The kernel reports only a request's first signal, and dd catches this one. On
				// any file system, only SIGKILL ends a wait for a page once a signal is pending.
				if mode == "direct" || signal == unix.SIGKILL {
					require.NoError(t, reader.Process.Signal(unix.SIGUSR1))
					time.Sleep(50 * time.Millisecond)
					require.NoError(t, reader.Process.Signal(unix.Signal(0)), "a caught signal fails no read")
				}
				require.NoError(t, reader.Process.Signal(signal))
				assert.Equal(t, -1, reader.wait(t))
			}
		}
	})
	t.Run("stalled readers hold up nobody else", func(t *testing.T) {
		for i := range 40 {
			blocked := start(t, exec.Command("dd", fmt.Sprint("if=", view, "/dir/", 2+i%5), "bs=128k", fmt.Sprint("skip=", i/5)))
			defer blocked.Process.Kill() //nolint:errcheck // it is known to be running
		}
		blocked(t, "cat", view+"/dir/2")
		ok(t, exec.Command("dd", "if="+view+"/dir/0", "iflag=direct", "bs=128k", "of=/dev/null"))
		assert.Len(t, bytes.Fields([]byte(ok(t, exec.Command("ls", view+"/dir")))), files)
	})
	t.Run("each reader of a page waits its whole timeout, in turn", func(t *testing.T) {
		const timeout, readers = 4 * time.Second, 2 // The bound below leaves a busy machine most of one timeout.
		file, err := os.Open(r.mount(t, root, "--read-timeout", timeout.String()) + "/dir/8")
		require.NoError(t, err)
		defer file.Close()
		// The kernel's read-ahead is about to time out when the readers come.
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, fileSize, unix.FADV_WILLNEED))
		time.Sleep(timeout * 3 / 4)
		var reading sync.WaitGroup
		for range readers {
			reading.Go(func() {
				began := time.Now()
				_, err := file.ReadAt(make([]byte, 1), 0)
				assert.ErrorIs(t, err, unix.EIO)
				assert.GreaterOrEqual(t, time.Since(began), timeout)
				assert.Less(t, time.Since(began), (readers+1)*timeout)
			})
		}
		reading.Wait()
	})
	t.Run("a read timeout in a mapping is a fault, not zeros", func(t *testing.T) {
		file, err := os.Open(r.mount(t, root, "--read-timeout=200ms") + "/dir/12")
		require.NoError(t, err)
		defer file.Close()
		mapped, err := unix.Mmap(int(file.Fd()), 0, fileSize, unix.PROT_READ, unix.MAP_SHARED)
		require.NoError(t, err)
		defer unix.Munmap(mapped) //nolint:errcheck // the mapping is known to exist
		var touching sync.WaitGroup
		for range 3 { // Go signals them all the time, and each signal restarts a fault.
			touching.Go(func() {
				debug.SetPanicOnFault(true)
				began := time.Now()
				assert.Panics(t, func() { t.Log(mapped[fileSize/2]) })
				assert.GreaterOrEqual(t, time.Since(began), 200*time.Millisecond)
			})
		}
		touching.Wait()
	})
	t.Run("a busy program gets its fault too, and its whole timeout when it tries again", func(t *testing.T) {
		program := exec.Command(os.Args[0])
		program.Env = append(os.Environ(), "GOMAXPROCS=1", busyVariable+"="+r.mount(t, root, "--read-timeout", busyTimeout.String())+"/dir/15")
		busy := start(t, program)
		assert.Equal(t, 0, busy.wait(t), "%s", &busy.output)
	})
	t.Run("an ended pin fails its waiting readers", func(t *testing.T) {
		reader := blocked(t, "cat", r.mount(t, root, "--pin=ending")+"/dir/13")
		ok(t, r.farsnap(root, "unpin", "ending"))
		assert.Equal(t, 1, reader.wait(t))
		assert.Contains(t, reader.output.String(), "Stale file handle")
	})
	t.Run("unmounting fails the blocked readers", func(t *testing.T) {
		busy := r.mount(t, root)
		readers := []*background{blocked(t, "cat", busy+"/dir/9"), blocked(t, "dd", "if="+busy+"/dir/10", "iflag=direct", "bs=4k")}
		ok(t, r.farsnap(root, "unmount", busy))
		for _, reader := range readers {
			assert.Equal(t, 1, reader.wait(t))
		}
	})
	t.Run("the others finish when the link heals", func(t *testing.T) {
		first, second := blocked(t, "cat", view+"/dir/11"), blocked(t, "cmp", view+"/dir/11", r.source+"/dir/11")
		require.NoError(t, first.Process.Kill())
		unpinned := blocked(t, "cat", r.mount(t, root, "--pin=first")+"/dir/14")
		later := blocked(t, "cmp", view+"/dir/14", r.source+"/dir/14")
		ok(t, r.farsnap(root, "unpin", "first"))
		assert.Equal(t, 1, unpinned.wait(t))
		r.link(t, lab.LinkHeal)
		assert.Equal(t, 0, second.wait(t))
		assert.Equal(t, 0, later.wait(t))
	})
}

func TestAbandonedReadAheadHoldsUpNoHydratedFile(t *testing.T) {
	const cold = 1100 // more than the kernel has slots for
	r := newRig(t, func(top string) {
		for i := range cold {
			write(t, fmt.Sprint(mkdir(t, top+"/cold", 0o755, root), "/", i), 0o644, root, noise(byte(i), 100))
		}
		write(t, top+"/hydrated", 0o644, root, noise(1, fileSize))
	})
	ok(t, exec.Command("cat", r.mount(t, root)+"/hydrated"))
	r.restart(t) // Only the store has it now.
	view := r.mount(t, root)
	r.link(t, lab.LinkCut)
	var advised atomic.Int32
	go func() {
		for i := range cold {
			if fd, err := unix.Open(fmt.Sprint(view, "/cold/", i), unix.O_CLOEXEC, 0); err == nil {
				if unix.Fadvise(fd, 0, 0, unix.FADV_WILLNEED) == nil {
					advised.Add(1)
				}
				unix.Close(fd)
			}
		}
	}()
	require.Eventually(t, func() bool { return advised.Load() == cold }, 6*soon, tick) // Without free slots it never ends.
	assert.Equal(t, 0, start(t, exec.Command("cmp", view+"/hydrated", r.source+"/hydrated")).wait(t))
	r.link(t, lab.LinkHeal)
	ok(t, exec.Command("diff", "-r", view+"/cold", r.source+"/cold"))
}

// keepers returns the ids of the worker's keeper processes.
func (r *rig) keepers() (pids []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if args, _ := os.ReadFile(path); bytes.HasPrefix(args, []byte("farsnap-keeper\x00"+r.Data(worker)+"/")) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			pids = append(pids, pid)
		}
	}
	return pids
}

func (r *rig) restart(t *testing.T) {
	require.NoError(t, r.Kill(worker))
	require.NoError(t, r.Start(t.Context(), worker))
}

func TestRestart(t *testing.T) { onBothKernels(t, numberedFiles(t), testRestart) }

func testRestart(t *testing.T, r *rig) {
	view := r.mount(t, root)
	same := func(t *testing.T, i int) {
		ok(t, exec.Command("cmp", fmt.Sprint(view, "/dir/", i), fmt.Sprint(r.source, "/dir/", i)))
	}

	t.Run("open files, mappings and working directories survive", func(t *testing.T) {
		for i, signal := range []unix.Signal{unix.SIGKILL, unix.SIGTERM} {
			file, err := os.Open(fmt.Sprint(view, "/dir/", i))
			require.NoError(t, err)
			defer file.Close()
			mapped, err := unix.Mmap(int(file.Fd()), 0, fileSize, unix.PROT_READ, unix.MAP_SHARED)
			require.NoError(t, err)
			defer unix.Munmap(mapped) //nolint:errcheck // the mapping is known to exist
			at, flags := emptyDir(t, root), emptyDir(t, alice)
			job := start(t, r.farsnap(alice, "run", "--at", at, "sh", "-c",
				`cd $FARSNAP_ROOT/dir; touch $0/in; until [ -e $0/go ]; do sleep 0.02; done; cmp 5 $1/dir/5`, flags, r.source))
			awaitFile(t, flags+"/in")

			// An upgrade puts another file in the program's place.
			require.NoError(t, os.Rename(labtest.Program(t), r.Options.Program))
			require.NoError(t, r.Signal(worker, signal))
			require.Eventually(t, func() bool { return r.PID(worker) == 0 }, soon, tick)
			require.NoError(t, r.Start(t.Context(), worker))

			want := noise(byte(i), fileSize)
			assert.True(t, bytes.Equal(want[fileSize/2:], mapped[fileSize/2:]))
			got, err := io.ReadAll(file)
			require.NoError(t, err)
			assert.True(t, bytes.Equal(want, got))
			write(t, flags+"/go", 0o644, root, nil)
			assert.Equal(t, 0, job.wait(t), "%s", &job.output)
			r.awaitPins(t, 1)
		}
	})
	t.Run("readers wait meanwhile, and can be killed", func(t *testing.T) {
		r.link(t, lab.LinkCut)
		readBefore := blocked(t, "dd", "if="+view+"/dir/2", "iflag=direct", "bs=4k")
		patient := blocked(t, "cmp", view+"/dir/3", r.source+"/dir/3")
		require.NoError(t, r.Kill(worker))
		for _, reader := range []*background{blocked(t, "stat", view+"/absent"), readBefore} {
			require.NoError(t, reader.Process.Kill())
			assert.Equal(t, -1, reader.wait(t))
		}
		refused(t, r.farsnap(root, "mount", emptyDir(t, root)), "isn't running")
		r.link(t, lab.LinkHeal)
		require.NoError(t, r.Start(t.Context(), worker))
		assert.Equal(t, 0, patient.wait(t))
	})
	t.Run("a job that starts meanwhile waits", func(t *testing.T) {
		require.NoError(t, r.Kill(worker))
		job := start(t, r.farsnap(alice, "run", "--at", emptyDir(t, root), "true"))
		time.Sleep(300 * time.Millisecond)
		require.NoError(t, r.Start(t.Context(), worker))
		assert.Equal(t, 0, job.wait(t), "%s", &job.output)
	})
	t.Run("what the kernel has cached needs no agent", func(t *testing.T) {
		look := func() *exec.Cmd {
			return as(alice, exec.Command("test", "-r", view+"/dir/0", "-a", "!", "-e", view+"/dir/none"))
		}
		ok(t, look())
		require.NoError(t, r.Signal(worker, unix.SIGSTOP))
		defer func() { require.NoError(t, r.Signal(worker, unix.SIGCONT)) }()
		assert.Equal(t, 0, start(t, look()).wait(t))
	})
	t.Run("busy readers see no error", func(t *testing.T) {
		var readers sync.WaitGroup
		var stop atomic.Bool
		var reads atomic.Int64
		for i := range 8 {
			readers.Go(func() {
				fd, err := unix.Open(fmt.Sprint(view, "/dir/", i), unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
				defer unix.Close(fd)
				want, got := noise(byte(i), 8192), make([]byte, 8192)
				for !stop.Load() && assert.NoError(t, err) {
					if _, err = unix.Pread(fd, got, 0); err == nil && !bytes.Equal(want, got) {
						err = fmt.Errorf("wrong bytes in file %d", i)
					}
					reads.Add(1)
				}
			})
		}
		defer readers.Wait()
		defer stop.Store(true)
		for range 20 {
			before := reads.Load()
			require.Eventually(t, func() bool { return reads.Load() > before+50 }, soon, time.Millisecond)
			r.restart(t)
		}
	})
	t.Run("a dead keeper is replaced", func(t *testing.T) {
		old := r.keepers()
		require.Len(t, old, 1)
		require.NoError(t, unix.Kill(old[0], unix.SIGKILL))
		require.Eventually(t, func() bool { now := r.keepers(); return len(now) == 1 && now[0] != old[0] }, soon, tick)
		ok(t, r.farsnap(root, "unmount", r.mount(t, root))) // This waits for the hand-over.
		r.restart(t)
		same(t, 9)
	})
	t.Run("what ended meanwhile loses its pin", func(t *testing.T) {
		other, flags := r.mount(t, root), emptyDir(t, root)
		job := start(t, r.farsnap(root, "run", "--at", emptyDir(t, root), "sh", "-c", `touch $0/in; exec sleep 100`, flags))
		awaitFile(t, flags+"/in")
		require.NoError(t, r.Kill(worker))
		require.NoError(t, unix.Unmount(other, unix.MNT_DETACH))
		require.NoError(t, job.Process.Kill())
		require.NoError(t, r.Start(t.Context(), worker))
		require.Eventually(t, func() bool { return len(r.pins(t)) == 1 }, soon, tick)
	})
	t.Run("while the destination is down", func(t *testing.T) {
		impatient, spare := r.mount(t, root, "--read-timeout=300ms"), r.mount(t, root)
		require.NoError(t, r.Kill(lab.Destination))
		r.restart(t)
		refused(t, exec.Command("stat", impatient+"/dir"), "Input/output error")
		ok(t, r.farsnap(root, "unmount", spare))
		patient := blocked(t, "cmp", view+"/dir/10", r.source+"/dir/10")
		require.NoError(t, r.Start(t.Context(), lab.Destination))
		assert.Equal(t, 0, patient.wait(t))
		ok(t, r.farsnap(root, "unmount", impatient))
		require.Eventually(t, func() bool { return len(r.pins(t)) == 1 }, soon, tick)
	})
	t.Run("an unknown record is refused", func(t *testing.T) {
		require.NoError(t, r.Kill(worker))
		record := r.Data(worker) + "/views/future.json"
		write(t, record, 0o600, root, []byte(`{"format": 99}`))
		refused(t, r.farsnap(root, "agent"), "future.json")
		require.NoError(t, os.Remove(record))
		require.NoError(t, r.Start(t.Context(), worker))
		same(t, 11)
	})
	for _, signal := range []unix.Signal{unix.SIGCONT, unix.SIGKILL, unix.SIGSTOP} {
		t.Run(fmt.Sprint("stop leaves nothing after ", unix.SignalName(signal)), func(t *testing.T) {
			busy := r.mount(t, alice)
			r.link(t, lab.LinkCut)
			reader := blocked(t, "dd", "if="+busy+"/dir/15", "iflag=direct", "bs=4k")
			require.NoError(t, r.Signal(worker, signal))
			require.NoError(t, agent.Stop(t.Context(), r.config(t)))
			assert.Equal(t, 1, reader.wait(t))
			assert.Zero(t, r.PID(worker))
			assert.Empty(t, r.keepers())
			assert.Empty(t, mountsBelow(t, busy))
			assert.Empty(t, mountsBelow(t, r.Dir))
			require.NoError(t, r.Start(t.Context(), worker))
			r.awaitNothing(t)
		})
	}
}

func TestAJobThatWaitsForItsViewOutlastsTheAgent(t *testing.T) {
	r := newRig(t, numberedFiles(t))
	for _, signal := range []unix.Signal{unix.SIGKILL, unix.SIGTERM} {
		require.NoError(t, r.Pause(lab.Destination))
		job := start(t, r.farsnap(alice, "run", "--at", emptyDir(t, root), "true"))
		time.Sleep(time.Second)
		require.NoError(t, r.Signal(worker, signal))
		require.NoError(t, r.Resume(lab.Destination))
		require.Eventually(t, func() bool { return r.PID(worker) == 0 }, soon, tick)
		require.NoError(t, r.Start(t.Context(), worker))
		assert.Equal(t, 0, job.wait(t), "%s", &job.output)
	}
}

func TestAJobOutlastsACrashLoopOfTheAgent(t *testing.T) {
	r := newRig(t, numberedFiles(t))
	require.NoError(t, r.Pause(lab.Destination))
	job := start(t, r.farsnap(alice, "run", "--at", emptyDir(t, root), "true"))
	for range 6 {
		time.Sleep(500 * time.Millisecond)
		require.NoError(t, r.Kill(worker))
		require.NoError(t, r.Start(t.Context(), worker))
	}
	require.NoError(t, r.Resume(lab.Destination))
	assert.Equal(t, 0, job.wait(t), "%s", &job.output)
}

func TestAnUnpinThatIsPendingOutlastsTheAgent(t *testing.T) {
	r := newRig(t, numberedFiles(t))
	ended, kept := r.mount(t, alice), r.mount(t, bob)
	require.NoError(t, r.Kill("catalog-0"))
	ok(t, r.farsnap(alice, "unmount", ended))
	r.restart(t)
	r.restart(t)
	require.NoError(t, r.Start(t.Context(), "catalog-0"))
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(r.pins(t), func(p agent.PinReport) bool { return p.UID == alice })
	}, soon, tick)
	require.Len(t, r.pins(t), 1)
	ok(t, exec.Command("cmp", kept+"/dir/0", r.source+"/dir/0"))
	ok(t, r.farsnap(bob, "unmount", kept))
	require.Eventually(t, func() bool {
		left, err := os.ReadDir(r.config(t).Agent.Dir + "/pins/unnamed")
		return err == nil && len(left) == 0
	}, soon, tick)
}

package agent_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/workload"
)

// BenchmarkMount measures one kernel mount of a synthetic tree, across a link of
// 60 ms and 10 Gb/s.
func BenchmarkMount(b *testing.B) {
	testenv.NeedFUSE(b)
	l := labtest.Up(b, lab.Options{
		Synthetic: &config.Synthetic{Files: 1_000_000, Seed: 1}, RTT: config.Duration(60 * time.Millisecond), Rate: 10e9 / 8,
		Workers: 1, Copies: 1, AgentCache: 4 << 30,
	})
	view := labtest.Dir(b)
	l.Run(worker, "mount", view, "--look-ahead")
	defer l.Run(worker, "unmount", view)
	var paths []string
	require.NoError(b, filepath.WalkDir(view+"/env", func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() && len(paths) < 20_000 {
			paths = append(paths, path[len(view):])
		}
		return err
	}))
	readAll(b, view, paths)

	agentCPU := func() float64 {
		proc, err := procfs.NewProc(l.PID(worker))
		require.NoError(b, err)
		stat, err := proc.Stat()
		require.NoError(b, err)
		return stat.CPUTime()
	}
	// measure times work, which handles count things, on mounts that are new to the kernel.
	measure := func(name, unit string, count int, work func(b *testing.B, fresh string)) {
		b.Run(name, func(b *testing.B) {
			cpu := agentCPU()
			for b.Loop() {
				b.StopTimer()
				fresh := labtest.Dir(b)
				l.Run(worker, "mount", fresh)
				b.StartTimer()
				work(b, fresh)
				b.StopTimer()
				l.Run(worker, "unmount", fresh)
				b.StartTimer()
			}
			b.ReportMetric(float64(count*b.N)/b.Elapsed().Seconds(), unit+"/s")
			b.ReportMetric((agentCPU()-cpu)*1e6/float64(count*b.N), "agent-µs/"+unit)
		})
	}
	measure("agent warm", "file", len(paths), func(b *testing.B, fresh string) { readAll(b, fresh, paths) })
	measure("kernel warm", "file", len(paths), func(b *testing.B, _ string) { readAll(b, view, paths) })
	local := b.TempDir()
	require.NoError(b, exec.Command("cp", "-r", view+"/env", local).Run())
	measure("local disk", "file", len(paths), func(b *testing.B, _ string) { readAll(b, local, paths) })
	measure("find -ls", "file", 1_000_000, func(b *testing.B, fresh string) {
		require.NoError(b, exec.Command("find", fresh, "-ls").Run())
	})
	measure("stream", "MiB", 2048, func(b *testing.B, fresh string) {
		require.NoError(b, exec.Command("dd", "if="+fresh+"/big/random.bin", "bs=1M", "count=2048", "of=/dev/null").Run())
	})
}

// readAll opens, reads and closes each file, after looking for one that is absent.
func readAll(b *testing.B, top string, paths []string) {
	buffer := make([]byte, 1<<20)
	for _, path := range paths {
		if err := unix.Stat(top+path+".absent", &unix.Stat_t{}); err == nil {
			b.Fatalf("%s.absent exists", path)
		}
		fd, err := unix.Open(top+path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		for n := 1; err == nil && n > 0; {
			n, err = unix.Read(fd, buffer)
		}
		if err != nil {
			b.Fatalf("%s: %v", path, err)
		}
		unix.Close(fd)
	}
}

// BenchmarkBurstSteps measures the burst's listing and its shared files on new mounts,
// from agents that have everything cached. CPU time includes the kernel's.
func BenchmarkBurstSteps(b *testing.B) {
	testenv.NeedFUSE(b)
	const workers, crowdedCores = 8, 4
	source := config.Synthetic{Files: 5_000_000, Seed: 1}
	l := labtest.Up(b, lab.Options{Synthetic: &source, Rate: 10e9 / 8, Catalogs: 1, Stores: 2, Workers: workers, Copies: 1, AgentCache: 1 << 30})
	model, err := synthetic.New(synthetic.Spec{Files: source.Files, Seed: source.Seed})
	require.NoError(b, err)
	reads := model.At(0).SharedReads()
	slice := slices.MaxFunc(model.Slices(), func(a, b synthetic.Slice) int { return cmp.Compare(a.Files, b.Files) })

	steps := []struct {
		name string
		run  func(top string, threads int) (count int, err error)
	}{
		{"files", func(top string, threads int) (int, error) { return len(reads), readShared(top, reads, threads) }},
		{"names", func(top string, _ int) (int, error) { return listNames(top + "/" + slice.Shares[0]) }},
		{"stats", func(top string, _ int) (int, error) {
			out, err := exec.Command("find", top+"/"+slice.Shares[0], "-printf", `%s\n`).Output()
			return bytes.Count(out, []byte("\n")), err
		}},
	}
	agents := make([]string, workers)
	for i := range agents {
		agents[i] = fmt.Sprint("worker-", i)
		kept := labtest.Dir(b)
		l.Run(agents[i], "mount", kept, "--look-ahead")
		defer l.Run(agents[i], "unmount", kept)
	}
	// round runs a step on a new mount of each agent, and returns what it cost.
	round := func(b *testing.B, agents []string, threads int, step func(string, int) (int, error)) (count int, wall, agentCPU, readerCPU time.Duration) {
		var tops []string
		for _, name := range agents {
			tops = append(tops, labtest.Dir(b))
			l.Run(name, "mount", tops[len(tops)-1], "--look-ahead")
			defer l.Run(name, "unmount", tops[len(tops)-1])
		}
		clocks := func() (agentCPU, readerCPU time.Duration) {
			for _, name := range agents {
				agentCPU += processCPU(b, l.PID(name))
			}
			var children unix.Rusage
			require.NoError(b, unix.Getrusage(unix.RUSAGE_CHILDREN, &children))
			return agentCPU, processCPU(b, os.Getpid()) + time.Duration(children.Utime.Nano()+children.Stime.Nano())
		}
		agentBefore, readerBefore := clocks()
		began, counts := time.Now(), make([]int, len(tops))
		var readers errgroup.Group
		for i, top := range tops {
			readers.Go(func() (err error) { counts[i], err = step(top, threads); return err })
		}
		require.NoError(b, readers.Wait())
		wall = time.Since(began)
		agentCPU, readerCPU = clocks()
		return counts[0] * len(tops), wall, agentCPU - agentBefore, readerCPU - readerBefore
	}
	measure := func(name string, agents []string, threads int, step func(string, int) (int, error)) {
		b.Run(name, func(b *testing.B) {
			round(b, agents, max(threads, 4), step)
			var count int
			var wall, agentCPU, readerCPU time.Duration
			for b.Loop() {
				n, w, a, r := round(b, agents, threads, step)
				count, wall, agentCPU, readerCPU = count+n, wall+w, agentCPU+a, readerCPU+r
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(count)/wall.Seconds(), "each/s")
			b.ReportMetric(agentCPU.Seconds()*1e6/float64(count), "agent-µs")
			b.ReportMetric(readerCPU.Seconds()*1e6/float64(count), "reader-µs")
		})
	}
	for _, step := range steps {
		measure("idle/"+step.name, agents[:1], 1, step.run)
	}
	measure("idle/threads", agents[:1], 8, steps[0].run)

	var all, few unix.CPUSet
	require.NoError(b, unix.SchedGetaffinity(0, &all))
	for core := 1023; core >= 0 && few.Count() < crowdedCores; core-- {
		if all.IsSet(core) {
			few.Set(core)
		}
	}
	for _, name := range agents {
		confine(b, l.PID(name), &few)
	}
	confine(b, os.Getpid(), &few)
	defer confine(b, os.Getpid(), &all)
	for _, step := range steps[:2] {
		measure("crowded/"+step.name, agents, 1, step.run)
	}
}

func processCPU(b *testing.B, pid int) time.Duration {
	var now unix.Timespec
	require.NoError(b, unix.ClockGettime(int32(^pid<<3|2), &now)) // clock_getcpuclockid(3)
	return time.Duration(now.Nano())
}

// confine moves all threads of a process to some cores.
func confine(b *testing.B, pid int, cores *unix.CPUSet) {
	threads, err := procfs.AllThreads(pid)
	require.NoError(b, err)
	for _, thread := range threads {
		require.NoError(b, unix.SchedSetaffinity(thread.PID, cores))
	}
}

// readShared makes the burst's calls for the shared files.
func readShared(top string, reads []synthetic.SharedRead, threads int) error {
	var group errgroup.Group
	var next atomic.Int64
	for range threads {
		group.Go(func() error {
			dir, buffer := workload.Dir(top), make([]byte, 256<<10)
			for i := next.Add(1); i <= int64(len(reads)); i = next.Add(1) {
				read := &reads[i-1]
				if _, err := dir.Open(read.Missing); !errors.Is(err, fs.ErrNotExist) {
					return fmt.Errorf("%s isn't absent: %w", read.Missing, err)
				}
				file, err := dir.Open(read.Path)
				if err != nil {
					return err
				}
				size, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, file, buffer)
				if err = errors.Join(err, file.Close()); err != nil || size != read.File.Size {
					return fmt.Errorf("%s gave %d bytes: %w", read.Path, size, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func listNames(top string) (count int, err error) {
	err = filepath.WalkDir(top, func(_ string, _ fs.DirEntry, err error) error {
		count++
		return err
	})
	return count, err
}

package agent_test

import (
	"io/fs"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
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

package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/lab/workload"
)

// The rows in this file serve real files, with any system.

const imports = `import numpy, scipy.stats, pandas, sklearn.ensemble, matplotlib.pyplot
print(pandas.Series(scipy.stats.norm.cdf(numpy.arange(9))).sum(), sklearn.__version__)`

// origin returns a new directory that is alone in its parent.
func (r *run) origin() string {
	dir := filepath.Join(r.newDir(), "tree")
	check(os.Mkdir(dir, 0o755))
	return dir
}

// environment copies the Python environment. SeaweedFS can't show a bucket's
// symbolic links, so it gets the files that they lead to.
func (r *run) environment(system string) string {
	expect(*pyenv != "", "this row needs -env")
	dir := r.origin()
	r.output("cp", "-a", *pyenv+"/.", dir)
	if system == "seaweedfs" {
		r.output("find", dir, "-type", "l", "!", "-xtype", "f", "-delete")
		r.output("find", dir, "-type", "l", "-exec", "sh", "-c", `for l; do ln -f "$(realpath "$l")" "$l"; done`, "-", "{}", "+")
	}
	unix.Sync()
	return dir
}

// timeImport goes through the loader, since a bucket has no execute bits.
func (r *run) timeImport(figure, dir string) {
	python := func(home string) []byte {
		return r.output("env", "PYTHONHOME="+home, "MPLBACKEND=agg", "/lib64/ld-linux-x86-64.so.2", home+"/bin/python3", "-Bc", imports)
	}
	want := python(*pyenv)
	r.report(figure, seconds(func() { expect(bytes.Equal(python(dir), want), "the import printed something else") }))
}

func coldImport(r *run, name string) {
	r.timeImport("seconds", r.serve(name, r.environment(name)).mount())
}

// warmEnvironment times the warm-up, and an import after it.
func warmEnvironment(r *run, name string) {
	s := r.serve(name, r.environment(name))
	r.report("seconds", seconds(s.warm))
	r.timeImport("import_seconds", s.mount())
}

// serialReads times 5,000 small files in random order, which the mount has read before.
func serialReads(r *run, name string) {
	const longest = 64 << 10
	dir := r.environment(name)
	sums, buffer := map[string]uint64{}, make([]byte, longest)
	for path, size := range sizes(dir) {
		if size < longest && len(sums) < 5000 {
			sums[path] = sum(dir, path, buffer)
		}
	}
	mount := r.serve(name, dir).mount()
	read := func(path string, buffer []byte) {
		expect(sum(mount, path, buffer) == sums[path], "%q has wrong bytes", path)
	}
	var first errgroup.Group
	first.SetLimit(64)
	for path := range sums {
		first.Go(func() error { return attempt(func() { read(path, make([]byte, longest)) }) })
	}
	check(first.Wait())
	pass := func(figure string) {
		r.report(figure, float64(len(sums))/seconds(func() {
			for path := range sums {
				read(path, buffer)
			}
		}))
	}
	pass("kernel_warm_files_per_second")
	check(os.WriteFile("/proc/sys/vm/drop_caches", []byte("3"), 0))
	pass("kernel_cold_files_per_second")
}

// sizes returns the regular files below dir.
func sizes(dir string) map[string]int64 {
	found := map[string]int64{}
	check(fs.WalkDir(os.DirFS(dir), ".", func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			if info, err := e.Info(); err == nil { // A running daemon may have removed it.
				found[path] = info.Size()
			}
		}
		return err
	}))
	return found
}

func sum(dir, path string, buffer []byte) uint64 {
	f, hash := must(workload.Dir(dir).Open(path)), xxh3.New()
	defer f.Close()
	must(io.CopyBuffer(hash, f, buffer))
	return hash.Sum64()
}

// largeFile reads one cold, incompressible file of 2 GB.
func largeFile(r *run, name string) {
	const size = 2e9
	dir, buffer := r.origin(), make([]byte, 1<<20)
	f := must(os.Create(dir + "/large"))
	must(io.CopyN(f, rand.Reader, size))
	check(f.Sync())
	check(f.Close())
	want, mount := sum(dir, "large", buffer), r.serve(name, dir).mount()
	r.report("mb_per_second", size/1e6/seconds(func() { expect(sum(mount, "large", buffer) == want, "the file has wrong bytes") }))
}

// smallBurst starts one job on a namespace that fits on a disk, with 100 shared files.
func smallBurst(r *run, name string) {
	dir := r.origin()
	namespace := []string{"--files=20000", "--max-size=5MiB", fmt.Sprint("--seed=", mathrand.Uint32())}
	r.output(append([]string{*program, "lab", "burst", "write", dir}, namespace...)...)
	unix.Sync()
	s, mounts := r.serve(name, dir), make([]string, 5)
	for i := range mounts {
		mounts[i] = s.mount()
	}
	var result workload.Result
	work := []string{*program, "lab", "burst", "work", "--workers=5", "--paths", strings.Join(mounts, ",")}
	check(json.Unmarshal(r.output(append(work, namespace...)...), &result))
	report := must(workload.Merge([]workload.Result{result}))
	check(report.Err())
	r.report("ready_seconds", float64(report.ReadyMax))
	r.report("list_seconds", float64(report.Steps.List.Max))
	r.report("shared_seconds", float64(report.Steps.Shared.Max))
}

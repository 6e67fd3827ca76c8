package main

import (
	"crypto/rand"
	_ "embed"
	"flag"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
)

// The rows in this file count the bytes on the link for a part of a data set, or for a change to it.

//go:embed formats.py
var formatsScript string

var formatSeed = flag.Uint("seed", 0, "the `number` that shapes the format row's data; new each time if 0")

// format reads part of 800 MB of cold files with their format's own library.
func format(r *run, workload string) {
	expect(*pyenv != "", "this row needs -env, with pyarrow, h5py, zarr and safetensors")
	seed := *formatSeed
	if seed == 0 {
		seed = 1 + uint(mathrand.Uint32())
		fmt.Fprintln(os.Stderr, r.name, "has seed", seed)
	}
	python := func(verb, dir string) string {
		return string(r.output(*pyenv+"/bin/python3", "-c", formatsScript, verb, workload, dir, fmt.Sprint(seed)))
	}
	read := func(dir string) (hash string, bytes, elapsed float64) {
		must(fmt.Sscan(python("read", dir), &hash, &bytes, &elapsed))
		return hash, bytes, elapsed
	}
	dir := r.origin()
	python("write", dir)
	want, _, _ := read(dir)
	check(lab.FinishCopy(dir))
	s := r.up("directory:" + filepath.Dir(dir) + "/*")
	mount, before := s.mount(), s.received()
	got, bytes, elapsed := read(mount)
	expect(got == want, "the reader got other bytes")
	monitor.Sleep(r.ctx, 2*time.Second) // for prefetches that are still on their way
	r.report("read_mb", bytes/1e6)
	r.report("wire_mb", (s.received()-before)/1e6)
	r.report("seconds", elapsed)
}

// edits reads a file of 1 GB on btrfs, and again after 1 MB is appended, after 1 MB is patched, and
// after all is rewritten. No pin keeps the old version, and the stores get time to reclaim it.
func edits(r *run, pause string) {
	const size, edit = 1e9, 1e6
	live := r.newSubvolume()
	f, buffer := must(os.Create(live+"/data")), make([]byte, 1<<20)
	defer f.Close()
	var s *site
	step := func(figure string, offset, length int64) {
		must(io.CopyN(io.NewOffsetWriter(f, offset), rand.Reader, length))
		if s == nil {
			s = r.up("btrfs:" + live)
		} else {
			s.atSource("snapshot", "--wait")
			monitor.Sleep(r.ctx, must(time.ParseDuration(pause)))
		}
		want, mount := sum(live, "data", buffer), s.mount()
		elapsed, wire := s.cost(func() { expect(sum(mount, "data", buffer) == want, "the file has wrong bytes") })
		r.report(figure+"_wire_mb", wire/1e6)
		r.report(figure+"_seconds", elapsed)
		worker := s.cluster.WorkerConfig((s.mounts - 1) % s.cluster.Options.Workers)
		r.output(*program, "unmount", mount, "--config", worker)
		r.output(*program, "unpin", fmt.Sprint("job-", s.mounts-1), "--config", worker)
	}
	step("cold", 0, size)
	step("append", size, edit)
	step("patch", mathrand.Int64N(size), edit)
	step("rewrite", 0, size+edit)
}

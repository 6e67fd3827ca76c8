package main

import (
	_ "embed" // for loaderScript
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/config"
)

//go:embed loader.py
var loaderScript string

// dataLoader has four workers read three shuffled epochs of a hydrated data set of 800 MB with
// PyTorch. Each has 32 MiB of memory for it, and a disk for half, unless the format ends in "-stores".
func dataLoader(r *run, format string) {
	const ranks, epochs = 4, 3
	expect(*pyenv != "", "give -env an environment with pytorch, pyarrow and python-lmdb")
	format, diskless := strings.CutSuffix(format, "-stores")
	top, python := r.path("source/tree"), []string{filepath.Join(*pyenv, "bin/python3"), "-Bc", loaderScript}
	check(os.MkdirAll(top, 0o755))
	r.output(append(python, "write", format, top)...)
	disk := config.Size(400e6)
	if diskless {
		disk = 0
	}
	s, mounts := r.training(top, ranks, disk)
	var fetched float64
	for epoch := range epochs {
		var took, read [ranks]float64
		var job errgroup.Group
		for rank, at := range mounts {
			job.Go(func() error {
				return attempt(func() {
					printed := r.output(append(python, "read", format, at, fmt.Sprint(epoch), fmt.Sprint(rank), fmt.Sprint(ranks))...)
					must(fmt.Sscan(string(printed), &took[rank], &read[rank]))
				})
			})
		}
		check(job.Wait())
		var bytes, total float64
		for rank, at := range mounts {
			dropPages(at)
			bytes, total = bytes+read[rank], total+s.siteBytes(rank)
		}
		r.report(fmt.Sprintf("epoch_%d_s", epoch+1), slices.Max(took[:]))
		r.report(fmt.Sprintf("epoch_%d_fetched_over_read", epoch+1), (total-fetched)/bytes)
		fetched = total
	}
}

package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
)

// training mounts a hydrated tree on so many workers of one pin. Each has 32 MiB of memory for it, and a disk of that size unless it is zero.
func (r *run) training(top string, workers int, disk config.Size) (s *site, mounts []string) {
	check(lab.FinishCopy(top))
	s = r.up("directory:"+filepath.Dir(top)+"/*", fmt.Sprint("--workers=", workers))
	s.warm()
	for worker := range workers {
		s.configure(worker, func(a *config.Agent) {
			if a.CacheSize = 32 << 20; disk > 0 {
				a.Disk = config.DiskCache{Dirs: []string{r.newCacheDir()}, Capacity: disk}
			}
		})
		s.restartAgent(worker)
	}
	for worker := range workers {
		mounts = append(mounts, r.newDir())
		r.output(*program, "mount", mounts[worker], "--pin=training", "--config", s.cluster.WorkerConfig(worker))
	}
	return s, mounts
}

// pooledEpochs deals files out anew to so many workers in each epoch. Their disks together hold twice the data.
func pooledEpochs(r *run, count string) {
	const epochs, bytes = 4, sampleCount * sampleBytes
	top, workers := r.path("source/tree"), must(strconv.Atoi(count))
	samples := writeDataFiles(top, "samples", sampleCount, sampleBytes)
	s, mounts := r.training(top, workers, config.Size(2*bytes/workers))
	var fetched float64
	for epoch := range epochs {
		rand.Shuffle(len(samples), func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
		var job errgroup.Group
		took := seconds(func() {
			for i, at := range mounts {
				share := samples[i*sampleCount/workers : (i+1)*sampleCount/workers]
				job.Go(func() error { return attempt(func() { eachFile(at, share, 1, readWhole) }) })
			}
			check(job.Wait())
		})
		var total float64
		for worker, at := range mounts {
			eachFile(at, samples[worker*sampleCount/workers:(worker+1)*sampleCount/workers], 1, dropFile)
			total += s.siteBytes(worker)
		}
		r.report(fmt.Sprintf("epoch_%d_s", epoch+1), took)
		r.report(fmt.Sprintf("epoch_%d_fetched_over_read", epoch+1), (total-fetched)/bytes)
		fetched = total
	}
}

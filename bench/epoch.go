package main

import (
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	shardCount, shardBytes   = 8, 128 << 20
	sampleCount, sampleBytes = 8000, 100 << 10
	pageBytes                = 4 << 10
	randomReads              = 4000
	loaders                  = 8
)

// dataFile doesn't compress. Every page that is read is checked against its sum.
type dataFile struct {
	name string
	sums []uint64
}

func writeDataFiles(top, dir string, count, size int) (files []dataFile) {
	check(os.MkdirAll(filepath.Join(top, dir), 0o755))
	data := make([]byte, size)
	for i := range count {
		must(crand.Read(data))
		f := dataFile{name: fmt.Sprintf("%s/%05d", dir, i)}
		for page := range slices.Chunk(data, pageBytes) {
			f.sums = append(f.sums, xxh3.Hash(page))
		}
		check(os.WriteFile(filepath.Join(top, f.name), data, 0o644))
		files = append(files, f)
	}
	return files
}

func (f dataFile) size() int { return len(f.sums) * pageBytes }

func (f dataFile) open(top string) int {
	return must(unix.Open(filepath.Join(top, f.name), unix.O_RDONLY|unix.O_CLOEXEC, 0))
}

func (f dataFile) check(data []byte, at int) {
	for page := range slices.Chunk(data, pageBytes) {
		if xxh3.Hash(page) != f.sums[at/pageBytes] {
			check(fmt.Errorf("%s has wrong bytes at %d", f.name, at))
		}
		at += pageBytes
	}
}

func (f dataFile) readAt(fd int, buffer []byte, at int) {
	expect(must(unix.Pread(fd, buffer, int64(at))) == len(buffer), "%s ends early", f.name)
	f.check(buffer, at)
}

// eachFile deals files to so many readers, which each have a buffer of 1 MiB.
func eachFile(top string, files []dataFile, readers int, read func(f dataFile, fd int, buffer []byte)) {
	var group errgroup.Group
	for part := range slices.Chunk(files, len(files)/readers) {
		group.Go(func() error {
			buffer := make([]byte, 1<<20)
			return attempt(func() {
				for _, f := range part {
					fd := f.open(top)
					read(f, fd, buffer)
					check(unix.Close(fd))
				}
			})
		})
	}
	check(group.Wait())
}

func readWhole(f dataFile, fd int, buffer []byte) {
	for at := 0; at < f.size(); at += len(buffer) {
		f.readAt(fd, buffer[:min(len(buffer), f.size()-at)], at)
	}
}

func readMapped(f dataFile, fd int, _ []byte) {
	data := must(unix.Mmap(fd, 0, f.size(), unix.PROT_READ, unix.MAP_SHARED))
	f.check(data, 0)
	check(unix.Munmap(data))
}

func dropFile(_ dataFile, fd int, _ []byte) { check(unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)) }

func readAtRandom(top string, files []dataFile) {
	var fds []int
	for _, f := range files {
		fds = append(fds, f.open(top))
		defer unix.Close(fds[len(fds)-1])
	}
	page := make([]byte, pageBytes)
	for range randomReads {
		i := rand.IntN(len(files))
		files[i].readAt(fds[i], page, rand.IntN(len(files[i].sums))*pageBytes)
	}
}

// laterEpochs measures reads of a data set that the worker has read before. Each workload has
// a new client and mount, which stand for data that is larger than memory.
func laterEpochs(r *run, name string) {
	top := r.path("source/tree")
	shards, samples := writeDataFiles(top, "shards", shardCount, shardBytes), writeDataFiles(top, "samples", sampleCount, sampleBytes)
	cache := r.newCacheDir()
	w := r.cachingWorker(name, top, cache)
	var at string
	measure := func(figure string, units, bytes float64, work func()) {
		taken, cpu := w.fetchedBytes(), w.cpuSeconds()+ownCPU()
		elapsed := seconds(work)
		cpu = ownCPU() + w.cpuSeconds() - cpu
		r.report(figure+"_per_s", units/elapsed)
		r.report(figure+"_cpu_s_per_gb", cpu/bytes*1e9)
		r.report(figure+"_fetched_over_read", (w.fetchedBytes()-taken)/bytes)
	}
	const inShards, inSamples = shardCount * shardBytes, sampleCount * sampleBytes
	shuffled := func() {
		rand.Shuffle(len(samples), func(i, j int) { samples[i], samples[j] = samples[j], samples[i] })
		eachFile(at, samples, loaders, readWhole)
	}
	for _, figure := range []string{"first_epoch_gb", "second_epoch_gb"} {
		at = w.restart()
		measure(figure, (inShards+inSamples)/1e9, inShards+inSamples, func() { eachFile(at, shards, loaders, readWhole); shuffled() })
	}
	at = w.restart()
	measure("eight_streams_gb", inShards/1e9, inShards, func() { eachFile(at, shards, loaders, readWhole) })
	at = w.restart()
	measure("one_stream_gb", inShards/1e9, inShards, func() { eachFile(at, shards, 1, readWhole) })
	at = w.restart()
	measure("mapping_gb", inShards/1e9, inShards, func() { eachFile(at, shards, 1, readMapped) })
	at = w.restart()
	measure("random_reads", randomReads, randomReads*pageBytes, func() { readAtRandom(at, shards) })
	at = w.restart()
	measure("shuffled_files", sampleCount, inSamples, shuffled)
	dropPages(cache)
	dropPages(at + "/samples") // As in a job's later epoch, the kernel still has their names.
	measure("shuffled_files_again", sampleCount, inSamples, shuffled)
}

func ownCPU() float64 {
	var usage unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

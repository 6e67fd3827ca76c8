package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/block"
)

// The rows in this file read synthetic contents through farsnap's mounts.

type file struct {
	path string
	synthetic.Entry
}

func (s *site) file(path string) file { return file{path, must(s.model.At(0).Lookup(path))} }

// files returns, shuffled, the regular files below top that have a size in the range and one name.
func (s *site) files(top string, least, most int64) (found []file) {
	dir := s.file(top)
	for path, e := range s.model.At(0).Walk(&dir.Entry) {
		if e.IsRegular() && e.Nlink == 1 && e.Size >= least && e.Size <= most {
			found = append(found, file{path, *e})
		}
	}
	rand.Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
	return found
}

func (f file) compresses() bool {
	data := make([]byte, block.Size)
	must(f.ReadAt(data, 0))
	return len(block.Seal(nil, block.ID{}, data, block.Fast)) < len(data)
}

// read checks a range of the file, and adds to count as it goes. It stops early when ctx
// ends. One thread reads; another checks, so that the figures aren't the checker's.
func (f file) read(ctx context.Context, mount string, offset, length int64, count *atomic.Int64) {
	type piece struct {
		data   []byte
		offset int64
	}
	const pieceSize, depth = 1 << 20, 4
	opened := must(os.Open(mount + "/" + f.path))
	defer opened.Close()
	filled, spare := make(chan piece, depth), make(chan []byte, depth)
	for range min(depth, length/pieceSize+1) {
		spare <- make([]byte, min(length, pieceSize))
	}
	checker, ctx := errgroup.WithContext(ctx)
	checker.Go(func() error {
		for p := range filled {
			if !f.Has(p.data, p.offset) {
				return fmt.Errorf("%q has wrong bytes after offset %d", f.path, p.offset)
			}
			count.Add(int64(len(p.data)))
			spare <- p.data
		}
		return nil
	})
	defer func() { close(filled); check(checker.Wait()) }()
	for end := offset + length; offset < end && ctx.Err() == nil; offset += pieceSize {
		select {
		case data := <-spare:
			data = data[:min(pieceSize, end-offset)]
			must(opened.ReadAt(data, offset))
			filled <- piece{data, offset}
		case <-ctx.Done():
		}
	}
}

// bigFiles returns a row that reads each of the 8 GB files in so many parts at once.
func bigFiles(parts int64) func(*run, string) {
	return func(r *run, files string) {
		s := r.upSynthetic(files)
		mount := s.mount()
		for _, big := range [][2]string{{"random", synthetic.BigRandom}, {"text", synthetic.BigText}} {
			f := s.file(big[1])
			var readers errgroup.Group
			before := s.cpu()
			elapsed := seconds(func() {
				for i := range parts {
					from, to := f.Size*i/parts, f.Size*(i+1)/parts
					readers.Go(func() error { return attempt(func() { f.read(r.ctx, mount, from, to-from, new(atomic.Int64)) }) })
				}
				check(readers.Wait())
			})
			r.report(big[0]+"_percent_of_link", 100*float64(f.Size)/elapsed/linkRate)
			for i, after := range s.cpu() {
				r.report(big[0]+"_"+streamRoles[i]+"_cpu_s_per_gb", (after-before[i])/float64(f.Size)*1e9)
			}
		}
	}
}

// reportTimes reports the median and the 99th percentile of some times in seconds.
func (r *run) reportTimes(figure string, times []float64) {
	slices.Sort(times)
	r.report(figure+"_p50_ms", 1000*times[len(times)/2])
	r.report(figure+"_p99_ms", 1000*times[(len(times)*99+99)/100-1])
}

// probe times the first 4 MiB of each file: with the lookups of its path, and without.
func (r *run) probe(figure, mount string, files []file) {
	var whole, reads []float64
	for _, f := range files {
		lookups := seconds(func() { must(os.Stat(mount + "/" + f.path)) })
		read := seconds(func() { f.read(r.ctx, mount, 0, min(f.Size, 4<<20), new(atomic.Int64)) })
		whole, reads = append(whole, lookups+read), append(reads, read)
	}
	r.reportTimes(figure, whole)
	r.reportTimes(figure+"_read", reads)
}

// streams times cold small files and the starts of large ones on an idle link, and again
// while eight jobs fill it with large files. The first job has twice the weight of the others.
func streams(r *run, files string) {
	const jobs, probes, starts = 8, 100, 10
	s := r.upSynthetic(files, "--workers=9")
	large, small := s.files("projects", 256<<20, math.MaxInt64), s.files("projects", 1<<10, 16<<10)
	// The link is shared by bytes on the wire, which readers see only in what doesn't compress.
	large = slices.DeleteFunc(large, file.compresses)
	var mounts [jobs]string
	for i := range mounts {
		mounts[i] = s.mount()
	}
	prober, started, large := s.mount(), large[:2*starts], large[2*starts:]
	r.probe("idle", prober, small[:probes])
	r.probe("idle_start", prober, started[:starts])

	s.atSource("limit", "--weight=job-0=2")
	ctx, stop := context.WithCancel(r.ctx)
	var group errgroup.Group
	defer func() { stop(); check(group.Wait()) }()
	var counts [jobs]atomic.Int64
	for job, mount := range mounts {
		group.Go(func() error {
			return attempt(func() {
				for i := job; ctx.Err() == nil; i += jobs {
					expect(i < len(large), "the namespace has too few large files")
					large[i].read(ctx, mount, 0, large[i].Size, &counts[job])
				}
			})
		})
	}
	monitor.Sleep(ctx, 3*time.Second)
	for job := range counts {
		counts[job].Store(0)
	}
	elapsed, wire := s.cost(func() { r.probe("full", prober, small[probes:2*probes]) })
	var total, worst float64
	var shares [jobs]float64
	for job := range counts {
		shares[job] = float64(counts[job].Load())
		total += shares[job]
	}
	shares[0] /= 2
	for _, share := range shares {
		worst = max(worst, math.Abs(share*(jobs+1)/total-1))
	}
	r.report("read_percent_of_link", 100*total/elapsed/linkRate)
	r.report("wire_percent_of_link", 100*wire/elapsed/linkRate)
	r.report("worst_share_error_percent", 100*worst)
	r.probe("full_start", prober, started[starts:])
}

// scattered reads 3% of a large file in pieces of 1 MiB, and 3% of the files of a flat directory.
func scattered(r *run, files string) {
	s := r.upSynthetic(files)
	mount, big := s.mount(), s.file(synthetic.BigRandom)
	measure := func(figure string, threads, n int, read func(i int, count *atomic.Int64)) {
		var count atomic.Int64
		_, wire := s.cost(func() {
			var group errgroup.Group
			group.SetLimit(threads)
			for i := range n {
				group.Go(func() error { return attempt(func() { read(i, &count) }) })
			}
			check(group.Wait())
			monitor.Sleep(r.ctx, time.Second) // for what was prefetched and is still on its way
		})
		r.report(figure+"_read_mb", float64(count.Load())/1e6)
		r.report(figure+"_wire_mb", wire/1e6)
	}
	const piece = 1 << 20
	measure("file", 4, int(big.Size/piece*3/100), func(_ int, count *atomic.Int64) {
		big.read(r.ctx, mount, rand.Int64N(big.Size-piece), piece, count)
	})
	scratch := s.file("scratch")
	for dir := range s.model.At(0).List(&scratch.Entry) {
		all := s.files("scratch/"+dir.Name, 1, piece)
		n := len(all) * 3 / 100
		for _, figure := range []string{"dir", "dir_look_ahead"} {
			s.lookAhead = figure != "dir"
			mount = s.mount()
			measure(figure, 16, n, func(i int, count *atomic.Int64) { all[i].read(r.ctx, mount, 0, all[i].Size, count) })
			all = all[n:]
		}
		return
	}
}

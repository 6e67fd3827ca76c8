package main

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/console"
)

// The rows in this file ship and list a synthetic tree.

// find lists a directory of a new mount with the calls of `find -ls`, and compares
// each name and each file's size with the model. It returns entries a second.
func (s *site) find(top string) float64 {
	mount, snapshot := s.job()
	var out []byte
	elapsed := seconds(func() { out = s.output("env", "-C", mount, "find", top, "-mindepth", "1", "-printf", `%y %s %p\0`) })
	// Sums of hashes agree whatever the order.
	var got, want uint64
	var entries float64
	for line := range bytes.SplitSeq(bytes.TrimSuffix(out, []byte{0}), []byte{0}) {
		size, path, _ := bytes.Cut(line[2:], []byte(" "))
		got += xxh3.Hash(bytes.TrimPrefix(path, []byte("./")))
		if line[0] != 'd' {
			got += must(strconv.ParseUint(string(size), 10, 64))
		}
		entries++
	}
	tree := must(s.model.Snapshot(snapshot))
	dir := must(tree.Lookup(top))
	for path, e := range tree.Walk(&dir) {
		want += xxh3.HashString(path)
		if !e.IsDir() {
			want += uint64(e.Size)
		}
	}
	expect(got == want, "the listing of %q differs from the model", top)
	return entries / elapsed
}

// names times a find that needs only names and types, as a job that browses does.
func names(r *run, files string) {
	s := r.upSynthetic(files)
	mount, want := s.mount(), 0
	top := must(s.model.At(0).Lookup("."))
	for range s.model.At(0).Walk(&top) {
		want++
	}
	r.report("entries_per_second", float64(want)/seconds(func() {
		got := len(s.output("find", mount, "-mindepth", "1", "-printf", "%y"))
		expect(got == want, "find lists %d entries of %d", got, want)
	}))
}

func walk(r *run, files string) {
	s := r.upSynthetic(files)
	r.report("entries_per_second", s.find("."))
	r.report("agent_mib", s.peakMiB("worker-0"))
}

// treeSpeed times the seed, diffs and a resync. Above 50M files it has one catalog
// node, since three don't fit on one disk.
func treeSpeed(r *run, files string) {
	const missed, each = 72, 2000
	count, catalogs := must(lab.ParseCount(files)), 3
	if count > 50e6 {
		catalogs = 1
	}
	changes := fmt.Sprintf("--changes=1000,%s%d,3000000", strings.Repeat(fmt.Sprint(each, ","), missed), missed*each)
	var s *site
	up := seconds(func() { s = r.upSynthetic(files, changes, fmt.Sprint("--catalogs=", catalogs)) })
	s.reportSeed(up)

	step := func(figure string, fn func()) {
		s.reportStep(figure, fn)
		s.find(s.model.Slices()[0].Shares[0])
	}
	diff := func() { s.atSource("snapshot", "--wait") }
	step("diff_1000", diff)
	must(s.cluster.Link(r.ctx, lab.LinkCut))
	for range missed {
		s.atSource("snapshot")
	}
	step("resync", func() {
		// How soon the destination dials again is chance.
		before := s.received()
		must(s.cluster.Link(r.ctx, lab.LinkHeal))
		r.report("redial_seconds", seconds(func() {
			for s.received() == before {
				time.Sleep(10 * time.Millisecond)
			}
		}))
		check(s.cluster.AwaitSnapshot(r.ctx, 2+missed))
	})
	step("same_diff", diff)
	step("diff_3m", diff)
	s.reportMemory()
	s.output(*program, "warm", "/"+synthetic.SharedSet, "--config", s.cluster.WorkerConfig(0))
	r.report("store_mib", s.peakMiB("store-0"))
}

func (s *site) sourceReport() *pb.SourceReport {
	daemon := must(console.Dial(must(config.Load(s.cluster.SourceConfig()))))
	defer daemon.Close()
	return must(daemon.Report(s.ctx))
}

// reportSeed describes a lab that took so long to come up.
func (s *site) reportSeed(up float64) {
	scan := s.sourceReport().GetLastScan()
	scanned := scan.GetTakeSeconds() + scan.GetFoldSeconds()
	s.report("scan_seconds", scanned)
	s.report("seed_seconds", up-scanned)
	s.report("seed_bytes_per_entry", s.received()/float64(scan.GetFiles()))
	s.report("seed_source_cpu_seconds", s.cpuSeconds(lab.Source))
	s.report("seed_catalog_cpu_seconds", s.cpuSeconds("catalog-0"))
	var disk int64
	for _, size := range sizes(s.cluster.Data("catalog-0")) {
		disk += size
	}
	s.report("catalog_disk_mb", float64(disk)/1e6)
}

func (s *site) reportStep(figure string, fn func()) {
	atSource, atCatalog := s.cpuSeconds(lab.Source), s.cpuSeconds("catalog-0")
	elapsed, wire := s.cost(fn)
	s.report(figure+"_seconds", elapsed)
	s.report(figure+"_mb", wire/1e6)
	s.report(figure+"_source_cpu_seconds", s.cpuSeconds(lab.Source)-atSource)
	s.report(figure+"_catalog_cpu_seconds", s.cpuSeconds("catalog-0")-atCatalog)
}

func (s *site) reportMemory() {
	s.report("source_mib", s.peakMiB(lab.Source))
	s.report("catalog_mib", s.peakMiB("catalog-0"))
}

// cpuSeconds returns the user and system time that a process has used.
func (s *site) cpuSeconds(name string) float64 {
	stat := must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", s.cluster.PID(name))))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	return (must(strconv.ParseFloat(fields[11], 64)) + must(strconv.ParseFloat(fields[12], 64))) / 100
}

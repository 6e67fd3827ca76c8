package main

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"farsnap/internal/config"
	"farsnap/internal/lab"
	"farsnap/internal/source"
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
		if got += xxh3.Hash(bytes.TrimPrefix(path, []byte("./"))); line[0] != 'd' {
			got += must(strconv.ParseUint(string(size), 10, 64))
		}
		entries++
	}
	tree := must(s.model.Snapshot(snapshot))
	dir := must(tree.Lookup(top))
	for path, e := range tree.Walk(&dir) {
		if want += xxh3.HashString(path); !e.IsDir() {
			want += uint64(e.Size)
		}
	}
	expect(got == want, "the listing of %q differs from the model", top)
	return entries / elapsed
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
	daemon := must(source.Dial(must(config.Load(s.cluster.SourceConfig()))))
	defer daemon.Close()
	scan := must(daemon.Report(r.ctx)).GetLastScan()
	scanned := scan.GetTakeSeconds() + scan.GetFoldSeconds()
	r.report("scan_seconds", scanned)
	r.report("seed_seconds", up-scanned)
	r.report("seed_bytes_per_entry", s.received()/float64(scan.GetFiles()))
	var disk int64
	for _, size := range sizes(s.cluster.Data("catalog-0")) {
		disk += size
	}
	r.report("catalog_disk_mb", float64(disk)/1e6)

	step := func(figure string, fn func()) {
		elapsed, wire := s.cost(fn)
		r.report(figure+"_seconds", elapsed)
		r.report(figure+"_mb", wire/1e6)
		s.find(s.model.Slices()[0].Shares[0])
	}
	diff := func() { s.atSource("snapshot", "--wait") }
	step("diff_1000", diff)
	must(s.cluster.Link(r.ctx, lab.LinkCut))
	for range missed {
		s.atSource("snapshot")
	}
	step("resync", func() {
		must(s.cluster.Link(r.ctx, lab.LinkHeal))
		check(s.cluster.AwaitSnapshot(r.ctx, 2+missed))
	})
	step("same_diff", diff)
	step("diff_3m", diff)
	r.report("source_mib", s.peakMiB(lab.Source))
	r.report("catalog_mib", s.peakMiB("catalog-0"))
}

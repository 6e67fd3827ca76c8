package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/config"
)

// orderedEpoch reads cold data at a rate of the link, with two copies: shuffled small files whose order
// is given, and shards by one reader, without an order and with one.
func orderedEpoch(r *run, rate string) {
	const samples, shards = 30_000, 12
	var link config.Rate
	check(link.Set(rate))
	top := r.path("source/tree")
	sets := []struct {
		figure  string
		files   []dataFile
		readers int
		ordered bool
	}{
		{"files", writeDataFiles(top, "samples", samples, sampleBytes), loaders, true},
		{"shards", writeDataFiles(top, "shards", shards, shardBytes), 1, false},
		{"ordered_shards", writeDataFiles(top, "ordered", shards, shardBytes), 1, true},
	}
	s := r.up("directory:"+r.path("source/*"), "--copies=2", "--workers=1", "--store-capacity=800MB", "--rate="+rate)
	at := s.mount()
	for _, set := range sets {
		files, before := set.files, s.cpu()
		rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		elapsed, wire := s.cost(func() {
			if set.ordered {
				s.order(at, files)
			}
			readInTurn(at, files, set.readers)
		})
		bytes := float64(len(files) * files[0].size())
		r.report(set.figure+"_per_s", float64(len(files))/elapsed)
		r.report(set.figure+"_percent_of_link", 100*bytes/elapsed/float64(link))
		r.report(set.figure+"_wire_over_read", wire/bytes)
		for i, after := range s.cpu() {
			r.report(set.figure+"_"+streamRoles[i]+"_cpu_s_per_gb", (after-before[i])/bytes*1e9)
		}
	}
}

func (s *site) order(mount string, files []dataFile) {
	var list strings.Builder
	for _, f := range files {
		fmt.Fprintln(&list, mount+"/"+f.name)
	}
	check(os.WriteFile(s.path("order"), []byte(list.String()), 0o644))
	s.output(*program, "order", "--from", s.path("order"), "--config", s.cluster.WorkerConfig(0))
}

// readInTurn deals files to readers as cards are dealt.
func readInTurn(top string, files []dataFile, readers int) {
	var group errgroup.Group
	for reader := range readers {
		var hand []dataFile
		for i := reader; i < len(files); i += readers {
			hand = append(hand, files[i])
		}
		group.Go(func() error { return attempt(func() { eachFile(top, hand, 1, readWhole) }) })
	}
	check(group.Wait())
}

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
)

// settling is how long a view stays after its job's last read, to show what goes on crossing.
const settling = 3 * time.Second

// coldEpochs has jobs with look-ahead read cold files of one directory, on a new site each time: all of them, the first by name, or so
// few that they shouldn't be fetched. The argument is FILES,RATE[,BYTES OF EACH].
func coldEpochs(r *run, argument string) {
	fields := append(strings.Split(argument, ","), strconv.Itoa(sampleBytes))
	expect(len(fields) > 2, "give FILES,RATE, such as 160000,4Gbit")
	count, size := must(strconv.Atoi(fields[0])), must(strconv.Atoi(fields[2]))/pageBytes*pageBytes
	var rate config.Rate
	check(rate.Set(fields[1]))
	top, bytes := filepath.Join(r.newCacheDir(), "tree"), float64(count*size)
	sorted := writeDataFiles(top, "samples", count, size)
	slices.SortFunc(sorted, func(a, b dataFile) int { return strings.Compare(a.name, b.name) })
	check(lab.FinishCopy(top))
	shuffled := slices.Clone(sorted)
	rand.Shuffle(count, func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	r.report("link_s", bytes/float64(rate))
	for _, job := range []struct {
		name    string
		files   []dataFile
		readers int
	}{
		{"epoch", shuffled, loaders}, {"by_name", sorted[:min(10_000, count)], 1},
		{"short", shuffled[:min(320, count)], loaders}, {"sample", shuffled[:min(100, count)], 1}, {"thousand", shuffled[:min(1000, count)], loaders},
	} {
		own := &run{ctx: r.ctx, name: r.name, dir: r.newDir()}
		r.later(own.undo)
		s := own.up("directory:"+filepath.Dir(top)+"/*", "--workers=1", "--catalogs=1", "--rate", fields[1], fmt.Sprintf("--store-capacity=%.0f", max(bytes, 1e9)))
		s.lookAhead = true
		at, before := s.mount(), s.received()
		r.report(job.name+"_s", seconds(func() { eachFile(at, job.files, job.readers, readWhole) }))
		time.Sleep(settling)
		r.report(job.name+"_link_bytes_over_set", (s.received()-before)/bytes)
		own.undo()
		own.cleanups = nil
		check(os.RemoveAll(own.dir))
	}
}

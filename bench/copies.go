package main

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// copies reads a data set, then a copy of it, and then three copies of another at once.
func copies(r *run, shape string) {
	count := map[string]int{"large": 2, "medium": 4000, "small": 40_000}[shape]
	expect(count > 0, "name large, medium or small files")
	mean, live := 400_000_000/count, r.newSubvolume()
	for _, set := range []string{"a", "b"} {
		check(os.Mkdir(filepath.Join(live, set), 0o755))
		for i := range count {
			data := make([]byte, mean/2+mathrand.IntN(mean))
			must(rand.Read(data))
			check(os.WriteFile(fmt.Sprint(live, "/", set, "/", i), data, 0o644))
		}
	}
	for _, name := range []string{"a2", "b2", "b3"} {
		r.output("cp", "-a", live+"/"+name[:1], live+"/"+name)
	}
	s := r.up("btrfs:" + live)
	mount := s.mount()
	step := func(figure string, sets ...string) {
		elapsed, wire := s.cost(func() {
			var warming errgroup.Group
			for _, set := range sets {
				warming.Go(func() error {
					return attempt(func() { s.output(*program, "warm", "/"+set, "--config", s.cluster.WorkerConfig(0)) })
				})
			}
			check(warming.Wait())
		})
		var one int64
		buffer := make([]byte, 1<<20)
		for path, size := range sizes(live + "/" + sets[0]) {
			one += size
			for _, set := range sets {
				expect(sum(mount+"/"+set, path, buffer) == sum(live+"/"+set, path, buffer), "%q in %s has wrong bytes", path, set)
			}
		}
		r.report(figure+"_wire_percent_of_one", 100*wire/float64(one))
		r.report(figure+"_seconds", elapsed)
	}
	step("new", "a")
	step("copy", "a2")
	step("three_at_once", "b", "b2", "b3")
}

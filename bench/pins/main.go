// Command pins measures what pins cost a running lab, whichever release that runs.
//
//	farsnap lab up /tmp/lab --source synthetic:1000 --stores 8 --workers 0
//	go run ./bench/pins -lab /tmp/lab -add 10000 -changes 40 -workers 1000 -job 5
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/google/uuid"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

var (
	dir     = flag.String("lab", "", "the lab's directory")
	add     = flag.Int("add", 0, "first add so many named pins, which stay")
	changes = flag.Int("changes", 0, "then make so many, one at a time and well apart")
	workers = flag.Int("workers", 0, "then have so many workers, each with its own connections, ask for a pin at once")
	job     = flag.Int("job", 5, "workers that share a name; 0 for pins without names")
	team    = flag.Bool("team", false, "be some of the workers, for another run of this program")
)

// apart keeps two changes from sharing a call to the source or to a store.
const apart = 600 * time.Millisecond

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	l, err := lab.Open(*dir)
	if err != nil {
		return err
	} else if *team {
		return beTeam(ctx, l)
	}
	s, err := connect(ctx, l)
	if err != nil {
		return err
	}
	defer s.Close()
	pin := func(count, atOnce int, rest time.Duration) func() error {
		return func() error {
			var calls errgroup.Group
			calls.SetLimit(atOnce)
			for range count {
				calls.Go(func() error {
					defer time.Sleep(rest)
					id := uuid.NewString()
					_, err := s.Control().Pin(ctx, &pb.PinRequest{Id: id, Name: "job-" + id[:13], Owner: &pb.Owner{User: "root", Host: "worker"}})
					return err
				})
			}
			return calls.Wait()
		}
	}
	if err := measure(ctx, l, "added", *add, pin(*add, 500, 0)); err != nil {
		return err
	}
	time.Sleep(3 * time.Second)
	idle := func() error { time.Sleep(time.Duration(*changes) * apart); return nil }
	if err := cmp.Or(measure(ctx, l, "idle", *changes, idle), measure(ctx, l, "changes", *changes, pin(*changes, 1, apart))); err != nil {
		return err
	}
	return crowd(ctx, l)
}

func connect(ctx context.Context, l *lab.Cluster) (*site.Site, error) {
	cfg, err := config.Load(l.WorkerConfig(0))
	if err != nil {
		return nil, err
	}
	s, err := site.FromConfig(cfg)
	if err == nil {
		_, err = s.Current(ctx)
	}
	return s, err
}

// usage is of some processes: their CPU time, and what they have read and written on sockets and files.
type usage struct{ seconds, bytes float64 }

func usageByKind(ctx context.Context, l *lab.Cluster) map[string]usage {
	all := map[string]usage{}
	names, _ := l.Names(lab.Destination)
	for _, name := range append(names, lab.Source) {
		metrics, err := l.Metrics(ctx, name)
		var read, written float64
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", l.PID(name)))
		if _, unread := fmt.Sscanf(string(text), "rchar: %f\nwchar: %f", &read, &written); err != nil || unread != nil {
			log.Fatal(name, ": ", cmp.Or(err, unread))
		}
		sum := all[lab.KindOf(name)]
		all[lab.KindOf(name)] = usage{sum.seconds + metrics["process_cpu_seconds_total"], sum.bytes + read + written}
	}
	return all
}

// measure prints what each of so many steps has cost.
func measure(ctx context.Context, l *lab.Cluster, what string, count int, steps func() error) error {
	if count == 0 {
		return nil
	}
	before, began := usageByKind(ctx, l), time.Now()
	if err := steps(); err != nil {
		return err
	}
	fmt.Printf("%-8s %6d in %6.2f s; each:", what, count, time.Since(began).Seconds())
	after := usageByKind(ctx, l)
	for _, kind := range slices.Sorted(maps.Keys(after)) {
		a, b := after[kind], before[kind]
		fmt.Printf("  %s %.2f ms %.1f kB", kind, (a.seconds-b.seconds)*1e3/float64(count), (a.bytes-b.bytes)/1e3/float64(count))
	}
	fmt.Println()
	return nil
}

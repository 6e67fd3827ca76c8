package site_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/wan"
)

const (
	// streamCache is the least with which a view reads as far ahead as an agent's does.
	streamCache = 128 << 20
	// unevenness is the fastest store's rate over the slowest's, as found on separate machines.
	unevenness = 2.3
)

// rising returns links whose rates rise in equal steps, by a factor in all. Their mean is
// the same for any number and factor.
func rising(stores int, factor float64) (links []wan.Options) {
	const mean = machineRate * (1 + unevenness)
	for i := range stores {
		position := 0.5
		if stores > 1 {
			position = float64(i) / float64(stores-1)
		}
		links = append(links, wan.Options{Rate: int64(mean * (1 + (factor-1)*position) / ((1 + factor) / 2))})
	}
	return links
}

// stream has every worker read the start of one large file, and returns their rate in all.
func (s *storm) stream(length int64, prepare func([]file)) float64 {
	f := s.file(synthetic.BigRandom)
	f.length = length
	prepare([]file{f})
	cached := s.pageCache()
	rate := float64(len(s.workers)) * float64(length) / s.run([]file{f})
	s.ReportMetric(rate/1e6, "MB/s")
	s.ReportMetric(float64(s.pageCache()-cached)/1e6, "page-cache-MB")
	return rate
}

// pageCache returns how much of the stores' segments is in the page cache. It needs Linux 6.5.
func (s *storm) pageCache() (bytes int64) {
	for i := range s.Options.Stores {
		cfg, err := config.Load(s.Config(fmt.Sprint("store-", i)))
		require.NoError(s, err)
		paths, err := filepath.Glob(filepath.Join(cfg.Node.Dir, "store", "*.seg"))
		require.NoError(s, err)
		for _, path := range paths {
			f, err := os.Open(path)
			require.NoError(s, err)
			var stat unix.Cachestat_t
			require.NoError(s, unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &stat, 0))
			require.NoError(s, f.Close())
			bytes += int64(stat.Cache) * int64(os.Getpagesize())
		}
	}
	return bytes
}

// BenchmarkMoreStores has three workers for each store read one hydrated file. Linear is
// by the run with one store, if there was one. Run it with -benchtime 1x.
func BenchmarkMoreStores(b *testing.B) {
	var alone float64
	for _, stores := range []int{1, 2, 4, 8, 16} {
		for _, factor := range []float64{1, unevenness} {
			if stores == 1 && factor != 1 {
				continue
			}
			b.Run(fmt.Sprintf("%d/%.1fx", stores, factor), func(b *testing.B) {
				links := rising(stores, factor)
				s := newStorm(b, links, 3*stores, streamCache)
				rate, sum := s.stream(512<<20, s.hydrate), int64(0)
				for _, link := range links {
					sum += link.Rate
				}
				b.ReportMetric(100*rate/float64(sum), "%-of-sum")
				if stores == 1 {
					alone = rate
				}
				if alone > 0 {
					b.ReportMetric(100*rate/alone/float64(stores), "%-of-linear")
				}
			})
		}
	}
}

// BenchmarkStreams reads one large file from eight stores in the other states: cold, by
// one reader, with nothing capped, or with a fault two seconds in. Run it with -benchtime 1x.
func BenchmarkStreams(b *testing.B) {
	even := rising(8, 1)
	but := func(first wan.Options) []wan.Options { return append([]wan.Options{first}, even[1:]...) }
	for _, c := range []struct {
		name    string
		links   []wan.Options
		workers int
		cold    bool
		fault   func(*lab.Cluster, string) error
	}{
		{"cold", rising(8, unevenness), 24, true, nil},
		{"cold-alone", rising(8, unevenness), 1, true, nil},
		{"alone", rising(8, unevenness), 1, false, nil},
		{"uncapped", make([]wan.Options, 8), 3, false, nil},
		{"tenth", but(wan.Options{Rate: even[0].Rate / 10}), 24, false, nil},
		{"paused", even, 24, false, (*lab.Cluster).Pause},
		{"killed", even, 24, false, (*lab.Cluster).Kill},
		{"emptied", even, 24, false, func(c *lab.Cluster, who string) error {
			return errors.Join(c.Wipe(who), c.Start(b.Context(), who))
		}},
		{"retired", even, 24, false, func(c *lab.Cluster, who string) error {
			retire := exec.CommandContext(b.Context(), c.Options.Program, "retire", who)
			retire.Env = append(os.Environ(), "FARSNAP_CONFIG="+c.Config("catalog-0"))
			return retire.Run()
		}},
		{"cut", rising(8, unevenness), 24, false, func(c *lab.Cluster, _ string) error {
			_, err := c.Link(b.Context(), lab.LinkCut)
			return err
		}},
	} {
		b.Run(c.name, func(b *testing.B) {
			s := newStorm(b, c.links, c.workers, streamCache)
			var fault errgroup.Group
			s.stream(192<<20, func(files []file) {
				if !c.cold {
					s.hydrate(files)
				}
				if c.fault != nil {
					fault.Go(func() error {
						time.Sleep(2 * time.Second)
						return c.fault(s.Cluster, "store-0")
					})
				}
			})
			require.NoError(b, fault.Wait())
		})
	}
}

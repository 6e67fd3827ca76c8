package storm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/workload"
	"farsnap/internal/rpc/pki"
)

// options describe machines that are loopback addresses.
func options(t *testing.T) Options {
	dir, program := labtest.Dir(t), lab.Program(labtest.Program(t))
	o := Options{
		Prefix: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250)), Port: 7400, Mounts: 5,
		Source: 1, Catalogs: Machines{2}, Stores: Machines{5, 6}, Workers: Machines{7, 8},
		Plan: workload.Plan{Files: 20_000, Seed: 4, Threads: 1, Diff: 1200}, LookAhead: true, Peers: true,
		CacheSize: 64 << 20, StoreCapacity: 200 << 20, RTT: config.Duration(20 * time.Millisecond), Rate: 50e6,
		Program: program, Seeder: program, Wait: time.Minute, Timeout: 2 * time.Minute, Name: "run",
		Dir: dir, Out: filepath.Join(dir, "out"), Authority: filepath.Join(dir, "ca"), Progress: io.Discard,
	}
	_, err := pki.NewAuthority(o.Authority)
	require.NoError(t, err)
	t.Cleanup(func() {
		processes, err := procfs.AllProcs()
		require.NoError(t, err)
		for _, p := range processes {
			line, _ := p.CmdLine()
			assert.NotContains(t, strings.Join(line, " "), dir)
		}
	})
	return o
}

// play runs every machine's part. own may change a machine's options and context, or
// return nil to keep it away.
func play(t *testing.T, o Options, own func(*Options) context.Context) (report *Report, errs map[int]error) {
	var playing sync.WaitGroup
	var mu sync.Mutex
	errs = map[int]error{}
	for _, machine := range o.all() {
		o, ctx := o, t.Context()
		if o.Index, o.Dir = machine, filepath.Join(o.Dir, fmt.Sprint(machine)); own != nil {
			ctx = own(&o)
		}
		if ctx == nil {
			continue
		}
		playing.Go(func() {
			r, err := Play(ctx, o)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				errs[machine] = err
			}
			if r != nil {
				report = r
			}
		})
	}
	playing.Wait()
	return report, errs
}

func seeds(r *Report) bool { return r.Phases[1].Name == string(seeded) }

// requireFirstDiff requires a run that began on snapshot 2. One job waits for the diff, and the
// other's pin races with it.
func requireFirstDiff(t *testing.T, r *Report) {
	require.EqualValues(t, 3, r.DiffSnapshot)
	require.Contains(t, []map[uint64]int{{2: 1, 3: 1}, {3: 2}}, r.JobsBySnapshot)
}

func TestEachRunStartsAlikeWithoutASecondSeed(t *testing.T) {
	testenv.NeedFUSE(t)
	o := options(t)
	first, errs := play(t, o, nil)
	require.Empty(t, errs)
	require.True(t, seeds(first))
	require.Equal(t, 10, first.Mounts)
	requireFirstDiff(t, first)
	require.Positive(t, *first.DiffSeconds)
	require.Positive(t, first.Floor.SourceToStores)
	require.Positive(t, first.Floor.WorkerMin)
	require.Positive(t, first.WorkerCPU)
	require.Equal(t, 10, first.Timeline[len(first.Timeline)-1].Workers[4])
	require.Len(t, first.Timeline[0].Roles, 4)
	for _, name := range []string{"run.json", "run.txt", "run/source.log"} {
		require.FileExists(t, filepath.Join(o.Out, name))
	}
	require.Len(t, first.Breakdown.Roles, 4)
	require.Empty(t, first.Breakdown.Missing)
	require.Positive(t, first.Breakdown.Limit.Seconds)

	o.Name, o.Peers, o.Jobs = "second", false, burst.Jobs{Run: true, Users: 2}
	idle, stoodBy := o, make(chan error, 1)
	idle.Index = 9
	go func() {
		_, err := Play(t.Context(), idle)
		_, missing := os.Stat(filepath.Join(o.Out, "second.json"))
		stoodBy <- errors.Join(err, missing)
	}()
	second, errs := play(t, o, nil)
	require.Empty(t, errs)
	require.NoError(t, <-stoodBy, "a machine without a role waits for the run")
	require.False(t, seeds(second))
	requireFirstDiff(t, second)
	require.Equal(t, first.Floor, second.Floor)
	require.InEpsilon(t, first.LinkBytes["tree"], second.LinkBytes["tree"], 0.1, "the same diff")
	require.Greater(t, first.LinkBytes["tree"], int64(10_000))
	require.GreaterOrEqual(t, second.SharedRatio, 1.0, "the stores were empty")
}

func TestLibraryClientsShowWhatEachCostsTheSite(t *testing.T) {
	o := options(t)
	o.Clients, o.Plan.Workers, o.Plan.Variant = 8, 15, workload.Crowd
	r, errs := play(t, o, nil)
	require.Empty(t, errs)
	require.Equal(t, []int{15, 0}, []int{r.Clients, r.Mounts})
	require.GreaterOrEqual(t, r.EachWorker[catalog].ByMethod["Control/Pin"], 1.0)
	for _, role := range []string{catalog, store} {
		require.GreaterOrEqual(t, r.EachWorker[role].Connections, 1.0, "each has its own")
		require.Positive(t, r.EachWorker[role].CPUSeconds)
	}
}

func TestFaults(t *testing.T) {
	testenv.NeedFUSE(t)
	o := options(t)
	o.Catalogs, o.Plan.Variant, o.Mounts = Machines{2, 3, 4}, workload.Faults, 13
	r, errs := play(t, o, nil)
	require.Empty(t, errs)
	require.Len(t, r.Killed.Nodes, 2)
	require.Equal(t, 4, r.Lost)
	require.Equal(t, []string{o.host(5)}, r.EachWorker[store].Missing)
	require.Less(t, r.LostJobs, r.Jobs)
}

func TestARackIsLost(t *testing.T) {
	testenv.NeedFUSE(t)
	o := options(t)
	o.Catalogs, o.Stores, o.Plan.Variant, o.Mounts = Machines{2, 3, 4}, Machines{11, 12, 13, 14, 15}, workload.Rack, 5
	r, errs := play(t, o, nil)
	require.Empty(t, errs)
	require.Len(t, r.Killed.Nodes, 2)
	require.Equal(t, 2, r.Lost)
}

func TestAMissingMachineIsNamed(t *testing.T) {
	o := options(t)
	o.Wait = 10 * time.Second // The others must all arrive within it.
	r, errs := play(t, o, func(o *Options) context.Context {
		if o.Index == 6 || o.Index == 7 {
			return nil
		}
		return t.Context()
	})
	require.Nil(t, r)
	for _, machine := range []int{1, 2, 5, 8} {
		require.ErrorContains(t, errs[machine], "missing: machines 6-7")
	}

	o.Wait = time.Minute
	_, errs = play(t, o, func(o *Options) context.Context {
		o.LookAhead = o.Index == 5
		return t.Context()
	})
	require.ErrorContains(t, errs[1], o.host(5)+" has other flags")
}

// onStart calls a function when the coordinator says that all are ready.
type onStart func()

func (f onStart) Write(line []byte) (int, error) {
	if strings.Contains(string(line), string(prepared)) {
		f()
	}
	return len(line), nil
}

func TestAMachineThatDiesLeavesAnIncompleteReport(t *testing.T) {
	testenv.NeedFUSE(t)
	o := options(t)
	doomed, kill := context.WithCancel(t.Context())
	defer kill()
	o.Progress = onStart(kill)
	r, errs := play(t, o, func(o *Options) context.Context {
		if o.Index == 8 {
			return doomed
		}
		return t.Context()
	})
	require.ErrorContains(t, errs[1], "incomplete: "+o.host(8))
	require.Equal(t, []int{5, 1, 0}, []int{r.Lost, r.LostJobs, r.Failed})
	require.Equal(t, []string{o.host(8)}, r.Breakdown.Missing)
	require.Less(t, float64(r.ReadyP99), o.Timeout.Seconds())
	text, err := os.ReadFile(filepath.Join(o.Out, "run.txt"))
	require.NoError(t, err)
	require.Contains(t, string(text), "lost 5 problems 1")
}

func TestRanges(t *testing.T) {
	var m Machines
	require.NoError(t, m.Set("4-6, 9,11-12"))
	require.Equal(t, Machines{4, 5, 6, 9, 11, 12}, m)
	require.Equal(t, "4-6,9,11-12", m.String())
	for _, bad := range []string{"", "6-4", "-1", "1-", "a", "0-99999999999", "1,,2"} {
		require.Error(t, m.Set(bad), bad)
	}
}

func TestSettingsReachOnlyTheirSections(t *testing.T) {
	extra, err := parseSettings([]string{`node.store.cache_size="2 GiB"`, "destination.copies=1"})
	require.NoError(t, err)
	cfg := table{"node": table{"catalog": table{}}, "destination": table{"copies": 2}}
	overlay(cfg, extra)
	require.Equal(t, table{"node": table{"catalog": table{}}, "destination": table{"copies": int64(1)}}, cfg)
	_, err = parseSettings([]string{"copies=1"})
	require.ErrorContains(t, err, "no section")
}

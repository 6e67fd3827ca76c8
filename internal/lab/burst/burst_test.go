package burst_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/workload"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

// farsnap runs the words of a command line. Paths in it have no spaces.
func farsnap(program, format string, args ...any) (stdout []byte, err error) {
	var stderr bytes.Buffer
	cmd := exec.Command(program, strings.Fields(fmt.Sprintf(format, args...))...)
	cmd.Stderr = &stderr
	if stdout, err = cmd.Output(); err != nil {
		err = fmt.Errorf("%w: %s", err, &stderr)
	}
	return stdout, err
}

// report runs a command that must give a good report.
func report(t *testing.T, program, format string, args ...any) (r burst.Report) {
	t.Helper()
	out, err := farsnap(program, format+" --json", args...)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(out, &r))
	require.NoError(t, r.Err())
	require.Positive(t, r.ReadyP99)
	return r
}

// requireClean checks that no file is left in dir, and no process that names it.
func requireClean(t *testing.T, dir string) {
	t.Helper()
	left, err := filepath.Glob(filepath.Join(dir, "farsnap-*"))
	require.NoError(t, err)
	require.Empty(t, left)
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, p := range processes {
		line, _ := p.CmdLine()
		require.NotContains(t, strings.Join(line, " "), dir)
	}
}

func TestBurstWithMountsAndKilledNodes(t *testing.T) {
	testenv.NeedFUSE(t)
	dir := labtest.Dir(t)
	r := report(t, labtest.Program(t), "lab burst --files 20k --workers 12 --mounts 3 --processes 2 --threads 2 --spread 300ms --kill --rtt 20ms --dir %s", dir)
	require.Equal(t, []int{3, 9, 3}, []int{r.Mounts, r.Clients, r.Jobs})
	require.NotZero(t, r.JobsBySnapshot[2])
	require.Len(t, r.Killed.Nodes, 2)
	require.ElementsMatch(t, r.Killed.Nodes, r.Asked.Missing)
	require.Positive(t, r.Breakdown.Roles[0].Kinds["store"])
	require.InEpsilon(t, 1200, r.DiffFiles, 0.1)
	require.Positive(t, *r.SeedSeconds)
	require.Positive(t, r.SharedDistinct)
	require.Greater(t, r.ToDestination, int64(4<<20))
	for kind, count := range map[string]int{"source": 1, "catalog": 3, "store": 3, "agent": 3, "library": 2, "mounts": 1} {
		require.Equal(t, count, r.Usage[kind].Processes, kind)
	}
	requireClean(t, dir)
}

func TestBurstOnBtrfs(t *testing.T) {
	dir, disk := labtest.Dir(t), btrfstest.New(t, 1<<30)
	r := report(t, labtest.Program(t), "lab burst --files 1000 --diff 300 --look-ahead --rtt 2ms --dir %s --btrfs %s", dir, disk.Mount)
	require.Equal(t, "btrfs", r.Source)
	require.NotZero(t, r.JobsBySnapshot[2])
	requireClean(t, dir)
	requireClean(t, disk.Mount)
}

func TestGivenClusterAndSeparateMachines(t *testing.T) {
	l := labtest.Up(t, lab.Options{Synthetic: &config.Synthetic{Files: 5000, Seed: 3}, Catalogs: 1, Stores: 1})
	program := l.Options.Program
	r := report(t, program, "lab burst --cluster %s", l.Dir)
	require.EqualValues(t, 2, r.DiffSnapshot)
	require.JSONEq(t, "[]", l.Run("catalog-0", "pins", "--json"))

	l.Run("source", "snapshot", "--wait")
	dir, start := t.TempDir(), time.Now().Unix()
	work := func(seed, first int) (string, error) {
		out, err := farsnap(program, "lab burst work --files 5000 --seed %d --workers 10 --first %d --count 5 --start %d --diff-snapshot 3 --configs %s",
			seed, first, start, l.WorkerConfig(0))
		path := filepath.Join(dir, fmt.Sprint(seed, "-", first))
		require.NoError(t, os.WriteFile(path, out, 0o600))
		return path, err
	}
	first, err := work(3, 0)
	require.NoError(t, err)
	second, err := work(3, 5)
	require.NoError(t, err)
	require.Equal(t, map[uint64]int{3: 2}, report(t, program, "lab burst merge %s %s", first, second).JobsBySnapshot)
	_, err = farsnap(program, "lab burst merge %s", first)
	require.ErrorContains(t, err, "5 workers failed")
	_, err = work(4, 0)
	require.ErrorContains(t, err, "isn't of a synthetic source")
}

func TestWrongTreeAtAPathVoidsTheRun(t *testing.T) {
	program, top, saved := labtest.Program(t), t.TempDir(), filepath.Join(t.TempDir(), "result")
	const tree = "--files 1000 --seed 5 --max-size 4200kB"
	_, err := farsnap(program, "lab burst write %s "+tree, top)
	require.NoError(t, err)
	_, err = farsnap(program, "lab burst work --paths %s "+tree, top)
	require.NoError(t, err)

	require.NoError(t, os.RemoveAll(filepath.Join(top, "env")))
	out, err := farsnap(program, "lab burst work --paths %s "+tree, top)
	require.ErrorContains(t, err, "not to exist")
	require.NoError(t, os.WriteFile(saved, out, 0o600))
	out, err = farsnap(program, "lab burst merge --json %s", saved)
	require.ErrorContains(t, err, "void")
	var r workload.Report
	require.NoError(t, json.Unmarshal(out, &r))
	require.Equal(t, 10, r.Wrong)
}

func TestDemoCleansUpWhenInterrupted(t *testing.T) {
	for _, after := range []string{"The source scanned", "is applied"} {
		dir := labtest.Dir(t)
		cmd := exec.Command(labtest.Program(t), "demo")
		cmd.Env, cmd.SysProcAttr = append(os.Environ(), "TMPDIR="+dir), &syscall.SysProcAttr{Setpgid: true}
		stderr, err := cmd.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, cmd.Start())
		var said []string
		for lines := bufio.NewScanner(stderr); lines.Scan(); {
			if said = append(said, lines.Text()); strings.Contains(lines.Text(), after) {
				require.NoError(t, syscall.Kill(-cmd.Process.Pid, syscall.SIGINT))
			}
		}
		require.Error(t, cmd.Wait())
		require.Equal(t, "farsnap: interrupted", said[len(said)-1], said)
		requireClean(t, dir)
	}
}

func TestVariants(t *testing.T) {
	testenv.NeedFUSE(t)
	program := labtest.Program(t)
	for flags, check := range map[string]func(*testing.T, burst.Report){
		"mixed --workers 20 --mounts 10 --look-ahead": func(t *testing.T, r burst.Report) {
			require.Positive(t, r.SiteRatio)
			require.Positive(t, r.Prefetch.ReadAhead.ReadBytes+r.Prefetch.FileFeed.ReadBytes)
		},
		"similar --workers 30 --mounts 2 --look-ahead": func(t *testing.T, r burst.Report) {
			require.Positive(t, r.OverOne)
			require.True(t, r.Environments == 1 || r.SharedRatio < 1, "%d environments were sent %v times", r.Environments, r.SharedRatio)
		},
		"again --workers 10 --mounts 10 --look-ahead --other-reads 500 --program " + program: func(t *testing.T, r burst.Report) {
			// One job waits for the diff, and the other's pin races with it.
			require.Contains(t, []map[uint64]int{{3: 1, 4: 1}, {4: 2}}, r.JobsBySnapshot)
			require.EqualValues(t, 4, r.DiffSnapshot)
			require.Len(t, r.Earlier, 2)
			require.Greater(t, r.Earlier[1].ReadBytes, int64(500*2000))
			require.InEpsilon(t, 1200, r.DiffFiles, 0.1)
		},
		"checkpoint --workers 4 --mounts 3 --checkpoint-size 10MB": func(t *testing.T, r burst.Report) {
			require.InEpsilon(t, 40e6, r.ReadBytes, 0.5)
			require.Nil(t, r.DiffSeconds)
		},
		"faults --timeout 3m --workers 25 --mounts 25 --look-ahead": func(t *testing.T, r burst.Report) {
			require.Equal(t, []int{4, 2, 1, 1}, []int{r.Lost, len(r.Killed.Dead), len(r.Killed.Paused), len(r.Killed.Crawling)})
		},
		"rack --timeout 3m --workers 10 --mounts 10 --look-ahead": func(t *testing.T, r burst.Report) {
			require.Equal(t, []int{2, 2, 1}, []int{len(r.Killed.Nodes), r.Lost, r.LostJobs})
		},
		"shard --workers 32 --mounts 2": func(t *testing.T, r burst.Report) {
			require.Equal(t, r.Earlier[0].ReadBytes, r.ReadBytes, "32 shards are the whole data set")
			require.Positive(t, r.ReadBytes)
		},
	} {
		t.Run(strings.Fields(flags)[0], func(t *testing.T) {
			dir := labtest.Dir(t)
			check(t, report(t, program, "lab burst --files 20k --seed 4 --rtt 20ms --rate 400Mbit --cache 32MiB --dir %s --variant %s", dir, flags))
			requireClean(t, dir)
		})
	}
}

func TestRealVariantComparesWithTheLocalDisk(t *testing.T) {
	testenv.NeedFUSE(t)
	program, dir, disk, env := labtest.Program(t), labtest.Dir(t), btrfstest.New(t, 1<<30), t.TempDir()
	// This interpreter is given "-sBc SCRIPT", and runs the script with the shell.
	require.NoError(t, os.Mkdir(filepath.Join(env, "bin"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(env, "bin/python3"), []byte("#!/bin/sh\neval \"$2\"\n"), 0o755))
	const command = "lab burst --variant real --workers 2 --mounts 2 --rtt 2ms --dir %s --btrfs %s --env %s --script %s"
	r := report(t, program, command, dir, disk.Mount, env, "cksum<$PYTHONHOME/bin/python3")
	require.Positive(t, r.LocalSeconds)
	requireClean(t, dir)
	_, err := farsnap(program, command, dir, disk.Mount, env, "echo${IFS}$PYTHONHOME")
	require.ErrorContains(t, err, "void")
}

func TestABurstOutlivesOneFault(t *testing.T) {
	testenv.NeedFUSE(t)
	program := labtest.Program(t)
	for fault, lost := range map[string]int{"cut:home": 0, "pause:parent": 1, "kill:source": 0} {
		t.Run(fault, func(t *testing.T) {
			dir := labtest.Dir(t)
			r := report(t, program, "lab burst --files 20k --workers 6 --mounts 6 --stores 2 --rtt 20ms --rate 400Mbit --variant faults --fault %s --dir %s", fault, dir)
			require.NotEmpty(t, r.Killed.Fault)
			require.Equal(t, lost, r.Lost)
			require.Positive(t, r.Longest.Seconds)
			requireClean(t, dir)
		})
	}
}

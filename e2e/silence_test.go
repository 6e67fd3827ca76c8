package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

// awaitText waits for a file to have a line that matches.
func awaitText(t *testing.T, path, pattern string) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		text, _ := os.ReadFile(path)
		assert.Regexp(c, pattern, string(text))
	}, time.Minute, 50*time.Millisecond)
}

// gatedJob runs a script under `run`, in its view. The script's `read` waits for next.
type gatedJob struct {
	*exec.Cmd
	log  string
	next func()
}

func (s *site) startJob(script string, flags ...string) gatedJob {
	args := append(append([]string{"run", "--at", labtest.Dir(s.t)}, flags...), "--", "sh", "-ec", "cd $FARSNAP_ROOT; echo started; "+script)
	j := gatedJob{Cmd: s.Command("worker-0", args...), log: filepath.Join(s.t.TempDir(), "log")}
	log, err := os.Create(j.log)
	require.NoError(s.t, err)
	defer log.Close()
	j.Stdout, j.Stderr = log, log
	gate, err := j.StdinPipe()
	require.NoError(s.t, err)
	j.next = func() { fmt.Fprintln(gate) }
	require.NoError(s.t, j.Start())
	return j
}

func TestAStalledJobSaysWhy(t *testing.T) {
	for name, c := range map[string]struct {
		victims     []string
		freeze      bool
		script, why string
	}{
		"stopped source":   {[]string{"source"}, false, "cksum seen/cold", "the source doesn't answer"},
		"frozen source":    {[]string{"source"}, true, "cksum seen/cold", "the source doesn't answer"},
		"no store":         {[]string{"store-0", "store-1", "store-2"}, false, "cksum seen/cold", "no store answers"},
		"no catalog":       {[]string{"catalog-0", "catalog-1", "catalog-2"}, false, "ls unseen", "no catalog node answers"},
		"frozen catalogs":  {[]string{"catalog-0", "catalog-1", "catalog-2"}, true, "ls unseen", "no catalog node answers"},
		"agent is stopped": {[]string{"worker-0"}, false, "cksum seen/cold", "agent doesn't answer"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.write("seen/cold", 10)
			s.write("unseen/a/b", 1)
			s.up()
			listed := "ls -l seen" // so that only contents are lacking
			if c.victims[0] == "catalog-0" {
				listed = "true"
			}
			j := s.startJob(listed + "; echo ready; read x; " + c.script + "; echo finished; read x")
			awaitText(t, j.log, "ready")
			stop, start := s.Terminate, func(string) error { return s.Start(t.Context(), "all") }
			if c.freeze {
				stop, start = s.Pause, s.Resume
			}
			for _, victim := range c.victims {
				require.NoError(t, stop(victim))
			}
			j.next()
			began := time.Now()
			awaitText(t, j.log, "farsnap: this job .*waiting: .*"+c.why)
			t.Log("told after", time.Since(began))
			if c.victims[0] != "worker-0" {
				awaitText(t, s.Log("worker-0"), "reads are waiting.*"+c.why)
				assert.Contains(t, s.Run("worker-0", "status"), "a view on this worker is waiting: "+c.why)
			}
			if c.victims[0] == "catalog-0" {
				late := s.startJob("")
				awaitText(t, late.log, "still waiting for the destination: no catalog node answers")
				defer func() { assert.NoError(t, late.Wait()) }()
			}
			for _, victim := range c.victims {
				require.NoError(t, start(victim))
			}
			awaitText(t, j.log, "finished")
			awaitText(t, j.log, "no longer waiting")
			j.next()
			require.NoError(t, j.Wait())
		})
	}
}

func TestAColdImportGetsItsHintWhileItRuns(t *testing.T) {
	s := newSite(t)
	for i := range 100 {
		s.write(fmt.Sprintf("lib/%d.py", i), 100)
	}
	s.up()
	j := s.startJob("cat lib/* >/dev/null; read x")
	awaitText(t, j.log, "stalled on .* --look-ahead fetches")
	j.next()
	require.NoError(t, j.Wait())
	text, _ := os.ReadFile(j.log)
	assert.Equal(t, 1, strings.Count(string(text), "stalled on"), "%s", text)
	assert.Regexp(t, `^(farsnap: still waiting for the destination.*\n)*started\n(farsnap: (this job stalled on|still waiting much).*\n)+farsnap: this job waited for .* to cross the link.*\n$`, string(text))

	metricsOf := func(nodes ...string) (all string) {
		for _, node := range nodes {
			reply, err := http.Get(s.StatusURL(node) + "metrics")
			require.NoError(t, err)
			metrics, err := io.ReadAll(reply.Body)
			reply.Body.Close()
			require.NoError(t, err)
			all += string(metrics)
		}
		return all
	}
	assert.Regexp(t, `(?s)view_wait_seconds_count\{for="contents"\} \d{3}.*count\{for="listing"\} [1-9].*count\{for="pin"\} 1\n`, metricsOf("worker-0"))
	stores := metricsOf("store-0", "store-1", "store-2") // One of them may own all the files.
	assert.Regexp(t, `store_source_wait_seconds_bucket\{le="0.03"\} 0\n(?s:.*)store_source_wait_seconds_count [1-9]`, stores)
	assert.NotRegexp(t, `store_source_wait_seconds_bucket\{le="0.03"\} [1-9]`, stores, "the round trip is 60 ms")
}

func TestAJobCanRefuseAnOldSnapshot(t *testing.T) {
	s := newSite(t)
	s.up()
	at := labtest.Dir(t)
	refuses := func(why string, args ...string) {
		output, err := s.Command("worker-0", args...).CombinedOutput()
		require.Error(t, err)
		assert.Regexp(t, "snapshot 1 is .* old, and the job allows 1ms; "+why, string(output))
	}
	refuses("the destination has none newer", "run", "--at", at, "--pin", "job", "--max-age", "1ms", "true")
	refuses("the destination has none newer", "mount", at, "--max-age", "1ms")
	_, err := client.Open(t.Context(), s.WorkerConfig(0), client.Options{MaxAge: time.Millisecond})
	require.ErrorIs(t, err, client.ErrTooOld)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.JSONEq(t, "[]", s.Run("worker-0", "pins", "--json"))
	}, time.Minute, 100*time.Millisecond)
	s.Run("worker-0", "run", "--at", at, "--pin", "job", "--max-age", "1h", "true")
	refuses("a pin stays on its snapshot", "pin", "job", "--max-age", "1ms")
}

func TestOperatorsCanListTheWorkers(t *testing.T) {
	s := newSite(t)
	s.up()
	host, _ := os.Hostname()
	awaitPrograms := func(want ...string) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			var workers []struct{ Host, Program, Address string }
			s.RunJSON(&workers, "catalog-2", "workers")
			var got []string
			for _, w := range workers {
				got = append(got, w.Program)
				assert.Equal(c, host, w.Host)
				assert.NotEmpty(c, w.Address)
			}
			assert.ElementsMatch(c, want, got)
		}, time.Minute, 100*time.Millisecond)
	}
	fsys, err := client.Open(t.Context(), s.WorkerConfig(0), client.Options{})
	require.NoError(t, err)
	awaitPrograms("farsnap", "farsnap", filepath.Base(os.Args[0]))
	require.NoError(t, fsys.Close())
	require.NoError(t, s.Kill("catalog-0"))
	require.NoError(t, s.Kill("catalog-1"))
	awaitPrograms("farsnap", "farsnap")
	require.NoError(t, s.Kill("worker-1"))
	awaitPrograms("farsnap")
	assert.Contains(t, s.Run("store-0", "workers"), host)
}

func TestDaemonsLogSignalsAndWhoAsked(t *testing.T) {
	s := newSite(t)
	s.write("file", 10)
	s.up()
	for _, daemon := range []string{"source", "catalog-0", "store-0", "worker-0"} {
		pid := s.PID(daemon)
		require.NoError(t, s.Signal(daemon, syscall.SIGHUP))
		awaitText(t, s.Log(daemon), "SIGHUP is ignored")
		defer func() { assert.Equal(t, pid, s.PID(daemon)) }()
	}
	operate := func(as string, args ...string) {
		cmd := s.Command(as, args...)
		cmd.Env = append(cmd.Env, "SUDO_USER=ada")
		labtest.Output(t, cmd)
	}
	operate("worker-0", "pin", "job")
	s.write("file", 10)
	s.snapshot()
	operate("source", "limit", "--link", "1Gbit")
	operate("source", "holds", "break", "1")
	operate("worker-0", "unpin", "job")
	require.NoError(t, s.Terminate("store-2"))
	awaitText(t, s.Log("store-2"), "msg=stopping why=.*terminated")
	operate("catalog-0", "retire", "--dead", "store-2")
	operate("source", "holds", "retire", "destination")
	operate("source", "takeover", "destination")

	var catalogs []byte
	for i := range 3 {
		text, err := os.ReadFile(s.Log(fmt.Sprint("catalog-", i)))
		require.NoError(t, err)
		catalogs = append(catalogs, text...)
	}
	const who = `.* by="uid 0 on \S+, by sudo from ada"`
	for _, line := range []string{`a pin was made.* name=job .* by=root`, `a pin was ended.* name=job .* by=root`, `a node was retired.* node=store-2` + who} {
		assert.Regexp(t, line, string(catalogs))
	}
	for _, line := range []string{"limits were changed", "broke a hold", "retired a destination", "took over a destination"} {
		awaitText(t, s.Log("source"), line+who)
	}
}

func TestLabUpSaysWhatItWaitsFor(t *testing.T) {
	t.Parallel()
	top, dir, program := labtest.Dir(t), labtest.Dir(t), labtest.Program(t)
	require.NoError(t, os.MkdirAll(top+"/copy/dir", 0o755))
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	up := exec.CommandContext(t.Context(), program, "lab", "up", dir, "--source", "directory:"+top+"/later-*", "--workers", "0", "--interval", "1s")
	up.Stderr = log
	require.NoError(t, up.Start())
	t.Cleanup(func() { labtest.Output(t, exec.Command(program, "lab", "down", dir)) })
	awaitText(t, log.Name(), "still waiting for the first snapshot: .*follow")
	require.NoError(t, lab.FinishCopy(top+"/copy"))
	require.NoError(t, os.Rename(top+"/copy", top+"/later-1"))
	require.NoError(t, up.Wait())
}

package layer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
)

// site has workers whose layers lie over one plain directory, and are kept in one other.
type site struct {
	*testing.T
	view, keep string
}

type worker struct {
	site
	*Set
}

func newSite(t *testing.T) site {
	testenv.NeedRoot(t)
	testenv.NeedPrograms(t, "mkfs.ext4")
	return site{t, t.TempDir(), t.TempDir()}
}

func (s site) worker() *worker {
	set, _, _ := plainSet(s.T)
	return &worker{s, set}
}

func (w *worker) join(ctx context.Context) (id, top string, err error) {
	spec := Spec{GIDs: []uint32{0}, View: "view", Lower: w.view, Size: MinSize, Keep: []byte(w.keep), Since: time.Now(), JobFile: w.TempDir()}
	return w.Join(ctx, Request{Spec: spec})
}

// run leaves a job running after its script.
func (w *worker) run(script string) (r *pb.LayerRequest, output string) {
	id, top, err := w.join(w.Context())
	require.NoError(w, err)
	return &pb.LayerRequest{Id: id}, shell(w.T, top, script)
}

// job runs a script to its end.
func (w *worker) job(script string) string {
	r, output := w.run(script)
	require.Empty(w, w.End(0, r).Failure)
	return output
}

// refusal is that of a start which has no time to wait.
func (w *worker) refusal() error {
	k, err := lockKept(w.keep)
	require.NoError(w, err)
	defer k.lock.Close()
	return k.take(w.keep, claim{Self: Holder{Layer: "next"}})
}

// reboot leaves the layers' images as a crash would once they are synced.
func (w *worker) reboot() {
	for _, l := range w.matching(func(*layer) bool { return true }) {
		w.mu.Lock()
		l.Stage = unsaved // Its watcher must do nothing more.
		w.mu.Unlock()
		require.NoError(w, l.unmountAll())
		shell(w.T, l.dir, "flock image true")
	}
	var err error
	w.Set, err = Open(filepath.Dir(w.dir), 0, func(string) {})
	require.NoError(w, err)
}

func (w *worker) rescue(r *pb.LayerRequest, to string) string {
	report, err := w.Rescue(0, &pb.LayerRequest{Id: r.Id, Keep: []byte(to)}, nil)
	require.NoError(w, err)
	return report.Failure
}

// unmark makes a layer one of format 2.
func (w *worker) unmark(r *pb.LayerRequest) {
	w.update(w.find(0, r), func(now *state) { now.Marked = false })
	require.NoError(w, os.Remove(filepath.Join(w.keep, markFile)))
}

func TestJobsThatStartTogetherTakeTurns(t *testing.T) {
	s := newSite(t)
	var jobs errgroup.Group
	for range 6 {
		w := s.worker()
		jobs.Go(func() error { w.job("echo x >>count"); return nil })
	}
	require.NoError(t, jobs.Wait())
	assert.Equal(t, "6", shell(t, s.keep, "wc -l <count"))
	assert.NoFileExists(t, filepath.Join(s.keep, markFile))
}

// Each job adds a line. After a crash its user saves it, or gives it up from there or from elsewhere.
func TestAChainWithCrashesMissesNoWriteInSilence(t *testing.T) {
	t.Chdir(".")
	for seed := range uint64(2) {
		s, random := newSite(t), rand.New(rand.NewPCG(seed, 0))
		workers, want := []*worker{s.worker(), s.worker()}, "start"
		workers[0].job("printf start >log")
		for n := range 10 {
			w, line := workers[random.IntN(2)], fmt.Sprint(" ", n)
			r, found := w.run(fmt.Sprintf("cat log; printf '%s' >>log", line))
			require.Equal(t, want, found)
			fate := random.IntN(4)
			if fate == 0 {
				require.Empty(t, w.End(0, r).Failure)
				want += line
				continue
			}
			w.reboot()
			require.ErrorContains(t, w.refusal(), "layers release "+r.Id)
			switch fate {
			case 1:
				require.Empty(t, w.rescue(r, ""))
				want += line
			case 2:
				require.NoError(t, w.Discard(0, r.Id))
			case 3:
				_, err := Release(s.keep, r.Id)
				require.NoError(t, err)
				require.Contains(t, w.rescue(r, ""), "mark has gone")
				elsewhere := t.TempDir()
				require.Empty(t, w.rescue(r, elsewhere))
				require.Equal(t, want+line, shell(t, elsewhere, "cat log; [ ! -e "+markFile+" ]"))
			}
		}
		assert.Equal(t, want, workers[0].job("cat log"))
	}
}

func TestNoStepIsSavedWithoutItsMark(t *testing.T) {
	t.Chdir(".")
	s := newSite(t)
	w := s.worker()
	first, _ := w.run("echo older >a")
	_, err := Release(s.keep, first.Id)
	require.NoError(t, err)
	second, _ := w.run("echo newer >a")
	assert.Contains(t, w.Save(0, first).Failure, "in use by Slurm job")
	assert.Contains(t, w.End(0, first).Failure, "layer "+second.Id)
	require.NoError(t, w.Discard(0, first.Id))
	require.Empty(t, w.End(0, second).Failure, "the discard has left its mark")
	assert.Equal(t, "newer", shell(t, s.keep, "cat a"))
}

func TestAnotherDirectoryMustBeNewOrTheJobsOwn(t *testing.T) {
	s, other := newSite(t), newSite(t)
	other.worker().job("echo theirs >a")
	w := s.worker()
	w.job("touch earlier")
	r, _ := w.run("echo ours >a")
	moved := t.TempDir() + "/moved"
	require.NoError(t, os.Rename(s.keep, moved))
	assert.Contains(t, w.End(0, r).Failure, "no such file")
	assert.NoDirExists(t, s.keep)
	assert.Contains(t, w.rescue(r, other.keep), "other jobs' writes")
	assert.Equal(t, "theirs", shell(t, other.keep, "cat a; [ ! -e "+markFile+" ]"))
	require.Empty(t, w.rescue(r, moved))
	assert.Equal(t, "ours", shell(t, moved, "cat earlier a; [ ! -e "+markFile+" ]"))
}

func TestTheNextAgentClearsAMarkThatKeepsNothing(t *testing.T) {
	for name, interrupt := range map[string]func(*worker, *layer){
		"during the start": func(w *worker, l *layer) { require.NoError(w, os.WriteFile(l.path(unusedFile), nil, 0o600)) },
		"after the save":   func(w *worker, l *layer) { w.update(l, func(now *state) { now.Done = true }) },
	} {
		w := newSite(t).worker()
		r, _ := w.run("touch unsaved")
		interrupt(w, w.find(0, r))
		w.reboot()
		w.Resume()
		assert.Empty(t, w.job("ls"), name)
		require.Eventually(t, func() bool { return len(w.List(0)) == 0 }, soon, tick, name)
	}
}

func TestARunThatAsksAgainDoesNotWaitForItsOwnMark(t *testing.T) {
	w := newSite(t).worker()
	self, err := local.FindProcess(os.Getpid())
	require.NoError(t, err)
	request := Request{Spec: Spec{GIDs: []uint32{0}, View: "view", Lower: w.view, Size: MinSize, Keep: []byte(w.keep), Process: self}}
	id, _, err := w.Join(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(w.layers[id].path(unusedFile), nil, 0o600))
	w.reboot()
	w.Resume()
	id, _, err = w.Join(t.Context(), request)
	require.NoError(t, err)
	assert.Empty(t, w.End(0, &pb.LayerRequest{Id: id}).Failure)
}

func TestARefusedStartLeavesNoMark(t *testing.T) {
	w := newSite(t).worker()
	w.job("head -c 1M /dev/zero >a")
	shell(t, w.keep, "head -c 40M /dev/urandom >big")
	_, _, err := w.join(t.Context())
	require.ErrorContains(t, err, "doesn't fit")
	shell(t, w.keep, "rm big")
	assert.Equal(t, "a", w.job("ls"))
}

func TestAnUnmarkedLayer(t *testing.T) {
	t.Chdir(".")
	t.Run("gets its mark", func(t *testing.T) {
		w := newSite(t).worker()
		r, _ := w.run("echo result >a")
		w.unmark(r)
		w.reboot()
		_, _, err := w.join(t.Context())
		require.ErrorContains(t, err, "layers save "+r.Id)
		require.ErrorContains(t, w.refusal(), r.Id)
		require.Empty(t, w.rescue(r, ""))
		assert.Equal(t, "result", w.job("cat a"))
	})
	t.Run("replaces no later job's file", func(t *testing.T) {
		s := newSite(t)
		w := s.worker()
		r, _ := w.run("echo older >a")
		w.unmark(r)
		s.worker().job("echo newer >a; touch -d 2001-01-01 a")
		assert.Contains(t, w.End(0, r).Failure, "has changed since the job started")
		assert.Equal(t, "newer", w.job("cat a"))
		elsewhere := t.TempDir()
		require.Empty(t, w.rescue(r, elsewhere))
		assert.Equal(t, "older", shell(t, elsewhere, "cat a"))
	})
	t.Run("goes on after its own steps", func(t *testing.T) {
		w := newSite(t).worker()
		r, _ := w.run("echo step >a")
		require.Empty(t, w.Save(0, r).Failure)
		w.unmark(r)
		t.Chdir(w.find(0, r).dir)
		b, err := loadBaseline()
		require.NoError(t, err)
		b.Saves = 0 // Format 2 keeps the count from the job's start.
		require.NoError(t, b.write())
		authors := map[string]any{"authors": map[string]any{"1": map[string]string{"layer": r.Id}}}
		require.NoError(t, durable.Save(filepath.Join(w.keep, historyFile), 2, authors))
		shell(t, topDir, "echo last >>a")
		t.Chdir(w.view)
		require.Empty(t, w.End(0, r).Failure)
		assert.Equal(t, "step\nlast", shell(t, w.keep, "cat a; [ ! -e "+historyFile+" ]"))
	})
}

// Jobs follow each other, and some of their steps are saved.
func TestStepsAreLikeAPlainDirectory(t *testing.T) {
	const describe = `find . -type d -printf '%p %m\n' -o -printf '%p %m %n %l\n' -type f -exec cksum {} + | sort`
	kinds := []string{
		"echo N >f", "echo N >>d/f", "echo N >e", "rm e", "rm f", "rm -r d", "mkdir -p d/sub", "mv e d/e", "mv d/e f", "ln -f e d/link", "cp -p f e",
		"chmod 7M f", "chmod 7M d", "chmod 7M e", "chmod 7M .", ": <>f", "mkdir new; echo N >new/x", "mv new aside; mv aside new", "rm -r old; mv new old",
	}
	for seed := range uint64(6) {
		s, random, plain := newSite(t), rand.New(rand.NewPCG(seed, 1)), t.TempDir()
		for _, dir := range []string{s.view, plain} {
			shell(t, dir, "chmod 755 .; mkdir -p d/sub; echo old | tee f d/f >d/sub/f")
		}
		w, scripts := s.worker(), ""
		for range 3 {
			id, top, err := w.join(t.Context())
			require.NoError(t, err)
			require.Equal(t, shell(t, plain, describe), shell(t, top, describe), scripts)
			for range 12 {
				script := fmt.Sprintf("(%s) 2>/dev/null || true", kinds[random.IntN(len(kinds))])
				script = strings.NewReplacer("N", fmt.Sprint(len(scripts)), "M", fmt.Sprintf("%02o", random.IntN(64))).Replace(script)
				shell(t, plain, script)
				shell(t, top, script)
				if scripts += script + "\n"; random.IntN(3) == 0 {
					require.Empty(t, w.Save(0, &pb.LayerRequest{Id: id}).Failure)
				}
			}
			require.Empty(t, w.End(0, &pb.LayerRequest{Id: id}).Failure)
		}
		require.Equal(t, shell(t, plain, describe), w.job(describe), scripts)
	}
}

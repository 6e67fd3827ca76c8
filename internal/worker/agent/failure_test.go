package agent_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/lab"
	"farsnap/internal/worker/agent"
)

func TestNoJobSucceedsAfterAFailedRead(t *testing.T) {
	r := newRig(t, numberedFiles(t))
	// gated starts a job, whose script runs once the result has been called.
	gated := func(script string, flags ...string) (*background, func() string) {
		dir := emptyDir(t, alice)
		args := append(append([]string{"run", "--at", emptyDir(t, root), "--pin=one"}, flags...), "sh", "-c",
			`cd $FARSNAP_ROOT/dir; ls -l >$0/list; touch $0/in; until [ -e $0/go ]; do sleep 0.02; done; `+script, dir)
		job := start(t, r.farsnap(alice, args...))
		awaitFile(t, dir+"/in")
		return job, func() string { write(t, dir+"/go", 0o644, root, nil); return dir }
	}
	careless, goCareless := gated("cat 1; sleep 100; true")
	parent, goParent := gated("( (sleep 0.2; cat 2; touch $0/read) & ); until [ -e $0/read ]; do sleep 0.02; done")
	launcher, goLauncher := gated("( (cat 3; sleep 100) & ); sleep 100")
	trusted, goTrusted := gated("cat 4; true", "--read-timeout=1h")
	innocent, goInnocent := gated("true")
	last, _ := gated("true")
	view := r.mount(t, alice, "--pin=one")
	ok(t, exec.Command("ls", "-l", view+"/dir"))
	r.link(t, lab.LinkCut)
	ok(t, r.farsnap(alice, "unpin", "one"))

	goCareless()
	goParent()
	goLauncher()
	goTrusted()
	refused(t, exec.Command("cat", view+"/dir/5"), "Stale file handle")
	for uid, file := range map[uint32]string{root: `/dir/5" failed`, bob: "a read of a file failed"} {
		status, _ := r.farsnap(uid, "status").CombinedOutput()
		assert.Contains(t, string(status), file)
	}
	for file, job := range map[string]*background{"1": careless, "2": parent, "3": launcher} { // An orphan would keep the output open.
		assert.Equal(t, 1, job.wait(t))
		assert.Contains(t, job.output.String(), "/dir/"+file+`" failed: the view's pin has ended`)
	}
	assert.Equal(t, 0, trusted.wait(t), "%s", &trusted.output)
	goInnocent()
	assert.Equal(t, 0, innocent.wait(t), "%s", &innocent.output)

	require.NoError(t, agent.Stop(t.Context(), r.config(t)))
	assert.Equal(t, 1, last.wait(t))
	assert.Contains(t, last.output.String(), "the view ended while the job ran")
}

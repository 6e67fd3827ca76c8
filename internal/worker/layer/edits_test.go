package layer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/rpc/pb"
)

// Each event is a verb and a script, which a new job runs if the last has ended. "step" and "end" then save, and "stuck" and
// "refused" do so in vain. "miss" is an end that nobody saw. "crash" is a step whose agent dies before it notes that the save is done.
func TestChainsOfJobs(t *testing.T) {
	testenv.NeedPrograms(t, "setfacl")
	for name, c := range map[string]struct{ events, check, want string }{
		"a chmod takes no edit":                           {"end echo draft >g | refused chmod 600 g; echo edited >$KEEP/g", "cat g", "edited"},
		"nor does a write, if the edit keeps the size":    {"step echo 1 >g | refused echo 22 >g; echo 3 >$KEEP/g", "cat g", "3"},
		"nor if it has an earlier time":                   {"step echo 1 >g | refused echo 22 >g; cd $KEEP; echo 3 >g; touch -d 2001-01-01 g", "cat g", "3"},
		"nor if a step was saved since":                   {"end echo 1 >g | step echo 3 >$KEEP/g; touch e | refused echo 22 >g", "cat g", "3"},
		"nor does a removal":                              {"end echo 1 >g | refused rm g; echo 3 >$KEEP/g", "cat g", "3"},
		"nor a new file":                                  {"refused echo 1 >g; echo mine >$KEEP/g", "cat g", "mine"},
		"nor a new link":                                  {"end ln -s a g | refused ln -sf b g; ln -sf c $KEEP/g", "readlink g", "c"},
		"nor a new directory":                             {"end touch g | refused rm g; mkdir g; touch g/f; echo mine >$KEEP/g", "cat g", "mine"},
		"nor an old one":                                  {"end touch d/g | refused echo 1 >d/g; rm -r $KEEP/d; echo mine >$KEEP/d", "cat d", "mine"},
		"nor a file in a directory's place":               {"end mkdir g; touch g/f | refused rm -r g; touch g; echo mine >$KEEP/g/f", "cat g/f", "mine"},
		"which is otherwise saved":                        {"end mkdir -p g/in; touch g/in/f | end rm -r g; echo 1 >g", "cat g", "1"},
		"an edit that is moved away stops nothing":        {"stuck echo 1 >g; echo mine >$KEEP/g | end mv $KEEP/g $KEEP/e", "cat g e", "1 mine"},
		"nor does one of another file":                    {"end touch e g | end echo 1 >g; echo mine >$KEEP/e", "cat g e", "1 mine"},
		"saves that were cut short are no edits":          {"end echo 1 >g | crash echo 22 >g; touch e | crash echo 333 >g | end echo 4 >g; rm e", "ls; cat g", "g 4"},
		"nor is a restore with coarser times":             {"step echo 1 >g | end tar -C $KEEP -cf $KEEP.tar .; rm $KEEP/g; tar -C $KEEP -xf $KEEP.tar; echo 2 >g", "cat g", "2"},
		"nor one from before a step":                      {"step echo 1 >g | step cp -a $KEEP $KEEP.old; echo 22 >g | end rm -r $KEEP; mv $KEEP.old $KEEP; echo 3 >g", "cat g", "3"},
		"a link that is there already is no newer result": {"miss ln -s f g; ln -s f $KEEP/g | end", "readlink g", "f"},
		"nobody else sees a file on its way in":           {"end chmod 755 $KEEP/.farsnap-layer; touch g", "stat -c %a .farsnap-layer", "700"},
		"no inherited default ACL is copied in": {
			"end touch d/new | end setfacl -dm u:6:r $KEEP/d | end umask 077; touch d/secret", "stat -c %a d/secret", "600"},
		"root's chmod of another's directory lasts": {
			"end chmod 700 bobs | end touch bobs/new | end stat -c %a bobs >mode", "cat mode; stat -c %a bobs", "700 700"},
		"the top keeps its time": {
			"end touch g; touch -d @1000000000 . | end echo more >>g | end stat -c %Y . >d/time", "cat d/time", "1000000000"},
		"the top's group lasts":     {"end chgrp 50 . | end stat -c %g . >group", "cat group", "50"},
		"a chmod removes no pipe":   {"end chmod 600 pipe | end ls pipe >found", "cat found", "pipe"},
		"but its removal lasts":     {"step chmod 600 pipe | end rm pipe | end test -e pipe || touch gone", "ls", "gone"},
		"equal files can be linked": {"end ln -f f d/f", "stat -c %h f", "2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newSite(t).worker()
			w.play(strings.Split(c.events, " | "))
			assert.Equal(t, c.want, strings.Join(strings.Fields(shell(t, w.keep, c.check)), " "))
		})
	}
}

func (w *worker) play(events []string) {
	shell(w.T, w.view, "umask 022; mkdir -p d/sub; echo old | tee f d/f >d/sub/f; touch -r f d/f; mkfifo pipe; install -d -o 6 bobs")
	var r *pb.LayerRequest
	for _, event := range events {
		if r == nil {
			r, _ = w.run("true")
		}
		verb, script, _ := strings.Cut(event, " ")
		l := w.find(0, r)
		awaitTick()
		shell(w.T, l.path(topDir), "umask 022; KEEP='"+w.keep+"'; "+script)
		switch verb {
		case "step":
			require.Empty(w, w.Save(0, r).Failure)
		case "stuck":
			require.Contains(w, w.Save(0, r).Failure, "has changed since")
		case "crash": // An edit of another file also ends a save just there.
			shell(w.T, l.path(topDir), "touch bait; echo edit >'"+w.keep+"/bait'")
			require.Contains(w, w.Save(0, r).Failure, "so 1 of the job's files")
			shell(w.T, l.path(topDir), "rm bait '"+w.keep+"/bait'")
		case "miss":
			w.markEnded(l, time.Time{})
		case "end":
			require.Empty(w, w.End(0, r).Failure)
			r = nil
		case "refused":
			require.Regexp(w, "has changed since.*layers save "+r.Id, w.End(0, r).Failure)
			require.Equal(w, unsaved, w.stateOf(l).Stage)
		}
	}
}

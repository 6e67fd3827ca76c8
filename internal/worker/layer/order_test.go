package layer

import (
	"cmp"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/rpc/pb"
)

// Each event is a node and what it does. A node starts at its first event, and a1 and a2 are those of one job.
// "step" runs a script and copies, "run" only runs one, "stop" is the job's end (of all jobs for the node "*"), "miss" one that nobody saw, and "end" one with its last copy.
// "deaf" ends the node's witness, and "restart" gives it another. "blind" takes its view. "refused" is a last copy that can't tell an order.
func TestOverlappingChanges(t *testing.T) {
	testenv.NeedPrograms(t, "setfacl")
	for name, c := range map[string]struct{ events, check, want string }{
		"a chmod of a step's file is no write": {
			"a2 run | a1 step echo 1 >g | a2 step echo 2 >g | a1 step chmod 660 g | a1 end | a2 end", "cat g; stat -c %a g", "2 660"},
		"a removed directory leaves a file that was made again": {
			"z end rm d/f | a run mv d e | b end echo new >d/f | a end", "cat d/f", "new"},
		"also if that is copied later": {
			"z end rm d/f | a run rm -r d | b stop echo new >d/f | a end sleep 0.05 | b end", "cat d/f", "new"},
		"or was changed since": {
			"z end rm d/f | a run rm -r d | b end echo new >d/f | c end echo more >>d/f | a end", "cat d/f", "new more"},
		"even by two jobs at once": {
			"z end rm d/f | a run rm -r d | b end echo new >d/f | c run echo first >>d/f | d run echo more >>d/f | c end | d end | a end", "cat d/f", "new more"},
		"or revived after another's removal": {
			"z end rm d/f | a run rm -r d | b end echo new >d/f | c run rm d/f | e run rm d/f | d run echo more >>d/f | c end | e end | d end | a end", "cat d/f", "new more"},
		"but it takes the snapshot's file that was revived so": {
			"a run rm -r d | b run echo more >>d/f | c run rm d/f | e run rm d/f | c end | e end | b end | a end", "ls", ""},
		"a file that was left open is no write": {
			"a run echo 1 >g | a open g | a step | b end echo 2 >>g | a step | a end", "cat g", "1 2"},
		"a write that has lost to another node's stays lost": {
			"a1 run touch g | a2 step echo 1 >g | b end echo 2 >>g | a1 step | a1 end | a2 end", "cat g", "1 2"},
		"an earlier directory takes no other node's file": {
			"a2 run | a1 step mkdir g; touch g/draft | a2 step echo final >g | a2 end | a1 end", "cat g", "final"},
		"a cancelled job's log doesn't date its other files": {
			"a stop echo half >g | b end echo whole >g; cp g f | a run echo late >f | a end", "cat g f", "whole late"},
		"a successor's directory stays in the place of a step's file": {
			"a step touch g | b end rm g; mkdir g; echo new >g/f | a end", "cat g/f", "new"},
		"of cancelled jobs, the later to write wins": {
			"b stop | a stop | a run echo 1 >g; sleep 0.05 | b end echo 2 >g | a end", "cat g", "2"},
		"the later node wins over another job too": {
			"a2 run | b run | a1 step echo 1 >g | a2 step echo 2 >g | b end echo other >g | a1 end | a2 end", "cat g", "2"},
		"a link that is there already is no newer result": {
			"a run ln -s f g | a stop | a run sleep 0.05; ln -s f $KEEP/g | a miss | a end", "readlink g", "f"},
		"a copy that is made again is a write": {
			"a2 run | a1 step cp -p f g | a2 step echo worse >g | a1 step cp -p f g | a1 end | a2 end", "cat g", "old"},
		"a job's second chmod counts": {
			"a2 run | a1 step mkdir g | a2 step mkdir g | a1 step chmod 700 g | a1 step chmod 775 g | a1 end | a2 end", "stat -c %a g", "775"},
		"but opens no private file either": {
			"a run | b end umask 077; rm f; echo secret >f | a step chmod u+x f | a end chmod g+x f", "stat -c %a f", "700"},
		"a new file doesn't date its directory's chmod": {
			"a1 run | a2 step chmod 775 d | a1 run chmod 700 d; sleep 0.05 | a2 step touch d/new | a1 step | a1 end | a2 end", "stat -c %a d", "700"},
		"a chmod parts no new link": {
			"a run ln f e; ln f g | b end chmod 660 f | a end", "stat -c '%h %a' f", "3 660"},
		"a directory that is made again is new": {
			"a end mkdir g | b run rmdir g; mkdir -m 700 g | c end rmdir g | b end", "ls", "g"},
		"a long ACL is no write": {
			"a end echo old >g; truncate -s 8K g | b run setfacl -m $(seq -s, -f u:%g:r 6 24) g | c end echo new >g | b end", "head -c 3 g", "new"},
		"a cancelled job's later rename wins": {
			"b stop mkdir -p new/in; echo 2 >new/in/f | a stop | a end mkdir -p g/in; echo 1 >g/in/f; sleep 0.05 | b end mv new g", "cat g/in/f", "2"},
		"a chmod opens no file that its node has closed": {
			"a1 run | a2 step echo secret >f | a2 step chmod 600 f | a1 step chmod u+x f | a1 end | a2 end", "stat -c %a f", "700"},
		"a kept copy that is made again is a write": {
			"a end cp -p f g | b run cp -p f g | c end echo worse >g | b end", "cat g", "old"},
		"a directory gains no other job's ACL": {
			"a run mkdir -m 750 d/own | b end setfacl -dm u:6:rx d | a end | c end touch d/own/new", "getfacl -as d/own", ""},
		"no inherited default ACL is copied in": {
			"a end touch d/new | b end setfacl -dm u:6:r $KEEP/d | c end umask 077; touch d/secret", "stat -c %a d/secret", "600"},
		"a cancelled script's chmod is no rename": {
			"a1 run mkdir g; touch g/f; sleep 0.05 | a2 step mkdir g; echo result >g/f | a1 stop | a1 end sleep 0.05; chmod 775 g | a2 end", "cat g/f", "result"},
		"a cancelled job's later removal wins": {
			"z end touch g; mkdir e; touch e/f | a run | b run | * stop | a end echo 1|tee g e/f >d/f | b end rm -r g d e", "ls", ""},
		"and its earlier one loses": {
			"z end touch g | a run | b run | * stop | b run rm g | a end echo 1 >g | b end", "cat g", "1"},
		"a removal that may have come before the rerun takes nothing": {
			"z end touch g | a deaf | a stop rm g | b end echo whole >g | a refused touch log", "cat g", "whole"},
		"a cancelled job's logs revive no old change": {
			"z end mkdir e; touch e/f | a run rm e/f; mkdir g; echo draft >g/f | b run | a stop | b end mkdir g; echo result|tee e/f >g/f | a end touch log e/log g/log", "cat e/f g/f", "result result"},
		"nor if nobody heard when that was made": {
			"a deaf mkdir g; echo draft >g/f | b run | a stop | b end mkdir g; echo result >g/f | a refused touch log g/log", "cat g/f", "result"},
		"a cancelled job's new directory removes what was there": {
			"z end mkdir e; touch e/f | a run | b run | * stop | a end echo 1|tee e/f >d/f | b end rm -r d e; mkdir d e; touch d/log e/log", "ls d e", "d: log e: log"},
		"but not what came later": {
			"z end mkdir e; touch e/f | a run | b run | * stop | b run rm -r d e; mkdir d e | a end echo 1|tee e/f >d/f | b end touch log d/log e/log", "cat d/f e/f", "1 1"},
		"a cancelled job's mkdir revives no old removal": {
			"z end mkdir e; touch e/f | a run rm -r e | b run | a stop | b end echo result >e/f | a end mkdir e; touch e/log", "cat e/f", "result"},
		"nor one of the snapshot's": {
			"a run rm -r d | b run | a stop | b end echo result >d/f | a refused mkdir d; touch d/log", "cat d/f", "result"},
		"a chmod after a restart has its order": {
			"a1 run mkdir g | a1 restart | a2 step mkdir g; sleep 0.1 | a1 end chmod 775 g | a2 end", "stat -c %a g", "775"},
		"changes after a restart have their order": {
			"a1 restart umask 002; mkdir g; echo 1 >g/f | a2 step mkdir g; chmod 700 g; echo 2 >g/f | a1 end touch g/e e | a2 end", "cat g/f; stat -c %a g", "2 700"},
		"a new file hides no cancelled job's rename": {
			"a run | b run mkdir new; echo 2 >new/f | * stop | a end mkdir g; echo 1 >g/f | b end mv new g; touch g/e", "cat g/f", "2"},
		"a node's later rename wins": {
			"a1 run mkdir new; echo 2 >new/f | a2 step mkdir g; echo 1 >g/f | a1 end mv new g; touch g/e e | a2 end", "cat g/f", "2"},
		"or is refused if nobody heard it": {
			"a1 deaf mkdir new; echo 2 >new/f | a2 step mkdir g; echo 1 >g/f | a1 refused mv new g", "cat g/f", "1"},
		"new files are no rename": {
			"a1 run mkdir g; echo 1 >g/f | a2 step mkdir g; echo 2 >g/f | a1 end touch g/e e | a2 end", "cat g/f", "2"},
		"equal files need no order": {
			"a1 deaf mkdir g; echo 1 >g/f | a2 step mkdir g; echo 1 >g/f | a1 end touch g/e e | a2 end", "ls g", "e f"},
		"a script's new file undoes no later chmod": {
			"a1 run chmod g+w d | a2 step chmod 700 d | a1 end touch d/log | a2 end", "stat -c %a d", "700"},
		"nor if nobody heard when that was": {
			"a1 deaf chmod g+w d | a2 step chmod 700 d | a1 refused touch d/log", "ls d; stat -c %a d", "log 700"},
		"nor of a new directory": {
			"a1 run umask 002; mkdir g | a2 step mkdir g; chmod 700 g | a1 end touch g/log | a2 end", "stat -c %a g", "700"},
		"nor if the new file is copied first": {
			"a1 run umask 002; mkdir g | a2 run mkdir g; chmod 700 g | a1 end touch g/log | a2 end", "stat -c %a g", "700"},
		"a later job's mkdir opens no private directory": {
			"a run | b end mkdir -m 700 g; touch g/secret | a step mkdir g | a step touch g/log | a end touch g/more", "stat -c %a g", "700"},
		"nor if that is copied first": {
			"a run mkdir g | b stop mkdir -m 700 g; touch g/secret | a end | b end", "stat -c %a g", "700"},
		"nor does a later node's": {
			"a1 run mkdir g; chmod 700 g | a2 step mkdir g | a1 end | a2 end touch g/log", "stat -c %a g", "700"},
		"nor one that is copied last": {
			"a2 run | a1 step mkdir -m 700 g | a2 step mkdir g | a2 end touch g/log | a1 end", "stat -c %a g", "700"},
		"nor does a script's earlier chmod": {
			"a1 run mkdir g; sleep 0.1 | a1 run chmod 775 g | a2 step mkdir -m 700 g | a1 end touch g/log | a2 end", "stat -c %a g", "700"},
		"a later mkdir undoes no chmod of a saved directory": {
			"a1 step mkdir g | a1 run chmod 700 g | a2 step mkdir g | a1 end | a2 end", "stat -c %a g", "700"},
		"an ACL that keeps nobody out closes nothing": {
			"a1 run mkdir g; sleep 0.1 | a1 run setfacl -m u:6:rwx g | a2 step mkdir g | a1 end | a2 end", "stat -c %A g|cut -c5,7,8,10", "rxrx"},
		"but one that does so does": {
			"a1 run mkdir g; sleep 0.1 | a1 run setfacl -m u:6:- g | a2 step mkdir g | a1 end | a2 end", "stat -c %a g", "700"},
		"a script's later chmod opens it": {
			"a1 run mkdir -m 700 g | a2 step mkdir -m 700 g; sleep 0.1 | a1 end chmod 755 g | a2 end", "stat -c %a g", "755"},
		"and a mkdir takes no right to write": {
			"a1 run mkdir g | a2 step umask 002; mkdir g | a1 end | a2 end", "stat -c %a g", "775"},
		"a new file undoes no chmod of the top": {
			"a1 run chmod 775 . | a2 step chmod 700 . | a1 end touch log | a2 end | b end stat -c %a . >mode", "cat mode", "700"},
		"a script's chmod or link brings no draft back": {
			"a1 run echo draft|tee e >g | a2 step echo final|tee e >g | a1 end chmod 600 g; ln e h | a2 end", "cat e g h; stat -c %a g", "final final draft 600"},
		"nor is that chmod lost if it is copied first": {
			"a1 run echo draft >g | a2 run echo final >g | a1 end chmod 600 g | a2 end", "cat g; stat -c %a g", "final 600"},
		"a write under either name counts": {
			"a1 run echo 2 >best; echo 0 >e; ln e g | a2 step echo 1 >g | a1 end cp -p best g | a2 end", "cat g", "2"},
		"a file that is moved back counts from then": {
			"a2 run | a1 step echo good >g | a1 run mv g e | a2 step echo bad >g | a1 end mv e g | a2 end", "cat g", "good"},
		"so does one whose directory is": {
			"a2 run | a1 step mkdir -p g/in; echo good >g/in/f; sleep 0.1 | a1 run mv g e | a2 step mkdir -p g/in; echo bad >g/in/f | a1 end mv e g | a2 end", "cat g/in/f", "good"},
		"also after a restart, and if an earlier job kept it": {
			"z end mkdir g; echo good >g/f | a1 run sleep 0.1; mv g e | a1 restart | a2 step echo bad >g/f | a1 end mv e g; touch g/log | a2 end", "cat g/f", "good"},
		"or if it comes back in a new directory": {
			"a2 run | a1 step mkdir -p g/in; echo good|tee g/f >g/in/f; sleep 0.1 | a1 run mkdir e; mv g/* e; rmdir g | a2 step mkdir -p g/in; echo bad|tee g/f >g/in/f | a1 end mv e g | a2 end", "cat g/f g/in/f", "good good"},
		"a directory that is moved back undoes no later chmod": {
			"z end mkdir -p g/in; chmod 700 g/in | a1 run sleep 0.1; mv g e; mv e g | a2 step chmod 755 g/in | a1 end | a2 end", "stat -c %a g/in", "755"},
		"and it opens no directory that another node has closed": {
			"z end mkdir -p g/in | a1 run sleep 0.1; mv g e | a2 step chmod 700 g g/in | a1 end mv e g | a2 end", "stat -c %a g g/in", "700 700"},
		"a copy without a view undoes no chmod": {
			"a run touch d/log | b end chmod 775 d | c end chmod 777 d | a blind | a end", "ls d; stat -c %a d", "log 777"},
		"and loses none in silence": {
			"a run chmod 700 d | b end chmod 775 d | a blind | a refused", "stat -c %a d", "700"},
		"but it loses to a write after that": {
			"a2 run | a1 step mkdir g; echo draft >g/f; sleep 0.1 | a1 run mv g e; mv e g | a2 step mkdir g; echo final >g/f | a1 end touch g/log | a2 end", "cat g/f", "final"},
		"and it counts only once": {
			"z end mkdir g; echo draft >g/f | a step sleep 0.1; mv g e; mv e g | b end echo final >g/f | a step touch g/log | a end", "cat g/f", "final"},
		"a restart hides no directory that was moved back": {
			"a2 run | a1 step mkdir g; echo good >g/f; sleep 0.1 | a1 run mv g e | a2 step mkdir g; echo bad >g/f | a1 run mv e g | a1 restart | a1 restart | a1 end | a2 end", "cat g/f", "good"},
		"nor such a file": {
			"a2 run | a1 step echo good >g | a1 run mv g e | a2 step echo bad >g | a1 run mv e g | a1 restart | a1 end | a2 end", "cat g", "good"},
		"nor one whose return nobody heard": { // The other node empties the queue that both share.
			"a2 run | a1 step mkdir g; echo good >g/f; sleep 0.1 | a1 run mv g e | a2 step mkdir g; echo bad >g/f | a1 deaf mv e g | a2 run | a1 restart | a1 refused", "cat g/f", "bad"},
		"a restart puts no rename after a later write": {
			"a2 run | a1 step mkdir g; echo draft >g/f; sleep 0.1 | a1 run mv g e; mv e g | a2 step mkdir g; echo final >g/f | a1 restart | a1 end | a2 end", "cat g/f", "final"},
		"nor does it repeat one that a step has saved": {
			"z end mkdir g; echo draft >g/f | a step sleep 0.1; mv g e; mv e g | b end echo final >g/f | a restart touch g/log | a end", "cat g/f", "final"},
		"nor take new files for one": {
			"a2 run | a1 step mkdir g; echo draft >g/f; sleep 0.1 | a2 step mkdir g; echo final >g/f | a1 run touch g/log e; mv e g | a1 restart | a1 end | a2 end", "cat g/f", "final"},
		"a copy without a view closes no directory that was made again": {
			"a run touch d/sub/log | b end rm -r d; mkdir -m 775 d d/sub | a blind | a end", "ls d/sub; stat -c %a d d/sub", "log 775 775"},
		"nor one that has had a chmod since": {
			"a run touch d/log | b end rm -r d | c end mkdir -m 775 d | e end chmod 777 d | a blind | a end", "ls d; stat -c %a d", "log 777"},
		"nor one that a step has made": {
			"a run touch d/log | b step rm -r d; mkdir -m 775 d | b end touch d/more | a blind | a end", "ls d; stat -c %a d", "log more 775"},
		"unless it has closed that itself": {
			"a run chmod 700 d | b end rm -r d; mkdir -m 775 d | a blind | a refused", "stat -c %a d", "700"},
		"a chmod shuts out none whom both ACLs let in": {
			"z end setfacl -dm u:6:rwx d | a2 run | a1 step mkdir d/g | a1 run chmod o-rx d/g | a2 step mkdir d/g | a1 end | a2 end", "stat -c %a d/g", "770"},
		"and lets in none whom one keeps out": {
			"z end setfacl -dm u:6:- d | a2 run | a1 step mkdir d/g | a1 run chmod 705 d/g | a2 step mkdir d/g | a1 end | a2 end", "stat -c %a d/g", "700"},
		"a move into a new directory is no chmod": {
			"a1 run mkdir -p g/in | a2 step mkdir -p g/in; chmod 700 g/in | a1 end sleep 0.1; mv f g/in | a2 end", "stat -c %a g/in", "700"},
		"opening a draft for writing doesn't date it": {
			"a1 run echo draft >g | a2 step echo final >g | a1 end : <>g; chmod g+w g | a2 end", "cat g", "final"},
		"a file's later rename or link wins": {
			"a1 run echo 2|tee x >y | a2 step echo 1|tee e >g | a1 end mv x e; ln y g; rm y | a2 end", "cat e g", "2 2"},
		"a later chmod parts no link": {
			"z end echo old >g | a run chmod 660 g | b end ln g e | a end", "stat -c '%h %a' e", "2 660"},
		"nor a chmod after two nodes' links": {
			"z end echo old >g | a1 step ln g a | a2 step ln g e | a1 end chmod 660 g | a2 end", "stat -c '%h %a' e", "3 660"},
		"a link doesn't date a chmod": {
			"z end echo old >g | a1 run chmod 664 g | a2 step chmod 600 g | a1 end ln g e | a2 end", "stat -c %a e g", "600 600"},
		"a later link parts no link": {
			"z end echo old >g | a run ln g a | b end ln g e | a end", "stat -c %h e", "3"},
		"root's chmod of another's directory lasts": {
			"a end chmod 700 bobs | b end touch bobs/new | c end stat -c %a bobs >mode", "cat mode; stat -c %a bobs", "700 700"},
		"the top keeps its time": {
			"a end touch g; touch -d @1000000000 . | b end echo more >>g | c end stat -c %Y . >d/time", "cat d/time", "1000000000"},
		"the top's group lasts":                 {"a end chgrp 50 . | b end stat -c %g . >group", "cat group", "50"},
		"a chmod removes no pipe":               {"a end chmod 600 pipe | b end ls pipe >found", "cat found", "pipe"},
		"but its removal lasts":                 {"a step chmod 600 pipe | a end rm pipe | b end test -e pipe || touch gone", "ls", "gone"},
		"nobody else sees a file on its way in": {"a run chmod 755 $KEEP/.farsnap-layer | a end touch g", "stat -c %a .farsnap-layer", "700"},
		"equal files can be linked":             {"a end ln -f f d/f", "stat -c %h f", "2"},
		"a chmod saves nothing from a removal": {
			"a run rm -r d; mkdir d | b end chmod -R g+w d | a end", "find d", "d"},
		"a directory's chmod takes no file": {
			"a run chmod -R g+w d | b end rm -r d; echo packed >d | a end", "cat d", "packed"},
		"nor if it is copied first": {
			"a run chmod -R g+w d | b stop rm -r d; echo packed >d | a end | b end", "cat d", "packed"},
		"a chmod opens no private file": {
			"a run chmod u+x f | b end umask 077; rm f; echo secret >f | a end", "cat f; stat -c %a f", "secret 700"},
		"a chmod takes no edit": {
			"a end echo draft >g | b run chmod 600 g; echo edited >$KEEP/g | b end", "cat g; stat -c %a g", "edited 600"},
		"a step's chmod beats an earlier job": {
			"a run echo 2 >>f; chmod 777 d | b step chmod 700 f d | a end | b end", "cat f; stat -c %a f d", "old 2 700 700"},
		"so does one that is copied first": {
			"b run chmod 600 f | a stop echo 2 >>f | b end | a end", "cat f; stat -c %a f", "old 2 600"},
		"but not a successor": {
			"a step chmod 700 f d | b end chmod 750 f d | a end touch d/new", "stat -c %a f d", "750 750"},
		"a new file undoes no chmod of its directory": {
			"a run touch d/new | b end chmod 700 d | a end", "ls d; stat -c %a d", "new 700"},
		"a step's removal beats an earlier job": {
			"a end touch g | b run | c step rm f g | b end echo stale >f; cp f g | c end", "ls", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			assert.Equal(t, c.want, strings.Join(strings.Fields(shell(t, play(t, strings.Split(c.events, " | ")), c.check)), " "))
		})
	}
}

// Jobs start together, and their steps write, remove and chmod at random. Each file must get the contents of
// the last job to end that wrote or removed it, and be no more open than the last to change it left it.
func TestRandomStepsEndInTheOrderOfTheirJobs(t *testing.T) {
	type version struct {
		text           string // empty once it is removed
		mode           fs.FileMode
		wrote, changed bool
	}
	for seed := range seeds(12) {
		rng, live, names := rand.New(rand.NewPCG(seed, 0)), []string{"a", "b", "c"}, []string{"f", "d/f", "g", "d/g"}
		events := []string{"z end echo old | tee g >d/g", "a run", "b run", "c run"}
		files := map[string]*version{} // by job and name, and by name alone for the kept directory
		for _, name := range names {
			for _, job := range []string{"a", "b", "c", ""} {
				files[job+":"+name] = &version{text: "old\n", mode: 0o644}
			}
		}
		for len(live) > 0 {
			job, name, mode := live[rng.IntN(len(live))], names[rng.IntN(len(names))], fs.FileMode(0o700+rng.IntN(0o100))
			v, script := files[job+":"+name], ""
			switch kind := rng.IntN(10); {
			case kind == 0:
				events, live = append(events, job+" end"), slices.DeleteFunc(live, func(other string) bool { return other == job })
				for _, name := range names {
					if own := files[job+":"+name]; own.wrote {
						files[":"+name] = own
					} else if own.changed {
						files[":"+name].mode = own.mode
					}
				}
				continue
			case v.text == "":
				script, *v = "echo again >"+name, version{"again\n", 0o644, true, true}
			case kind == 1:
				script, v.text, v.wrote = "rm "+name, "", true
			case kind < 5:
				script, v.text, v.wrote = fmt.Sprint("echo ", len(events), " >", name), fmt.Sprintln(len(events)), true
			default:
				script, v.mode, v.changed = fmt.Sprintf("chmod %o d %s", mode, name), mode, true
			}
			events = append(events, job+[]string{" run ", " step "}[rng.IntN(2)]+script)
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			keep := play(t, events)
			for _, name := range names {
				text, err := os.ReadFile(keep + "/" + name)
				if err != nil && strings.HasSuffix(name, "f") && !files[":"+name].wrote && files[":"+name].mode == 0o644 {
					continue // No job has changed the snapshot's file.
				}
				assert.Equal(t, files[":"+name].text, string(text), "%s after %q", name, events)
				if info, err := os.Stat(keep + "/" + name); err == nil {
					assert.Zero(t, info.Mode()&^files[":"+name].mode, "%s after %q", name, events)
				}
			}
		})
	}
}

// seeds lets FARSNAP_SEEDS ask for more.
func seeds(usual uint64) uint64 {
	asked, _ := strconv.ParseUint(os.Getenv("FARSNAP_SEEDS"), 10, 64)
	return max(usual, asked)
}

// The nodes of one job take turns, or else cancelled jobs write their last words one after another. A plain directory gets
// the same scripts. A copy may be refused only where there is no witness.
func TestRandomRenamesLinksAndChmodsAreLikeAPlainDirectory(t *testing.T) {
	const prepare = "mkdir -p d/sub; for name in d/g e t; do echo old >$name; done"
	const describe = "find . ! -path './.farsnap*' ! -name f ! -name sub ! -name . ! -path './new*' " +
		`\( -type d -printf '%p %m\n' -o -printf '%p %m %n ' -exec cat {} \; \) | sort`
	for seed := range seeds(18) {
		rng, areJobs, deaf := rand.New(rand.NewPCG(seed, 1)), seed%3 == 0, seed%4 == 3
		nodes, events, scripts := []string{"a1", "a2", "a3"}, []string{"z end " + prepare}, []string{prepare}
		if areJobs {
			nodes = []string{"a", "b", "c"}
		}
		add := func(node, verb, script string) {
			script = strings.NewReplacer("NEW", "new"+node, "N", fmt.Sprint(len(events)), "MODE", fmt.Sprintf("%o", 0o700+len(events))).Replace(script)
			events, scripts = append(events, node+" "+verb+" "+script), append(scripts, cmp.Or(script, "true"))
		}
		const stage = "mkdir NEW; echo N >NEW/x; echo N >NEW/y"
		kinds := []string{
			`mkdir -p latest; mv latest aside; mv NEW latest; find aside -name 'log*' -exec mv {} latest \; ; rm -r aside; ` + stage,
			"echo N >NEW/x", "mkdir -p latest; echo N >latest/x", "mkdir -p latest; echo N >latest/logN", "echo N >logN", "echo N >d/logN",
			"echo N >d/g", "echo N >e", "cp -p NEW/y e", "mv NEW/y d/g; echo N >NEW/y", "chmod MODE d", "chmod MODE t", "ln t linkN", "chmod u+w d/g e",
		}
		if areJobs {
			kinds = append(kinds[:len(kinds)-1], "rm -f e", "rm -f d/g")
		}
		for _, node := range nodes {
			add(node, map[bool]string{true: "deaf", false: "run"}[deaf], stage)
		}
		if areJobs {
			events = append(events, "* stop")
		}
		for turn := range 12 {
			node, verb := nodes[turn/4], "run"
			if !areJobs {
				node, verb = nodes[rng.IntN(len(nodes))], []string{"run", "run", "step"}[rng.IntN(3)]
			}
			add(node, verb, kinds[rng.IntN(len(kinds))])
		}
		for _, i := range rng.Perm(len(nodes)) {
			add(nodes[i], "end", "")
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			plain := t.TempDir()
			shell(t, plain, "umask 022; "+strings.Join(scripts, "\n"))
			keep, refused := playUntilRefused(t, events)
			if refused == "" {
				assert.Equal(t, shell(t, plain, describe), shell(t, keep, describe), "%q", events)
			} else {
				assert.True(t, deaf, "%s after %q", refused, events)
				t.Log("refused")
			}
		})
	}
}

// oldJob runs a script in a layer whose baseline has format 1.
func oldJob(t *testing.T, join func(Spec) (string, string, error), script string) *pb.LayerRequest {
	id, top, err := join(Spec{JobFile: t.TempDir()})
	require.NoError(t, err)
	shell(t, top, script)
	t.Chdir(top + "/..")
	b, err := loadBaseline()
	require.NoError(t, err)
	for name, now := range b.stamps {
		b.stamps[name] = stamp{Ino: now.Ino, Ctime: now.Ctime, IsDir: now.IsDir}
	}
	require.NoError(t, b.write())
	return &pb.LayerRequest{Id: id}
}

func TestAnEarlierReleasesLayerNeitherTakesNorLosesAResultInSilence(t *testing.T) {
	s, keep, join := plainSet(t)
	start := func(script string) (end func()) {
		id, top, err := join(Spec{JobFile: t.TempDir()})
		require.NoError(t, err)
		shell(t, top, script)
		return func() { require.Empty(t, s.End(0, &pb.LayerRequest{Id: id}).Failure) }
	}
	start("echo best >best; echo old | tee model >result")()
	chmod, restore := oldJob(t, join, "chmod 600 result"), oldJob(t, join, "cp -p best model")
	end := start("echo new | tee model >result")
	require.Empty(t, s.Save(0, restore).Failure)
	end()
	assert.Contains(t, s.Save(0, restore).Failure, "has changed since")
	assert.Contains(t, s.End(0, restore).Failure, "has changed since")
	assert.Contains(t, s.End(0, chmod).Failure, "has changed since")
	assert.Equal(t, "new\nnew", shell(t, keep, "cat model result"))
}

func TestAnEarlierReleasesChmodOfADirectoryIsNotLostInSilence(t *testing.T) {
	for script, want := range map[string]string{"chmod 700 out": "700", "touch out/a": "755"} {
		for first := range 2 {
			s, keep, join := plainSet(t)
			require.Empty(t, s.End(0, oldJob(t, join, "mkdir -m 755 out")).Failure)
			nodes := []*pb.LayerRequest{oldJob(t, join, script), oldJob(t, join, "touch out/log")}
			require.Empty(t, s.End(0, nodes[first]).Failure)
			failure := s.End(0, nodes[1-first]).Failure
			assert.Equal(t, want == "700", strings.Contains(failure, "nothing tells which came later"), failure)
			assert.Equal(t, "out/log\n"+want, shell(t, keep, "ls out/log; stat -c %a out"))
		}
	}
}

// A layer from before the upgrade doesn't name its run. The node that wrote first ends last.
func TestAnEarlierReleasesLayerKnowsItsJobsOtherNodes(t *testing.T) {
	for _, c := range []struct{ job, run, want string }{
		{"7.json", "run 0", "done"}, {"7.json", "", "done"}, {"7.json", "run 1", "started"}, {"8.json", "run 0", "started"},
	} {
		s, keep, join := plainSet(t)
		node := func(job, run, script string) *pb.LayerRequest {
			spec := Spec{JobFile: t.TempDir() + "/" + job, Run: run}
			require.NoError(t, os.WriteFile(spec.JobFile, nil, 0o600))
			id, top, err := join(spec)
			require.NoError(t, err)
			shell(t, top, script)
			s.find(0, &pb.LayerRequest{Id: id}).witness.Load().testify()
			return &pb.LayerRequest{Id: id}
		}
		first, second := node("7.json", "", "echo started >status"), node(c.job, c.run, "echo done >status")
		require.Empty(t, s.End(0, second).Failure+s.End(0, first).Failure)
		assert.Equal(t, c.want, shell(t, keep, "cat status"), c)
	}
}

func play(t *testing.T, events []string) (keep string) {
	keep, refused := playUntilRefused(t, events)
	require.Empty(t, refused)
	return keep
}

func playUntilRefused(t *testing.T, events []string) (keep, refused string) {
	const unordered = "nothing tells which came later"
	s, keep, join := plainSet(t)
	view, tops, requests := t.TempDir(), map[string]string{}, map[string]*pb.LayerRequest{}
	shell(t, view, "umask 022; mkdir -p d/sub; echo old | tee f d/f >d/sub/f; touch -r f d/f; mkfifo pipe; install -d -o 6 bobs")
	for _, event := range events {
		words := strings.SplitN(event+" ", " ", 3)
		node, verb, script := words[0], words[1], strings.TrimSpace(words[2])
		if node == "*" {
			now := time.Now().UnixNano()
			for _, r := range requests {
				r.EndedUnixNanos = now
			}
			awaitTick()
			continue
		} else if requests[node] == nil {
			way := t.TempDir() + "/view"
			require.NoError(t, os.Symlink(view, way))
			id, top, err := join(Spec{JobFile: t.TempDir(), Run: node[:1], Lower: way + "/"})
			require.NoError(t, err)
			tops[node], requests[node] = top, &pb.LayerRequest{Id: id}
		}
		l := s.find(0, requests[node])
		switch verb {
		case "open":
			file, err := os.OpenFile(tops[node]+"/"+script, os.O_WRONLY, 0)
			require.NoError(t, err)
			t.Cleanup(func() { file.Close() })
			continue
		case "deaf":
			l.stopWitness()
		case "blind":
			require.NoError(t, os.Remove(strings.TrimSuffix(l.Lower, "/")))
		case "restart":
			l.stopWitness()
			s.watchChanges(l, time.Now().UnixNano())
			l.witness.Load().learnAll()
		}
		l.witness.Load().testify() // The script's events are then heard in their turn, however slow the machine is.
		shell(t, tops[node], "umask 022; KEEP='"+keep+"'; "+script)
		l.witness.Load().testify()
		awaitTick()
		switch verb {
		case "step":
			refused = s.Save(0, requests[node]).Failure
		case "stop":
			requests[node].EndedUnixNanos = time.Now().UnixNano()
		case "miss":
			s.markEnded(l, time.Time{})
		case "end":
			refused = s.End(0, requests[node]).Failure
		case "refused":
			require.Contains(t, s.End(0, requests[node]).Failure, unordered)
		}
		if refused != "" {
			require.Contains(t, refused, unordered)
			break
		}
	}
	return keep, refused
}

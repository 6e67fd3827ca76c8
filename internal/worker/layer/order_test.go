package layer

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/rpc/pb"
)

// Each event is a node and what it does. A node starts at its first event, and a1 and a2 are those of one job.
// "step" runs a script and copies, "run" only runs one, "stop" is the job's end, "miss" one that nobody saw, and "end" one with its last copy.
func TestOverlappingChanges(t *testing.T) {
	testenv.NeedPrograms(t, "setfacl")
	for name, c := range map[string]struct{ events, check, want string }{
		"a chmod of a step's file is no write": {
			"a2 run | a1 step echo 1 >g | a2 step echo 2 >g | a1 step chmod 660 g | a1 end | a2 end", "cat g; stat -c %a g", "2 660"},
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
		"equal files can be linked": {"a end ln -f f d/f", "stat -c %h f", "2"},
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
	for seed := range uint64(12) {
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

func TestAChmodInAnEarlierReleasesLayerTakesNoResult(t *testing.T) {
	s, keep, join := plainSet(t)
	start := func(script string) (top string, end func() string) {
		id, top, err := join(Spec{JobFile: t.TempDir()})
		require.NoError(t, err)
		shell(t, top, script)
		return top, func() string { return s.End(0, &pb.LayerRequest{Id: id}).Failure }
	}
	_, end := start("echo old >result")
	require.Empty(t, end())
	top, endOlder := start("chmod 600 result")
	t.Chdir(top + "/..")
	b, err := loadBaseline()
	require.NoError(t, err)
	for name, now := range b.stamps {
		b.stamps[name] = stamp{Ino: now.Ino, Ctime: now.Ctime, IsDir: now.IsDir}
	}
	require.NoError(t, b.write())
	_, end = start("echo new >result")
	require.Empty(t, end())
	assert.Contains(t, endOlder(), "has changed since")
	assert.Equal(t, "new", shell(t, keep, "cat result"))
}

func play(t *testing.T, events []string) (keep string) {
	s, keep, join := plainSet(t)
	view, tops, requests := t.TempDir(), map[string]string{}, map[string]*pb.LayerRequest{}
	shell(t, view, "umask 022; mkdir -p d/sub; echo old | tee f d/f >d/sub/f; touch -r f d/f")
	for _, event := range events {
		words := strings.SplitN(event+" ", " ", 3)
		node, verb, script := words[0], words[1], strings.TrimSpace(words[2])
		if requests[node] == nil {
			id, top, err := join(Spec{JobFile: t.TempDir(), Run: node[:1], Lower: view})
			require.NoError(t, err)
			tops[node], requests[node] = top, &pb.LayerRequest{Id: id}
		}
		if verb == "open" {
			file, err := os.OpenFile(tops[node]+"/"+script, os.O_WRONLY, 0)
			require.NoError(t, err)
			t.Cleanup(func() { file.Close() })
			continue
		}
		shell(t, tops[node], "umask 022; KEEP='"+keep+"'; "+script)
		switch verb {
		case "step":
			require.Empty(t, s.Save(0, requests[node]).Failure)
		case "stop":
			requests[node].EndedUnixNanos = time.Now().UnixNano()
		case "miss":
			s.markEnded(s.find(0, requests[node]), time.Time{})
		case "end":
			require.Empty(t, s.End(0, requests[node]).Failure)
		}
	}
	return keep
}

package check

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"farsnap/internal/base/config"
	"farsnap/internal/lab/synthetic"
)

// sample is a record of a perfect site, which tests spoil.
type sample struct {
	truth  Truth
	views  []*viewEntry // one after another, on rising snapshots; the last two share a pin
	calls  []*calls     // of each view
	events []event
}

var epoch = time.Unix(1e9, 0)

func second(n int) time.Time { return epoch.Add(time.Duration(n) * time.Second) }

func newSample(t testing.TB) *sample {
	d, err := synthetic.Open(config.Synthetic{Files: 1000, Seed: 1, Changes: []int64{500}}, t.TempDir())
	require.NoError(t, err)
	defer d.Close()
	s := &sample{events: []event{{Kind: clientStarted, Who: "worker-0/0"}, {Kind: clientFinished, Who: "worker-0/0"}}}
	s.truth, err = SyntheticTruth(1000, 1)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "record")
	record, err := newRecorder(path)
	require.NoError(t, err)
	w := &walker{record: record, rand: rand.New(rand.NewPCG(1, 1)), pace: rate.NewLimiter(rate.Inf, 0)}
	var snapshot uuid.UUID
	for i := range 4 {
		v := &viewEntry{ID: uuid.New(), Client: "worker-0/0", Mount: true, LookAhead: i%2 == 0, Began: second(10 * i), Opened: second(10*i + 1)}
		if i < 3 {
			taken, err := d.Take(t.Context())
			require.NoError(t, err)
			snapshot = taken.UUID
		}
		if v.Number, v.Snapshot = uint64(min(i, 2)+1), snapshot; i >= 2 {
			v.Pin = "job"
		}
		tree, err := d.Model().Snapshot(snapshot)
		require.NoError(t, err)
		w.enter(v.ID, model{tree})
		for range 400 {
			w.walk()
		}
		w.flush()
		s.views, s.calls = append(s.views, v), append(s.calls, &calls{View: v.ID})
	}
	require.NoError(t, record.close())
	_, err = readRecord(path, func(e *entry) error {
		for _, c := range s.calls {
			if c.View == e.Calls.View {
				c.Calls = append(c.Calls, e.Calls.Calls...)
			}
		}
		return nil
	})
	require.NoError(t, err)
	return s
}

func (s *sample) write(t testing.TB) string {
	path := filepath.Join(t.TempDir(), "record")
	record, err := newRecorder(path)
	require.NoError(t, err)
	for i, v := range s.views {
		record.add(entry{View: v})
		record.add(entry{Calls: s.calls[i]})
	}
	for _, e := range s.events {
		record.note(e)
	}
	require.NoError(t, record.close())
	return path
}

// first returns the first view's first call of that verb that found something.
func (s *sample) first(v verb) *call {
	for i, c := range s.calls[0].Calls {
		if c.Question.Verb == v && c.Answer.Length > 0 {
			return &s.calls[0].Calls[i]
		}
	}
	panic("the sample is too small")
}

// fail makes a call of the first view fail at second 5.
func (s *sample) fail(v verb) *call { return failed(s.first(v)) }

func failed(c *call) *call {
	c.Answer, c.Err, c.At = answer{}, "input/output error", second(5).UnixNano()
	return c
}

// failRead is fail for a file that the last snapshot has changed, or hasn't.
func (s *sample) failRead(changed bool) {
	first, _ := s.truth(s.views[0].Snapshot)
	last, _ := s.truth(s.views[3].Snapshot)
	for i, c := range s.calls[0].Calls {
		if q := s.views[0].statOf(c.Question); c.Question.Verb == read && (first(q) != last(q)) == changed {
			failed(&s.calls[0].Calls[i])
			return
		}
	}
	panic("the sample is too small")
}

// refuse adds a mount on worker-0 that failed while a process was dead.
func (s *sample) refuse(dead string) {
	v := s.addView(0)
	v.Client, v.Mount, v.Err = "worker-0/0", true, "refused"
	s.note(event{Kind: faultPlanned, What: kill})
	s.note(event{Kind: faultDone, What: kill, Who: dead, At: second(49), Until: second(52)})
}

// stall makes a read wait for the first 300 seconds, beside a fault.
func (s *sample) stall(healed time.Time) {
	c := s.first(read)
	c.Millis, c.At = 300_000, second(300).UnixNano()
	s.note(event{Kind: faultPlanned, What: "pause"})
	s.note(event{Kind: faultDone, What: "pause", At: epoch, Until: healed})
}

func (s *sample) waitBehindParents(wait time.Duration) {
	c := s.first(read)
	s.views[0].Late, c.Millis, c.At = true, wait.Milliseconds(), second(30).UnixNano()
	s.note(event{Kind: faultDone, What: badParents, At: epoch, Until: second(31)})
}

// wipeCatalogs adds that fault, and someone's starting over.
func (s *sample) wipeCatalogs(start event) {
	start.Kind = startedOver
	s.note(start)
	s.note(event{Kind: faultDone, What: wipeSite, At: second(4), Until: second(8)})
}

func (s *sample) use(planned, used string, bytes uint64) {
	s.note(event{Kind: pathPlanned, What: planned})
	s.note(event{Kind: pathUsed, What: used, Number: bytes})
}

func (s *sample) note(e event) { s.events = append(s.events, e) }

func TestEachCheckFailsOnItsOwnKindOfBadRecord(t *testing.T) {
	failing := map[string]bool{}
	for _, c := range []struct {
		what, fails string
		spoil       func(*sample)
	}{
		{"nothing", "", func(*sample) {}},
		{"a listing lacks a name", "one-snapshot", func(s *sample) { s.first(list).Answer.Length-- }},
		{"an attribute differs", "one-snapshot", func(s *sample) { s.first(stat).Answer.Sum++ }},
		{"a file is said not to exist", "one-snapshot", func(s *sample) { s.first(stat).Answer = answer{} }},
		{"one number has two trees", "one-snapshot", func(s *sample) { s.views[1].Number = 1; s.addView(4) }},
		{"a snapshot of another source", "one-snapshot", func(s *sample) { s.addView(4).Snapshot = uuid.New() }},
		{"other bytes", "right-bytes", func(s *sample) { s.first(read).Answer.Sum++ }},
		{"a short read", "right-bytes", func(s *sample) { s.first(read).Answer.Length-- }},
		{"a job is split", "one-tree-a-job", func(s *sample) { s.views[1].Pin = "job" }},
		{"an older pin after a newer", "never-backwards", func(s *sample) { s.views[0].Began, s.views[0].Opened = second(12), second(13) }},
		{"an older pin asked for at the same time", "", func(s *sample) { s.views[0].Began, s.views[0].Opened = second(11), second(13) }},
		{"an old pin joined after a newer", "", func(s *sample) { s.addView(4).Began = second(22); s.views[4].Opened = second(23) }},
		{"an old pin whose maker's record is lost", "", func(s *sample) { s.joinLate(second(0)) }},
		{"a pin older than its period", "never-backwards", func(s *sample) { s.joinLate(second(40)) }},
		{"an error once a lost client may have unpinned", "", func(s *sample) { s.views[0].Period = second(-16); s.fail(read) }},
		{"a short count in its place", "pinned-stays", func(s *sample) { s.views[0].Period, s.fail(read).Err = second(-16), errShortRead.Error() }},
		{"an error before then", "pinned-stays", func(s *sample) { s.views[0].Period = second(-14); s.fail(read) }},
		{"an acknowledged snapshot is lost", "applied-stays", func(s *sample) { s.note(event{Kind: applied, At: second(5), Number: 3}) }},
		{"a second seed", "no-starting-over", func(s *sample) { s.note(event{Kind: startedOver}) }},
		{"a second seed of wiped catalog nodes", "", func(s *sample) { s.wipeCatalogs(event{Who: "catalog-0", At: second(6)}) }},
		{"a scan beside wiped catalog nodes", "no-starting-over", func(s *sample) { s.wipeCatalogs(event{Who: "source", At: second(6)}) }},
		{"a seed long after they were wiped", "no-starting-over", func(s *sample) { s.wipeCatalogs(event{Who: "catalog-0", At: second(40)}) }},
		{"an error after they were wiped", "pinned-stays", func(s *sample) { s.wipeCatalogs(event{Who: "catalog-0", At: second(6)}); s.fail(read) }},
		{"a crowd waits for a bad parent", "hints-only", func(s *sample) { s.note(event{Kind: heldUp}) }},
		{"a latecomer waits for its parents", "hints-only", func(s *sample) { s.waitBehindParents(parentsDelay + time.Second) }},
		{"a latecomer leaves its parents in time", "", func(s *sample) { s.waitBehindParents(parentsDelay) }},
		{"status overlooks a dead store", "true-status", func(s *sample) { s.note(event{Kind: misreported}) }},
		{"a kept file stays cold", "kept-stays", func(s *sample) { s.note(event{Kind: unkept}) }},
		{"a crowd gets other bytes", "right-bytes", func(s *sample) { s.views[0].Crowd = true; s.first(read).Answer.Sum++ }},
		{"an error beside a bad parent", "pinned-stays", func(s *sample) {
			s.views[0].Crowd = true
			s.fail(read)
			s.note(event{Kind: faultDone, What: "bad-parent", Who: "worker-0", At: second(4), Until: second(6)})
		}},
		{"a user ends another's pin", "users-apart", func(s *sample) { s.note(event{Kind: intruded}) }},
		{"a hydrated read times out beside abandoned ones", "users-apart", func(s *sample) {
			s.views[0].Bystander, s.views[0].Timeout = true, time.Second
			s.fail(read).Millis = 1000
		}},
		{"no view beside abandoned reads", "users-apart", func(s *sample) { v := s.addView(0); v.Bystander, v.Err = true, "timed out" }},
		{"a feed was used", "", func(s *sample) { s.use(byWorkers, byWorkers, leastBytes) }},
		{"a feed was hardly used", "enough-load", func(s *sample) { s.use(byWorkers, byWorkers, leastBytes-1) }},
		{"lists were used only without look-ahead", "enough-load", func(s *sample) {
			s.use(pathOf(byList, &viewEntry{LookAhead: true}), pathOf(byList, &viewEntry{}), leastBytes)
		}},
		{"a hydrated file is lost", "hydrated-stays", func(s *sample) { s.views[0].Hydrated = true; s.fail(read) }},
		{"no listing with the link cut", "browses-offline", func(s *sample) { s.views[0].Offline = true; s.fail(list) }},
		{"no new pin with the link cut", "browses-offline", func(s *sample) { v := s.addView(0); v.Offline, v.Err = true, "timed out" }},
		{"an error without a cause", "pinned-stays", func(s *sample) { s.fail(read) }},
		{"an error under a broken hold", "", func(s *sample) { s.failRead(true); s.note(event{Kind: holdBroken, At: second(4), Number: 1}) }},
		{"an unchanged file is lost with a hold", "pinned-stays", func(s *sample) { s.failRead(false); s.note(event{Kind: holdBroken, At: second(4), Number: 1}) }},
		{"an error before the hold broke", "pinned-stays", func(s *sample) { s.failRead(true); s.note(event{Kind: holdBroken, At: second(7), Number: 1}) }},
		{"no listing under a broken hold", "pinned-stays", func(s *sample) { s.fail(list); s.note(event{Kind: holdBroken, At: second(4), Number: 1}) }},
		{"a timeout", "", func(s *sample) { s.views[0].Timeout = time.Second; s.fail(read).Millis = 1000 }},
		{"another error after the timeout", "pinned-stays", func(s *sample) {
			c := s.fail(read)
			s.views[0].Timeout, c.Millis, c.Err = time.Second, 1000, "stale file handle"
		}},
		{"an error well within the timeout", "pinned-stays", func(s *sample) { s.views[0].Timeout = time.Second; s.fail(read) }},
		{"an error beside a timeout on the same file", "pinned-stays", func(s *sample) {
			s.views[0].Timeout = time.Second
			timedOut := s.fail(read)
			timedOut.Millis, s.fail(read).Question = 1000, timedOut.Question
		}},
		{"a long wait that a fault explains", "", func(s *sample) { s.stall(second(290)) }},
		{"a long wait after the last fault", "recovers", func(s *sample) { s.stall(second(10)) }},
		{"an error on a wiped worker", "", func(s *sample) {
			s.fail(stat)
			s.note(event{Kind: faultDone, What: wipeWorker, Who: "worker-0", At: second(4), Until: second(6)})
		}},
		{"an error on the other worker", "pinned-stays", func(s *sample) {
			s.fail(stat)
			s.note(event{Kind: faultDone, What: wipeWorker, Who: "worker-1", At: second(4), Until: second(6)})
		}},
		{"a mount fails while its agent is dead", "", func(s *sample) { s.refuse("worker-0") }},
		{"a mount fails while another agent is dead", "jobs-start", func(s *sample) { s.refuse("worker-1") }},
		{"a mount fails while its agent is restarted", "", func(s *sample) {
			s.refuse("worker-1")
			s.note(event{Kind: faultDone, What: restartAgent, Who: "worker-0", At: second(49), Until: second(52)})
		}},
		{"a mount fails beside a damaged cache, before the restart", "jobs-start", func(s *sample) {
			s.refuse("worker-1")
			s.note(event{Kind: faultDone, What: damagedCache, Who: "worker-0", At: second(45), Until: second(60)})
			s.note(event{Kind: faultDone, What: restartAgent, Who: "worker-0", At: second(58), Until: second(60)})
		}},
		{"a view times out as it opens", "jobs-start", func(s *sample) { s.refuse("worker-1"); s.views[4].Timeout = time.Second }},
		{"the library fails to open, without a lab", "jobs-start", func(s *sample) { s.addView(0).Err = "refused" }},
		{"a mount fails where no lab watches its agent", "", func(s *sample) { v := s.addView(0); v.Mount, v.Err = true, "refused" }},
		{"a crash", "no-crash", func(s *sample) { s.note(event{Kind: crashed}) }},
		{"a client never finishes", "recovers", func(s *sample) { s.note(event{Kind: clientStarted, Who: "worker-0/1"}) }},
		{"a run ends at its first violation", "hints-only", func(s *sample) {
			s.events = []event{{Kind: faultPlanned, What: kill}, {Kind: heldUp}, {Kind: givenUp}}
		}},
		{"the lab stays broken", "recovers", func(s *sample) { s.note(event{Kind: stuck}) }},
		{"a hold stays", "no-leak", func(s *sample) { s.note(event{Kind: leaked}) }},
		{"a fault never happened", "enough-load", func(s *sample) { s.note(event{Kind: faultPlanned, What: "kill"}) }},
		{"too few calls", "enough-load", func(s *sample) { s.calls[2].Calls, s.calls[3].Calls = nil, nil }},
	} {
		failing[c.fails] = true
		t.Run(c.what, func(t *testing.T) {
			t.Parallel()
			s := newSample(t)
			c.spoil(s)
			report, err := Judge([]string{s.write(t)}, s.truth, 0)
			require.NoError(t, err)
			for _, verdict := range report.Checks {
				require.Equal(t, verdict.Name == c.fails, verdict.Violations > 0, "%+v", verdict)
			}
			require.Equal(t, c.fails == "", report.Passed)
		})
	}
	for _, p := range promises {
		require.True(t, failing[p.name], "no case fails %s", p.name)
	}
}

// addView adds a late view with a pin of its own, and one call.
func (s *sample) addView(number uint64) *viewEntry {
	v := &viewEntry{ID: uuid.New(), Began: second(50), Opened: second(51), Number: number, Snapshot: s.views[3].Snapshot}
	s.views, s.calls = append(s.views, v), append(s.calls, &calls{View: v.ID, Calls: s.calls[3].Calls[:1]})
	return v
}

// joinLate makes the first view a late one of a pin that no other has.
func (s *sample) joinLate(period time.Time) {
	v := s.views[0]
	v.Pin, v.Period, v.Began, v.Opened = "shared", period, second(50), second(51)
}

func TestAViewOfTheWrongSnapshotIsCaught(t *testing.T) {
	s := newSample(t)
	s.calls[0].Calls = s.calls[1].Calls
	report, err := Judge([]string{s.write(t)}, s.truth, 0)
	require.NoError(t, err)
	require.Positive(t, report.Checks[0].Violations)
	require.Positive(t, report.Checks[1].Violations)
}

func TestARecordThatStopsEarlyIsJudgedUpToThere(t *testing.T) {
	s := newSample(t)
	s.first(read).Answer.Sum++
	path := s.write(t)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()/2))
	report, err := Judge([]string{path}, s.truth, 0)
	require.NoError(t, err)
	require.Equal(t, []string{path}, report.CutShort)
	require.Equal(t, 1, report.Checks[1].Violations)

	require.NoError(t, os.WriteFile(path, []byte("farsnap check record 2\n"), 0o600))
	_, err = Judge([]string{path}, s.truth, 0)
	require.ErrorContains(t, err, "not a record that this release reads")
}

func FuzzRecord(f *testing.F) {
	s := newSample(f)
	for _, c := range s.calls {
		c.Calls = c.Calls[:5]
	}
	whole, err := os.ReadFile(s.write(f))
	require.NoError(f, err)
	f.Add(whole)
	f.Add(whole[:len(whole)/2])
	f.Add([]byte(recordMagic + "junk"))
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "record")
		require.NoError(t, os.WriteFile(path, data, 0o600))
		if report, err := Judge([]string{path}, s.truth, 0); err == nil {
			require.False(t, report.Passed, "so few calls prove nothing")
		}
	})
}

func TestASurveyAnswersAsItsTreeDoes(t *testing.T) {
	top := t.TempDir()
	require.NoError(t, os.Mkdir(top+"/d", 0o755))
	require.NoError(t, os.WriteFile(top+"/d/f", make([]byte, pieceSize+1), 0o644))
	require.NoError(t, os.Symlink("d", top+"/l"))
	all, err := survey(directory(top))
	require.NoError(t, err)
	lengths := map[question]int64{}
	for _, c := range all.Calls {
		lengths[c.Question] = c.Answer.Length
	}
	require.Len(t, lengths, 8)
	require.Subset(t, lengths, map[question]int64{{list, ".", 0}: 2, {stat, "l", 0}: 1, {read, "d/f", 0}: pieceSize, {read, "d/f", 1}: 1})
	children, err := directory(top).list(".")
	require.NoError(t, err)
	require.Equal(t, []child{{"d", fs.ModeDir}, {"l", fs.ModeSymlink}}, children)
}

func TestTheReportNamesTheFaultsThatTheLongestCallMet(t *testing.T) {
	s := newSample(t)
	slow := s.first(read)
	slow.Millis, slow.At = 4000, second(9).UnixNano()
	s.events = append(s.events,
		event{Kind: faultDone, What: "kill", Who: "source", At: second(1), Until: second(2)},
		event{Kind: faultDone, What: "pause", Who: "store-0", At: second(4), Until: second(8)})
	report, err := Judge([]string{s.write(t)}, s.truth, 0)
	require.NoError(t, err)
	require.Equal(t, []string{"pause of store-0, -1.0 to 3.0 s"}, report.LongestFaults)
}

package slurm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv/frozen"
)

// A running job's later steps read what an earlier release's prolog left.
func TestFrozen(t *testing.T) {
	sample := map[string]record{
		"1": {Pin: new("named"), Subtree: []byte("projects/\xff"), Own: "slurm/1001/cluster/1"},
		"2": {Pin: new(""), Own: "slurm/1001/cluster/2"},
		"3": {Own: "slurm/1001/cluster/3.4"},
		"4": {Pin: new(""), LookAhead: true, MaxAge: "30m", Submission: 1_800_000_000, Own: "slurm/1001/cluster/4"},
		"5": {Pin: new(""), Writable: writable{Dir: []byte("/home/\xff"), Size: "1GiB", Rebase: true}, Own: "slurm/1001/cluster/5"},
		"6": {Pin: new(""), Writable: writable{Dir: []byte("/home")}, Own: "slurm/1001/cluster/6", Run: "slurm/1001/cluster/6 6 0 1"},
		"7": {Pin: new(""), Writable: writable{Dir: []byte("/dev/null"), EachNode: true}, Own: "slurm/1001/cluster/7", Results: jobResults{
			Lines: []byte("/data/out=/\xff\n/data/logs"), Roll: "7-1800000000", Node: "w1", Inodes: []uint64{1 << 63, 0}, Shown: true,
		}},
	}
	in := func(dir string) *config.Config { return &config.Config{Agent: &config.Agent{Dir: dir}} }
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			for job, r := range sample {
				require.NoError(t, r.save(in(dir), job))
			}
		},
		Read: func(t *testing.T, dir string) error {
			formatOne := durable.Load(recordPath(in(dir), "1", live), 1, &record{}) == nil
			beforeThree := durable.LoadSince(recordPath(in(dir), "1", live), 1, 2, &record{}) == nil
			beforeFour := durable.LoadSince(recordPath(in(dir), "1", live), 1, 3, &record{}) == nil
			beforeFive := durable.LoadSince(recordPath(in(dir), "1", live), 1, 4, &record{}) == nil
			for job, want := range sample {
				if formatOne && want.Submission != 0 || beforeThree && want.Writable.Rebase || beforeFour && want.Run != "" || beforeFive && want.Writable.EachNode {
					continue
				}
				got, err := (&step{job: job, alloc: true}).record(t.Context(), in(dir))
				if err != nil {
					return err
				}
				require.Equal(t, want, got)
			}
			return nil
		},
		Supersede: frozen.StateFile("slurm/1.json", recordFormat),
	}.Test(t)
}

// A requeued job has the note that an earlier release left.
func TestFrozenComment(t *testing.T) {
	found, err := parseSubmitted("7 7 1 1800000900 grant 17,farsnap:submitted=1800000000,farsnap:lost-view \n", "7", 0)
	require.NoError(t, err)
	require.Equal(t, submitted{unix: 1_800_000_000, known: true}, found)
}

// A queued job has the notes and the rule that an earlier release's sweep left.
func TestFrozenQueuedJob(t *testing.T) {
	const notes = "grant 17,farsnap:fresh=12,farsnap:fresh_2=34"
	require.Equal(t, []uint64{12, 34, 0}, []uint64{markedFresh(notes, 0), markedFresh(notes, 1), markedFresh(notes, 2)})
	require.Equal(t, []string{"farsnap:warmed", "farsnap:cold", "farsnap:tended", "farsnap:stale"}, []string{warmedMark, coldMark, tendedMark, staleMark})

	env := map[string]string{seenVariable: "1", "SLURM_FARSNAP_WARM": "sets/a\nsets/b*"}
	require.Equal(t, "slurm-inputs/cluster/b63e325bb316cfba", string(inputOf("cluster", &tended{uid: 1001, env: env}).GetName()))
}

package slurm

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const sampleQueue = `7 1000 kestrel 7 N/A N/A 0 RUNNING
9 1000 kestrel 8 1 N/A 1 COMPLETING
8 1000 kestrel 8 2-4%1 N/A 0 PENDING 4294901759 -5 JobHeldUser and more
10 5 kestrel 10 N/A 10 2 RUNNING
11 5 kestrel 11 N/A 10 2 RUNNING
`

func TestParseQueue(t *testing.T) {
	queue, err := parseQueue(sampleQueue)
	require.NoError(t, err)
	assert.Equal(t, map[string]queued{
		"7":  {"slurm/1000/kestrel/7", 1000, 7, "7", 0, "RUNNING", false, false, standing{}},
		"9":  {"slurm/1000/kestrel/8", 1000, 8, "8_1", 1, "COMPLETING", true, false, standing{}},
		"8":  {"slurm/1000/kestrel/8", 1000, 8, "8_2-4%1", 0, "PENDING", true, false, standing{4294901759, -5, "JobHeldUser"}},
		"10": {"slurm/5/kestrel/10", 5, 10, "10", 2, "RUNNING", false, true, standing{}},
		"11": {"slurm/5/kestrel/10", 5, 10, "11", 2, "RUNNING", false, false, standing{}},
	}, queue)

	_, err = parseQueue(sampleQueue + "12 1000 kes")
	assert.ErrorContains(t, err, "can't read")
}

func TestOnlyThisClustersPinsAreSwept(t *testing.T) {
	assert.True(t, isJobPin("slurm/1000/kestrel/7", "kestrel"))
	assert.True(t, isJobPin("slurm/1000/kestrel/7.0", "kestrel"))
	for _, name := range []string{"", "slurm/1000/kestrel/7.", "slurm/1000/kestrel/7.1.2", "job-7", "slurm/1000/kestrel2/7", "slurm/1000/kestrel/7b", "slurm/1000/kestrel/07", "slurm/1000/mine"} {
		assert.False(t, isJobPin(name, "kestrel"), name)
	}
}

func FuzzParseQueue(f *testing.F) {
	f.Add(sampleQueue)
	f.Fuzz(func(t *testing.T, output string) {
		queue, _ := parseQueue(output)
		for _, job := range queue {
			assert.True(t, strings.HasPrefix(job.pin, "slurm/"))
		}
	})
}

// Whatever a user puts in a variable, the step stays theirs.
func FuzzReadStep(f *testing.F) {
	f.Add("x\nuid=0")
	f.Add("=gid=0")
	f.Fuzz(func(t *testing.T, value string) {
		value, _, _ = strings.Cut(value, "\x00") // as in C
		s, err := readStep(strings.NewReader("hook=step\x00job=7\x00alloc=1\x00batch=1\x00pid=2\x00uid=5\x00gid=6\x00" + pinVariable + "=" + value + "\x00"))
		require.NoError(t, err)
		assert.Equal(t, map[string]string{pinVariable: value}, s.env)
		assert.EqualValues(t, 5, s.borrower.Uid)
		assert.Equal(t, []uint32{6}, s.borrower.Gids)
	})
}

func TestAPrologKnowsTheSubmissionWithAnyPlugIn(t *testing.T) {
	t.Setenv("SPANK_FARSNAP_SUBMISSION", "100")
	s, err := readStep(strings.NewReader("hook=prolog\x00job=7\x00"))
	require.NoError(t, err)
	assert.EqualValues(t, 100, s.submitted.Submission)
}

func TestTheTopOfTheTreeIsASubtreeThatWasAskedFor(t *testing.T) {
	for given, want := range map[string]string{"": "", "/data": "/", "/data/": "/", "/data/a": "/a", "/database": "/database", "/data/a\nb": "/a\x00b"} {
		assert.Equal(t, want, string(subtreesOf(given, "/data/")), given)
	}
}

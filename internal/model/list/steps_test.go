package list

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var sample = []Step{
	{Path: "env/lib/os.py", Looks: []Look{{Path: "env/lib", Listed: true}, {Path: "env/lib/os.so"}}},
	{},
	{Path: "env/lib/\xff\n.so", Block: 4000},
	{Path: "a", Looks: []Look{{Listed: true}}},
}

func TestStepsComeBackAsTheyWere(t *testing.T) {
	steps, err := UnpackSteps(PackSteps(sample), len(sample))
	require.NoError(t, err)
	require.Equal(t, sample, steps)
	require.Empty(t, PackSteps(make([]Step, 100)))
}

func TestStepsPastALimitAreRefused(t *testing.T) {
	for _, steps := range [][]Step{
		sample[:1], sample[:3],
		{{}, {Path: strings.Repeat("x", MaxPathBytes+1)}},
		{{}, {Path: "x", Looks: slices.Repeat([]Look{{Path: "y"}}, MaxLooks+1)}},
	} {
		_, err := UnpackSteps(PackSteps(steps), 2)
		require.ErrorIs(t, err, ErrBadSteps)
	}
}

func FuzzSteps(f *testing.F) {
	records, _ := decompress(PackSteps(sample))
	f.Add(records, uint8(len(sample)))
	f.Fuzz(func(t *testing.T, records []byte, n uint8) {
		if steps, err := UnpackSteps(compress(records), int(n)); err == nil {
			_, err = UnpackSteps(PackSteps(steps), int(n))
			require.NoError(t, err)
		}
	})
}

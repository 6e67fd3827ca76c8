package source

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyARoundThatGetsNowhereIsAProblem(t *testing.T) {
	for name, test := range map[string]struct {
		activity       string
		worked         time.Duration
		files          int64
		walks, problem bool
	}{
		"hung":                 {activity: taking, problem: true},
		"hung after a walk":    {activity: folding, walks: true, problem: true},
		"walking":              {activity: taking, walks: true},
		"scanning":             {activity: scanning, files: 1},
		"sorting a long scan":  {activity: scanning, worked: time.Hour},
		"waiting for the site": {activity: waiting},
	} {
		st := stall{began: time.Now()}
		assert.NoError(t, st.note(st.began.Add(test.worked), test.activity, 0, test.walks, 5*time.Minute), name)
		err := st.note(st.began.Add(test.worked+time.Hour), test.activity, test.files, test.walks, 5*time.Minute)
		assert.Equal(t, test.problem, err != nil, name)
	}
}

func TestASlowRoundIsNamed(t *testing.T) {
	loop := loopState{activity: folding, began: time.Now()}
	assert.Empty(t, loop.slowNotes(loop.began.Add(time.Minute), 2*time.Minute))
	assert.Contains(t, loop.slowNotes(loop.began.Add(3*time.Minute), 2*time.Minute)[0], "3m0s")
	assert.Empty(t, new(loopState).slowNotes(time.Now(), time.Minute))
}

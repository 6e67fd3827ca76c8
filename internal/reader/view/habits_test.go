package view

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/list"
)

func TestAHabitLastsWhileTheJobKeepsToIt(t *testing.T) {
	var hs habits
	open := func(files int, tried string) {
		for i := range files {
			module := fmt.Sprint("lib/M", i)
			hs.learn([]list.Step{{Path: module + ".py", Looks: []list.Look{{Path: module + tried}, {Path: fmt.Sprint("other/M", i)}}}})
		}
	}
	open(leastHabit-1, ".so")
	assert.Empty(t, hs.usual())
	open(1, ".so")
	require.Len(t, hs.usual(), 1)
	tried, fits := hs.usual()[0].apply("a/b.py")
	assert.Equal(t, []any{"a/b.so", true}, []any{tried, fits})
	_, fits = hs.usual()[0].apply("a/b.txt")
	assert.False(t, fits)
	open(habitFiles, "/__init__.py")
	assert.Empty(t, hs.usual())
}

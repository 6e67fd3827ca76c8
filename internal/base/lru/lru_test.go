package lru

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSizedCountsWhatItHoldsAndTrimsTheOldest(t *testing.T) {
	s := NewSized[string](func(size int64) int64 { return size })
	s.Add("a", 1)
	s.Add("b", 20)
	s.Add("c", 300)
	s.Add("d", 4000)
	s.Add("b", 50)
	s.Remove("d")
	assert.EqualValues(t, 351, s.Bytes())

	s.Get("a")
	s.Trim(351)
	assert.Equal(t, []string{"c", "b", "a"}, s.Keys())
	s.Trim(350)
	assert.Equal(t, []string{"b", "a"}, s.Keys())
	s.Trim(-1)
	assert.Zero(t, s.Len())
	assert.Zero(t, s.Bytes())
}

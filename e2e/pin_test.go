package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPinSaysWhatItDid(t *testing.T) {
	s := newSite(t)
	s.up()
	assert.Contains(t, s.Run("worker-0", "pin", "job"), "was made")
	assert.Contains(t, s.Run("worker-0", "pin", "job"), "was joined")
	assert.Contains(t, s.Run("worker-0", "pin", "job", "--claim", "1"), "was claimed")
	var pin struct{ Outcome string }
	s.RunJSON(&pin, "worker-0", "pin", "job", "--claim", "1")
	assert.Equal(t, "claimed", pin.Outcome)
	s.Run("worker-0", "unpin", "job")
	assert.Contains(t, s.Run("worker-0", "pin", "job"), "began afresh")
}

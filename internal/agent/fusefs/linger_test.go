package fusefs

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestQuiet(t *testing.T) {
	assert.True(t, quiet("44.78 59.72 63.45 2/1234 5678\n", 8))
	assert.False(t, quiet("0.00 0.00 0.00 3/1234 5678\n", 8))
	assert.False(t, quiet("0.00 0.00 0.00 1/1234 5678\n", 1), "the job needs the only core")
	assert.False(t, quiet("", 8))
}

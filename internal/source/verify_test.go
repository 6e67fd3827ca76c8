package source_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestVerifyAtAReaderSaysThatItIsOne(t *testing.T) {
	t.Parallel()
	c := newTeam(t, 1)
	c.awaitBothKnown()
	assert.Contains(t, c.said("reader-0", "verify"), "only serves reads")
}

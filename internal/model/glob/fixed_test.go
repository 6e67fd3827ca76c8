package glob

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFixMarksTheLastPlainNameThatLooksLikeAPattern(t *testing.T) {
	for plain, want := range []string{"/a/[id]/b/*", "/a/[id]/b/*", "/a/[id]//b/*", "/a/[id]//b/*", "/a/[id]/b/*//", "/a/[id]/b/*//"} {
		assert.Equal(t, want, Fix("/a/[id]/b/*", plain))
	}
}

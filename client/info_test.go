package client

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/tree"
)

func TestChangingAnAttrChangesNoOther(t *testing.T) {
	cached := Attr{Xattrs: []tree.Xattr{{Name: "user.a", Value: "b"}}}
	(&info{attr: cached}).Sys().(*Attr).Xattrs[0].Value = "changed"
	assert.Equal(t, "b", cached.Xattrs[0].Value)
}

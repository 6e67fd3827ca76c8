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

func TestACoveredFilesEntryHasNoInfo(t *testing.T) {
	covered := &info{attr: Attr{Mode: 0o100644}}
	covered.attr.SetGap(true)
	_, err := covered.Info()
	assert.ErrorContains(t, err, "a mount covers")
}

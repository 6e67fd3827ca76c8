// Package twins tells a layer the other names of a hard-linked file that its job changes.
//
// overlayfs shows the change under all names, but its upper directory has only those that the job has used. A kept directory
// must get them all, also when the view has gone. So the view adds an xattr with the names, which overlayfs copies with the file.
package twins

import (
	"encoding/json"

	"github.com/klauspost/compress/s2"
)

const (
	// Xattr has an encoded List. Only root can read it.
	Xattr = "trusted.farsnap.twins1"
	// MaxSize is the kernel's limit on a value.
	MaxSize = 64 << 10
)

// List has a file's paths in the view, and the directories above them but for the top, parents first.
type List struct {
	Paths [][]byte `json:"paths"`
	Dirs  []Dir    `json:"dirs,omitempty"`
}

// Dir has what a copy of a directory keeps.
type Dir struct {
	Path    []byte `json:"path"`
	Mode    uint32 `json:"mode"`
	UID     uint32 `json:"uid"`
	GID     uint32 `json:"gid"`
	Seconds int64  `json:"mtime"`
	Nanos   uint32 `json:"mtime_nanos"`
	ACL     []byte `json:"acl,omitempty"`
	Default []byte `json:"default,omitempty"`
}

// Encode returns the value of Xattr, which may be over MaxSize.
func (l List) Encode() []byte {
	text, _ := json.Marshal(l) // Bytes and numbers always encode.
	return s2.EncodeSnappy(nil, text)
}

// Decode is the inverse of Encode.
func Decode(value []byte) (l List, _ error) {
	text, err := s2.Decode(nil, value)
	if err != nil {
		return l, err
	}
	err = json.Unmarshal(text, &l)
	return l, err
}

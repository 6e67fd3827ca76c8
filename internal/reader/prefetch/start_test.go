package prefetch

import (
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/tree"
)

func TestAProgramLiesWhereItsJobBegan(t *testing.T) {
	var names []string
	number := func(name string) tree.Ino {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
		return tree.Ino(slices.Index(names, name))
	}
	around := func(dir tree.Ino) []tree.Ino {
		dirs := []tree.Ino{dir}
		for name := names[dir]; name != "."; name = path.Dir(name) {
			dirs = append(dirs, number(path.Dir(name)))
		}
		return dirs
	}
	var s Start
	for _, dir := range []string{"env/bin", "env/lib/a", "env/lib/a/tests", "env/lib/b", "env/lib/a", "env/lib/c/deep", "work/code"} {
		s.Read(number(dir))
	}
	program := s.Program(around)
	for dir, has := range map[string]bool{"env": true, "env/lib/a": true, "env/lib/late/part": true, "work/code": true, "work/images": false, "data/train": false} {
		assert.Equal(t, has, program.Has(around(number(dir))), dir)
	}
}

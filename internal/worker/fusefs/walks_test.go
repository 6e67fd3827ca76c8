package fusefs

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/model/tree"
)

func TestFrozen(t *testing.T) {
	sample := walk{who: reader{"70", "262 0xffffff9c\n"}, awaited: tree.Link{Parent: 5}}
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			u := &unlocker{file: dir + "/view.walks", sentBack: map[thread]walk{77: sample}}
			require.NoError(t, u.save(nil, nil))
		},
		Read: func(t *testing.T, dir string) error {
			f := &FS{}
			if f.KeepWalks(dir + "/view.walks"); !f.unlocker.informed {
				return errors.New("its format is unknown")
			}
			require.Equal(t, sample.who, f.unlocker.sentBack[77].who)
			require.Equal(t, sample.awaited, f.unlocker.sentBack[77].awaited)
			return nil
		},
	}.Test(t)
}

package source

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

func TestOnlyDamageThatLastsInASnapshotInSightIsAnError(t *testing.T) {
	c, err := catalog.Open(t.TempDir(), catalog.Options{})
	require.NoError(t, err)
	defer c.Close()
	snapshot, later := tree.Snapshot{Number: 1, UUID: uuid.New()}, time.Now().Add(time.Hour)
	for name, test := range map[string]struct {
		err   error
		known *readable
		final bool
	}{
		"lasting":         {unix.EIO, &readable{seen: later}, true},
		"passing":         {unix.EIO, &readable{seen: time.Now()}, false},
		"not the disk's":  {unix.EMFILE, &readable{seen: later}, false},
		"of the snapshot": {unix.EIO, &readable{seen: later, doubts: map[uuid.UUID]error{snapshot.UUID: unix.EIO}}, false},
	} {
		s := &daemon{catalog: c}
		s.readable.Store(test.known)
		err := s.judge(tree.Stub{Ino: 5}, &readFailure{snapshot: snapshot, link: tree.Link{Name: "file"}, err: test.err})
		if test.final {
			assert.ErrorIs(t, err, driver.ErrUnreadable, name)
		} else {
			assert.NotErrorIs(t, err, driver.ErrUnreadable, name)
		}
	}
}

func TestOnlyASuccessEndsARunOfErrors(t *testing.T) {
	var d damage
	bad, sound, began := spot{tree.Stub{Ino: 5}, 0}, spot{tree.Stub{Ino: 5}, 1 << 20}, time.Now()
	d.note(bad, began)
	d.mend(sound)
	assert.Equal(t, began, d.note(bad, began.Add(3*time.Minute)), "a failing disk is slow to answer")
	d.mend(bad)
	again := began.Add(4 * time.Minute)
	assert.Equal(t, again, d.note(bad, again))
}

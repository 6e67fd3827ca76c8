package serve

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

func TestOnlyDamageThatLastsInASnapshotInSightIsAnError(t *testing.T) {
	snapshot, later := tree.Snapshot{Number: 1, UUID: uuid.New()}, time.Now().Add(time.Hour)
	for name, test := range map[string]struct {
		err   error
		known *Holds
		final bool
	}{
		"lasting":         {unix.EIO, &Holds{Seen: later}, true},
		"passing":         {unix.EIO, &Holds{Seen: time.Now()}, false},
		"not the disk's":  {unix.EMFILE, &Holds{Seen: later}, false},
		"of the snapshot": {unix.EIO, &Holds{Seen: later, Doubts: map[uuid.UUID]error{snapshot.UUID: unix.EIO}}, false},
	} {
		s := &Files{Index: everywhere{}}
		s.Update(test.known)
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
	d.note(bad, began, began)
	d.mend(sound)
	assert.Equal(t, began, d.note(bad, began, began.Add(3*time.Minute)), "a failing disk is slow to answer")
	d.mend(bad)
	again := began.Add(4 * time.Minute)
	assert.Equal(t, again, d.note(bad, again, again))
}

func TestTimeInWhichNobodyTriedIsNoTimeOfErrors(t *testing.T) {
	var d damage
	bad, now := spot{tree.Stub{Ino: 5}, 0}, time.Now()
	for range 1 + maxPauses {
		now = now.Add(time.Minute)
		assert.Equal(t, now, d.note(bad, now, now))
	}
	assert.Equal(t, now, d.note(bad, now.Add(time.Minute), now.Add(time.Minute)), "a read whose turns are far apart still fails")
}

// everywhere is an Index in which each snapshot has each stub.
type everywhere struct{}

func (everywhere) Find(_ tree.Snapshot, _ tree.Stub, use func(tree.Link, driver.Ref) error) error {
	return use(tree.Link{Name: "file"}, driver.Ref{})
}
func (everywhere) Path(_ tree.Snapshot, link tree.Link) string { return link.Name }
func (everywhere) Damaged() bool                               { return false }

package node_test

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/source"
	"farsnap/internal/source/driver"
)

// moved is a driver on a file system that lacks one hold.
type moved struct {
	*fileSystem
	lacks uuid.UUID
}

func (m moved) Home() string { return m.lacks.String() }

func (m moved) Held(ctx context.Context) ([]driver.Snapshot, error) {
	held, err := m.fileSystem.Held(ctx)
	return slices.DeleteFunc(held, func(h driver.Snapshot) bool { return h.UUID == m.lacks }), err
}

func TestAHoldOnAnEarlierFileSystemIsOutOfSightAndNotGone(t *testing.T) {
	t.Parallel()
	c := plan(t, options{})
	restart := func(lacks uuid.UUID) {
		stop(c.source)
		c.source.run = func(ctx context.Context) error {
			return source.Run(ctx, c.source.cfg, func(*config.Config, string, bool) (driver.Driver, error) { return moved{c.fs, lacks}, nil })
		}
		start(c.source)
	}
	restart(uuid.Nil)
	c.startDestination()
	j := c.pin("job")
	for range 2 {
		restart(j.uuid)
		c.snapshot()
		require.Contains(t, fmt.Sprint(c.report().Problems), "moved to another file system")
	}
	restart(uuid.Nil)
	j.readAll()

	restart(j.uuid)
	j.end()
	c.eventually(func(t *assert.CollectT) {
		assert.NotContains(t, fmt.Sprint(c.report().Problems), "moved to another file system")
	})
}

// scratched is a driver whose files can't be read in one snapshot.
type scratched struct {
	*fileSystem
	in uuid.UUID
}

type unreadable struct{ driver.Reader }

func (unreadable) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (s scratched) Open(ctx context.Context, id uuid.UUID, file driver.Ref) (driver.Reader, error) {
	r, err := s.fileSystem.Open(ctx, id, file)
	if err == nil && id == s.in {
		r = unreadable{r}
	}
	return r, err
}

func TestAReadThatFailsInOneHoldTriesTheNext(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	old := c.pin("old")
	stop(c.source)
	c.source.run = func(ctx context.Context) error {
		return source.Run(ctx, c.source.cfg, func(*config.Config, string, bool) (driver.Driver, error) { return scratched{c.fs, old.uuid}, nil })
	}
	start(c.source)
	c.snapshot()
	c.pin("new").readAll()
}

package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPinsAreEvacuatedWhileTheLedgerCannotBeWritten(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	old := c.pin("old")
	head := c.snapshot()
	c.link.Cut()
	stop(c.source)
	c.source.cfg.Source.HoldBudget = 1
	start(c.source)
	next := c.take(false) // It returns once the source has read its ledger.
	ledger := filepath.Join(c.source.dir, "ledger.json")
	require.NoError(t, os.Remove(ledger))
	require.NoError(t, os.Mkdir(ledger, 0o700))
	c.pin("another")
	c.link.Heal()
	c.awaitHeld(head.UUID, next.UUID)
	old.readAll()
}

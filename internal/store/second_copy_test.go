package store

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/lab/wan"
)

func TestASecondCopySaysAtOnceThatItWaitsForASilentStore(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	silent := r.plan()
	cable, err := wan.Listen("127.0.0.1:0", silent.cfg.Node.Listen, wan.Options{})
	require.NoError(t, err)
	defer cable.Close()
	silent.cfg.Node.Advertise = cable.Addr()
	silent.start()
	r.settle()
	pins, ids := []string{r.pin()}, r.ordered(files(40, 100), silent)[:1]
	r.read("job", ids)
	cable.Cut()

	ctx, cancel := context.WithTimeout(r.ctx, keepTimeout*9/10) // Only a call that waits for the store meets this.
	defer cancel()
	var why error
	_, err = Remote{r.worker}.Keep(ctx, Move{Pins: only(pins[0])}, ids, func(err error) { why = err; cancel() })
	require.Error(t, err, "one copy is too few")
	require.ErrorIs(t, why, errTooFew)
}

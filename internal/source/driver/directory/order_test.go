package directory

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/drivertest"
)

func TestOnlyANameThatIsKnownToBeNewerFollowsAnother(t *testing.T) {
	t.Parallel()
	const (
		noon    = "1772452800" // of 2026-03-02
		mounted = "n=%s; mkdir $n; mount -t tmpfs none $n; cp -a data/. $n; mount -o remount,ro $n"
	)
	for _, c := range []struct {
		how, first, next string
		want             error
	}{
		{publish, noon + ".5", "2025-03-02_1200", driver.ErrOlder},
		{publish, "2026-03-02_1300", noon, driver.ErrOlder},
		{publish, noon, "2026-03-02_1300", nil},
		{publish, noon, "2026-03-02", nil},
		{mounted, noon, "2026-03-02", errUnordered},
		{mounted, noon, "2026-03-02_0800+0000", driver.ErrOlder},
		{mounted, noon, "2026-03-02_1201+0000", nil},
		{mounted, noon, "2026-03-02_1300", errUnordered},
		{mounted, noon, "2026-03-03_1300", nil},
		{mounted, "2026-03-02_1200+0000", "2026-03-02_1300", errUnordered},
		{mounted, "2026-03-02_105", "2026-03-02_23", errUnordered},
		{mounted, "2026-03-02_1234", "2026-03-02_23", errUnordered},
		{mounted, "2026-03-02_105", "2026-03-03_7", nil},
		{mounted, "2026-03-02_22", "2026-03-02_23", nil},
		{mounted, "2026-03-02", "2026-03-02_0100", nil},
		{mounted, "2026-03-02_1405", "2026-03-02_141001", nil},
		{mounted, "2025-11-02_0130-0400", "2025-11-02_0115-0500", nil},
		{publish, "2025-11-02_01-30-00-0400", "2025-11-02_01-15-00-0500", nil},
		{mounted, "2025-11-02_0115-0500", "2025-11-02_0130-0400", driver.ErrOlder},
		{mounted, "2025-11-02_0115-0500", "2025-11-02_0130-0501", nil},
		{mounted + "; [ $n != snaps/a ] || publish $n", "a", "2025-03-02_1200", driver.ErrOlder},
	} {
		t.Run(c.first+" "+c.next, func(t *testing.T) {
			t.Parallel()
			s := mounting(t)
			h := drivertest.New(t, s.subject(""))
			s.shell("touch data/f; " + fmt.Sprintf(c.how, "snaps/"+c.first))
			requireAdopts(t, h, "f")
			s.shell(fmt.Sprintf(c.how, "snaps/"+c.next))
			_, err := h.Driver.Take(t.Context())
			require.Contains(t, fmt.Sprint(err), fmt.Sprint(c.want))
		})
	}
}

func TestALookThatAdoptsNothingTellsWhetherTheSiteHasMovedOn(t *testing.T) {
	t.Parallel()
	_, h := copying(t)
	a := h.Take()
	h.Restart(func() {})
	require.True(t, h.Driver.(driver.Previewer).IsCurrent(a.UUID))
	h.Advance()
	require.False(t, h.Driver.(driver.Previewer).IsCurrent(a.UUID))
	h.RequireHeld(a)
}

func TestKeptForBeginsAtTheEarliestTimeThatANameMayMean(t *testing.T) {
	t.Parallel()
	p, m := parsePattern("/snaps/*"), match{path: "/snaps/2026-03-02_1200"}
	noon := time.Date(2026, 3, 2, 12, 0, 0, 0, time.UTC)
	p.date(&m)
	m.made = noon.Add(8 * time.Hour) // as in Los Angeles
	require.Equal(t, noon, p.earliestMade(m, noon.Add(-time.Hour)))
	require.Equal(t, noon.Add(7*time.Hour), p.earliestMade(m, noon.Add(7*time.Hour)))
}

func TestAPublicationDoesNotSayWhenASnapshotWasTaken(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("touch data/f; cp -a data snaps/1")
	copied := time.Now()
	s.shell("publish snaps/1")
	taken, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	require.WithinRange(t, taken.Earliest, copied.Add(-time.Hour), copied)
}

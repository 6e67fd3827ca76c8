package source

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
)

func TestTheLaterDecisionCountsWhoeverBringsIt(t *testing.T) {
	const active, retired, resumed = "b@0011223344556677", "b@0011223344556677 #retired=5", "b@0011223344556677 #resumed=6"
	for _, c := range []struct {
		first, second, want string
	}{{active, retired, retired}, {retired, active, retired}, {retired, resumed, resumed}, {resumed, retired, resumed}} {
		s := &daemon{cfg: &config.Source{Dir: t.TempDir()}, ledger: &pb.SourceLedger{}}
		s.mu.Update(func() {
			s.hearRollLocked("a", &contact{}, []string{c.first}, false)
			s.hearRollLocked("b", &contact{}, []string{c.second}, c.first == retired)
		})
		restarted := &daemon{cfg: s.cfg, ledger: &pb.SourceLedger{}}
		require.NoError(t, restarted.loadRoll())
		assert.Equal(t, []string{c.want}, rollOf(restarted.ledger), c)
	}
}

func TestRetirementsDoNotOutgrowTheRoll(t *testing.T) {
	ledger := rollEntry{name: "live"}.enrol(&pb.SourceLedger{})
	for i := range uint64(2 * maxDestinations) {
		ledger = rollEntry{name: fmt.Sprint("old-", i), retired: true, decided: i}.enrol(ledger)
	}
	roll := rollOf(ledger)
	require.Len(t, roll, maxDestinations)
	assert.Equal(t, []string{"live", "old-127 #retired=127"}, roll[:2])
}

func TestASecondSiteKeepsItsNameWhenTheRollIsLost(t *testing.T) {
	s := &daemon{ledger: &pb.SourceLedger{}}
	second := rollEntry{name: "kestrel-0a1b2c3d", site: []byte("the second"), retired: true}
	roll := []string{rollEntry{name: "kestrel", site: []byte("the first")}.String(), second.String()}
	assert.Equal(t, second.name, s.nameLocked(&pb.SyncRequest{Destination: "kestrel", Site: second.site, Roll: roll}))
}

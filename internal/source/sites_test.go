package source

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/ledger"
)

func TestARenamedSiteGetsItsNewNameThoughTheOldEndsInADate(t *testing.T) {
	site := []byte("id")
	for had, want := range map[string]string{"east-20260301": "east", pb.SecondName("east", site): pb.SecondName("east", site)} {
		s := &daemon{ledger: ledger.Amend(&pb.SourceLedger{}, had, func(d *pb.DestinationLedger) { d.Site = site })}
		assert.Equal(t, want, s.nameLocked(&pb.SyncRequest{Destination: "east", Site: site}))
	}
}

func TestTwoSitesOfOneNameStayTwoAfterARestart(t *testing.T) {
	now, second := time.Now(), pb.SecondName("east", []byte("b"))
	a, b := &contact{calls: "east", met: now.Add(-time.Hour), heard: now.Add(-time.Minute)}, &contact{calls: "east", met: now.Add(-time.Second), heard: now}
	for _, wiped := range []bool{true, false} {
		s := &daemon{contacts: map[string]*contact{"east": a, second: b}}
		s.ledger = ledger.Amend(&pb.SourceLedger{}, "east", func(d *pb.DestinationLedger) { d.HasNamesake = s.hasNamesakeLocked(a) })
		delete(s.contacts, "east")
		assert.Equal(t, wiped, s.replacedLocked("east"))
		a.heard = now
	}
}

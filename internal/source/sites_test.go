package source

import (
	"testing"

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

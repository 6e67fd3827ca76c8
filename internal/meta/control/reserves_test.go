package control

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/pb"
)

func TestACatalogNodeIsAReserveOnlyWhereThereIsNoOtherStore(t *testing.T) {
	both, plain := &pb.Member{Name: "both", Address: "a"}, &pb.Member{Name: "plain", Address: "b"}
	site := &pb.Site{Catalogs: []*pb.Member{both}, Stores: []*pb.Member{both}}
	assert.Equal(t, []*pb.Member{both}, eligible(site, nil))
	site.Stores = append(site.Stores, plain)
	assert.Equal(t, []*pb.Member{plain}, eligible(site, nil))
	assert.Equal(t, []*pb.Member{plain, {Name: "both", Address: "a", Retiring: true}}, eligible(site, []string{"both"}))
}

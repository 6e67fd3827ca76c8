package doctor

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/boot"
	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
)

func TestPlacementIsJudged(t *testing.T) {
	for _, c := range []struct {
		others  string // as HOST[=MACHINE][/RACK]; the store that is examined is on host a
		accepts bool
		level   Level
		want    string
	}{
		{"", false, Warning, "no pin is evacuated"},
		{"", true, OK, "accepts one copy"},
		{"a", false, Warning, `all stores are on the machine "a"`},
		{"a b", false, OK, "3 stores are on 2 machines"},
		{"a a b", false, Warning, `"a" has 3 of the 4 stores`},
		{"a.example b", false, OK, "3 stores are on 2 machines"},
		{"a.example", false, Warning, "all stores are on the machine"},
		{"a=big b", false, OK, "3 stores are on 2 machines"},
		{"b=x b=y", false, OK, "3 stores are on 3 machines"},
		{"b/1 c/2", false, Warning, `"own" names no rack`},
	} {
		current, r := &pb.Site{Stores: []*pb.Member{{Name: "own", Address: "old:1"}}}, &Report{}
		for i, where := range strings.Fields(c.others) {
			host, rack, _ := strings.Cut(where, "/")
			host, machine, _ := strings.Cut(host, "=")
			kernel := host
			if host[0] == 'a' {
				kernel = boot.ID()
			}
			current.Stores = append(current.Stores, &pb.Member{Name: fmt.Sprint(i), Address: host + ":1", Machine: machine, Rack: rack, Boot: kernel})
		}
		r.placement(&config.Config{
			Destination: &config.Destination{AcceptOneCopy: c.accepts},
			Node:        &config.Node{Name: "own", Advertise: "a:2", Store: &config.Store{}},
		}, current)
		assertFinds(t, r, c.level, c.want)
	}
}

func TestASiteThatCannotBeReadIsNotTakenForOneStore(t *testing.T) {
	r := &Report{}
	r.placement(&config.Config{Destination: &config.Destination{}, Node: &config.Node{Name: "own", Store: &config.Store{}}}, nil)
	require.Empty(t, r.Findings)
}

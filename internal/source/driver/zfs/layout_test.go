package zfs

import (
	"slices"
	"strings"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
)

// surveyOf takes mounts as "DATASET PATH", in the order in which they were made, and datasets as
// "NAME MOUNTPOINT [CANMOUNT [EXCLUDE]]". Only directories with "private" in their names are closed.
func surveyOf(mounts []string, datasets ...string) (s survey) {
	s.table = []*mountinfo.Info{{ID: 1, Parent: 1, FSType: "ext4", Root: "/", Mountpoint: "/"}}
	for i, line := range mounts {
		source, at, _ := strings.Cut(line, " ")
		parent := s.table[0]
		for _, m := range s.table[1:] {
			if _, ok := inside(at, m.Mountpoint); ok && len(m.Mountpoint) >= len(parent.Mountpoint) {
				parent = m
			}
		}
		s.table = append(s.table, &mountinfo.Info{ID: i + 2, Parent: parent.ID, Minor: i + 2, FSType: "zfs", Root: "/", Source: source, Mountpoint: at})
	}
	for _, line := range datasets {
		f := append(strings.Fields(line), "on", "-")
		s.rows = append(s.rows, row{"name": f[0], "mountpoint": f[1], "canmount": f[2], excludeProperty: strings.Replace(f[3], "on", "-", 1)})
	}
	slices.SortFunc(s.rows, func(a, b row) int { return comparePaths(a["name"], b["name"]) })
	s.open = func(dir string) bool { return !strings.Contains(dir[strings.LastIndex(dir, "/"):], "private") }
	return s
}

// paths has "closed" for the name of a way that only root may take.
func (s survey) paths() map[string]string {
	got := map[string]string{}
	for _, ds := range s.arrange().datasets {
		got[ds.path] = map[bool]string{true: "closed", false: ds.name}[ds.closed]
	}
	return got
}

func TestArrange(t *testing.T) {
	require.Equal(t, map[string]string{"": "t", "a": "t/a", "a/legacy": "t/a/legacy", "group/b": "t/group/b", "x/y": "t/moved", "twin": "t/twin2", "now/here": "t/live"},
		surveyOf([]string{"t /t", "t/twin2 /t/twin", "t/live /bound", "t/live /t/now/here", "t/fstab /srv"},
			"t /t", "t/a /t/a", "t/a/legacy legacy", "t/group /t/group off", "t/group/b /t/group/b", "t/moved /t/x/y", "t/live /t/was/there",
			"t/twin1 /t/twin", "t/twin2 /t/twin", "t/top /t", "t/away /tx", "t/away/legacy legacy", "t/fstab legacy", "t/none none", "t/out /t/out on yes").paths())
	require.Equal(t, map[string]string{"": "t", "usr": "t/a"}, surveyOf(nil, "t /", "t/a /usr").paths())
}

func TestATopWithNoMountPointChangesNoChildsPlace(t *testing.T) {
	datasets := []string{"t legacy", "t/in legacy", "t/nowhere none", "t/elsewhere /srv/payroll", "t/alpha /srv/data/projects/alpha"}
	require.Equal(t, map[string]string{"": "t", "in": "t/in", "projects/alpha": "t/alpha"}, surveyOf([]string{"t /srv/data"}, datasets...).paths())

	// On a standby that has mounted nothing, only the last hold says which of those is inside.
	standby := surveyOf(nil, datasets...)
	standby.was = map[string]string{"t/alpha": "projects/alpha"}
	require.Equal(t, map[string]string{"": "t", "in": "t/in", "projects/alpha": "t/alpha"}, standby.paths())
	require.Equal(t, map[string]string{"": "t", "a": "t/a"}, surveyOf(nil, "t none", "t/a none", "t/a/b /elsewhere", "t/a/b/c none").paths())
}

// On a receiver, an equal transaction only says that two receives ended together.
func TestSnapshotsThatArriveTogetherAreReceived(t *testing.T) {
	received := func(events ...event) bool {
		r := &review{top: snapshot{object: 7, txg: 9}, born: map[uint64]bool{}}
		for _, e := range append(events, event{txg: 9, object: 7, kind: "snapshot", name: "/data@auto"}) {
			r.take(e)
		}
		return r.received()
	}
	arrival := func(name, snapshot string) event {
		return event{txg: 9, object: 20, kind: "finish receiving", name: name, detail: "snap=" + snapshot}
	}
	require.True(t, received(arrival("/data/%recv", "auto"), arrival("/data/child/%recv", "auto")))
	require.True(t, received(arrival("/data/child/%recv", "auto")))
	require.False(t, received(arrival("/data2/%recv", "auto"), arrival("/data/new", "other")))
}

func TestCoveredChildrenAreLeftOut(t *testing.T) {
	twins := []string{"t /t", "t/v1 /t/m", "t/v1/in /t/m/in", "t/v2 /t/m"}
	require.Equal(t, map[string]string{"": "t", "m": "t/v2"}, surveyOf([]string{"t /t", "t/v1 /t/m", "t/v1/in /t/m/in", "t/v2 /t/m"}, twins...).paths())
	require.Equal(t, map[string]string{"": "t", "m": "t/v1", "m/in": "t/v1/in"}, surveyOf([]string{"t /t", "t/v2 /t/m", "t/v1 /t/m", "t/v1/in /t/m/in"}, twins...).paths())
	require.Equal(t, map[string]string{"": "t", "m": "t/v2"}, surveyOf([]string{"t/v1 /t/m", "t/v1/in /t/m/in", "t/v2 /t/m"}, twins...).paths())
	require.Equal(t, map[string]string{"": "t", "a": "t/a"}, surveyOf([]string{"t /t", "t/b /t/a/b", "t/a /t/a"}, "t /t", "t/a /t/a", "t/b /t/a/b").paths())
	require.Equal(t, map[string]string{"": "t"}, surveyOf([]string{"t /t", "t/a /t/a", "other /t/a"}, "t /t", "t/a /t/a").paths())
}

func TestTheWayThroughWhatIsLeftOutOpensNothing(t *testing.T) {
	datasets := []string{"t /t", "t/private /t/private on yes", "t/private/a /t/private/a on off", "t/open /t/open on yes", "t/open/b /t/open/b on off", "t/c /t/tmp/private/c"}
	want := map[string]string{"": "t", "private": "closed", "private/a": "t/private/a", "open/b": "t/open/b", "tmp": "closed", "tmp/private/c": "t/c"}
	require.Equal(t, want, surveyOf([]string{
		"t /t", "t/private /t/private", "t/private/a /t/private/a", "t/open /t/open", "t/open/b /t/open/b", "other /t/tmp", "t/c /t/tmp/private/c",
	}, datasets...).paths())
	// Nothing shows the permissions of one that isn't mounted.
	want["open"] = "closed"
	delete(want, "tmp")
	require.Equal(t, want, surveyOf(nil, datasets...).paths())
	// Under a top that isn't mounted, the way is in the machine's own file system.
	require.Equal(t, map[string]string{"": "t", "private": "closed", "private/a": "t/a", "group/b": "t/b"},
		surveyOf([]string{"t/a /t/private/a", "t/b /t/group/b"}, "t /t off", "t/a /t/private/a", "t/b /t/group/b").paths())
}

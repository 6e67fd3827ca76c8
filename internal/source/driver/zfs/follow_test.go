package zfs

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
)

func following(t *testing.T, script string) *site {
	s := newSite(t, newPool(t), "")
	s.config.Follow = "auto*"
	s.shell(script)
	s.harness()
	return s
}

func TestFollowingShowsNoLaterArrangement(t *testing.T) {
	t.Parallel()
	s := following(t, "zfs create $D/a; zfs create $D/b; touch a/1 b/2; zfs create -o farsnap:exclude=on $D/scratch")
	n := 0
	snapshot := func() string { n++; return fmt.Sprintf("zfs snapshot -r $D@auto%d; ", n) }
	const next = "waits for the site's next snapshot"
	s.refuses(snapshot()+"zfs rename $D/a $D/c; zfs rename $D/b $D/a; zfs rename $D/c $D/b", next)
	s.refuses(snapshot()+"zfs set mountpoint=/$D/c $D/a", next)
	s.refuses(snapshot()+"zfs rename $D/b $P/away", next)
	s.refuses(snapshot()+"zfs rename $P/away $D/b", next)
	s.refuses(snapshot()+"zfs destroy -r $D/b", next)

	// What happens to datasets that are left out, or that came later, is no matter.
	require.Equal(t, "c c/2 scratch", namesOf(s.take(snapshot()+
		"zfs create $D/new; zfs rename $D/new $D/newer; zfs create $D/scratch/x; zfs destroy -r $D/scratch/x; zfs create -o mountpoint=/$D/c $D/over")))
	s.shell("zfs destroy $D/over; zfs rename -u $D/a $D/renamed")
	_, err := s.driver.Take(t.Context())
	require.ErrorIs(t, err, driver.ErrNothingNew)
}

func TestFollowingFindsMountPointsThatWereMoved(t *testing.T) {
	t.Parallel()
	s := following(t, "mkdir -p old/in new; zfs create -o mountpoint=/$D/old/in/data $D/1; zfs create -o mountpoint=/$D/new/data $D/2;"+
		"zfs create -o mountpoint=/$D/new/data/x/y $D/3; touch old/in/data/1 new/data/x/y/3")
	want := "new new/data new/data/x new/data/x/y new/data/x/y/3 old old/in old/in/data old/in/data/1"
	require.Equal(t, want, namesOf(s.take("zfs snapshot -r $D@auto1; mv new/data/x new/data/z; mv old/in tmp; mv new old/in; mv tmp new")))
	s.shell("mv new tmp; mv old/in new; mv tmp old/in; mv new/data/z new/data/x")
}

func TestFollowingRefusesReceivedChildren(t *testing.T) {
	t.Parallel()
	s := following(t, "zfs create $P/sender; zfs create $P/sender/child; touch /$P/sender/child/f; zfs snapshot -r $P/sender@auto0;"+
		"cd /; zfs destroy $D; zfs send -R $P/sender@auto0 | zfs receive -o readonly=on $D")
	s.refuses("", "taken together")
	// These are from one second, and often end in one transaction. The refusal mustn't depend on that.
	for n := 1; n <= 3; n++ {
		s.refuses(fmt.Sprintf(`zfs snapshot -r $P/sender@auto%d; for d in "" /child; do zfs send -i @auto%d $P/sender$d@auto%[1]d >/tmp/$P.${d#/}; done;`+
			`for d in "" /child; do zfs receive $D$d </tmp/$P.${d#/} & done; wait`, n, n-1), "as far as a received one can show")
	}
	require.Equal(t, "child child/f", namesOf(s.take("zfs snapshot -r $D@auto-local")))
}

func TestFollowingGoesOnWhileAChildArrives(t *testing.T) {
	t.Parallel()
	const start = "zfs send $P/sender@auto0 | head -c 300000 | zfs receive -s $D/new || true;"
	s := following(t, "zfs create $P/sender; head -c 600000 /dev/urandom >/$P/sender/f; zfs snapshot $P/sender@auto0; zfs create $D/old")
	require.Equal(t, "old", namesOf(s.take(start+"zfs snapshot -r $D@auto1")))
	require.Contains(t, s.driver.Notes()[0], "until they have been received")
	require.Equal(t, "old", namesOf(s.take("zfs snapshot -r $D@auto2; zfs send -t $(zfs get -Ho value receive_resume_token $D/new) | zfs receive $D/new")))
	require.Equal(t, "new new/f old", namesOf(s.take("zfs snapshot -r $D@auto3")))

	// Under a top that was received too, the child is a part of the same snapshot that has yet to come.
	s.refuses("cd /; zfs rename $D $P/aside; zfs send $P/sender@auto0 | zfs receive $D;"+start, "still being received")
}

func TestFollowingNeverGoesBackUnasked(t *testing.T) {
	t.Parallel()
	const seed = "cd /; zfs send $P/sender@auto1 | zfs receive -o readonly=on $D;"
	const catchUp = "zfs send -i @auto1 $P/sender@auto2 | zfs receive $D"
	s := following(t, "zfs create $P/sender; for n in 1 2; do touch /$P/sender/$n; zfs snapshot $P/sender@auto$n; sleep 1; done; cd /; zfs destroy $D;"+seed+catchUp)
	var published driver.Age
	s.driver.UseGuard(func() driver.Age { return published })
	require.Equal(t, "1 2", namesOf(s.take("")))
	published = s.requireHolds(1)[0].Age

	s.refuses("cd /; zfs rename $D $P/aside;"+seed, driver.ErrOlder.Error())
	require.Equal(t, "1 2", namesOf(s.take(catchUp)))
	published = s.requireHolds(2)[1].Age
	s.force("$D@auto2")
	s.refuses("zfs destroy $D@auto2", driver.ErrOlder.Error())
	published = driver.Age{}
	require.Equal(t, "1", namesOf(s.take("")))
}

// The history is a ring, which a small pool soon fills.
func TestFollowingOutlivesThePoolsHistory(t *testing.T) {
	t.Parallel()
	s := following(t, "zfs create $D/a; touch a/f; zfs snapshot -r $D@auto1")
	const fill = "v=$(head -c 8000 /dev/zero | tr '\\0' x); for n in $(seq 24); do zfs set a:a=$v$n a:b=$v$n a:c=$v$n a:d=$v$n a:e=$v$n a:f=$v$n $P; done;"
	s.refuses(fill, "history doesn't reach back")
	require.Equal(t, "a a/f", namesOf(s.take("zfs snapshot -r $D@auto2")))
	require.Equal(t, "a a/f", namesOf(s.take(fill+"zfs snapshot -r $D@auto3")))
	require.Equal(t, "a", namesOf(s.take("zfs snapshot -r $D@auto4; zfs set farsnap:exclude=on $D/a;"+fill)))
}

func TestFollowingGoesOnAfterThePoolIsRestored(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	s.config.Follow = "auto*"
	h := s.harness()
	const export, load = "cd /; until zpool export $P; do sleep 1; done; ", "; zpool import -d /tmp/$P.disks $P"
	h.Restart(func() {
		s.shell("touch 1; zfs snapshot $D@auto1; " + export + "cp /tmp/$P.disks/a /tmp/$P.image" + load)
	})
	require.Equal(t, "1 2", namesOf(s.take("sleep 1; for n in $(seq 60); do touch 2; zpool sync $P; done; zfs snapshot $D@auto2")))
	published := s.requireHolds(1)[0].Age
	h.Restart(func() { s.shell(export + "mv /tmp/$P.image /tmp/$P.disks/a" + load) })
	s.driver.UseGuard(func() driver.Age { return published })
	s.refuses("", driver.ErrOlder.Error())
	s.shell("touch 3; zfs snapshot $D@auto3")
	taken, err := s.driver.Take(t.Context())
	require.NoError(t, err)
	require.Less(t, taken.Age.Transaction, published.Transaction)
	require.False(t, taken.Age.Before(published))
}

func TestAnImageOfThePoolIsPublishedOnlyOnPurpose(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	s.config.Follow = "auto*"
	h := s.harness()
	var published driver.Age
	offline := func(command string) {
		h.Restart(func() {
			s.shell("cd /tmp; until zpool export $P; do sleep 1; done; " + command + "; zpool import -d /tmp/$P.disks $P")
		})
		s.driver.UseGuard(func() driver.Age { return published })
	}
	take := func(script string) driver.Snapshot {
		s.shell(script)
		taken, err := s.driver.Take(t.Context())
		require.NoError(t, err)
		published = taken.Age
		return taken
	}
	first := take("zfs snapshot $D@auto1")
	offline("cp $P.disks/a $P.early")
	s.shell("for n in $(seq 90); do touch 2; zpool sync $P; done; zfs snapshot $D@auto2")
	offline("cp $P.disks/a $P.late")
	second := take("true")

	offline("mv $P.early $P.disks/a")
	published = driver.Age{}
	again := take("true")
	require.NotEqual(t, first.UUID, again.UUID)
	require.Equal(t, first.Age.Rank, again.Age.Rank)
	require.Less(t, take("sleep 1; zfs snapshot $D@auto3").Age.Transaction, second.Age.Transaction)

	offline("mv $P.late $P.disks/a")
	s.refuses("", driver.ErrOlder.Error())
}

func TestADamagedHistoryStopsNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, newPool(t), "")
	h := s.harness()
	const fill = "v=$(head -c 8000 /dev/zero | tr '\\0' x); for n in 1 2 3 4 5 6 7; do zfs set a:a=$v$n a:b=$v$n $P; done;"
	require.Equal(t, "a a/f", namesOf(s.take("zfs create $D/a; touch a/f;"+fill)))
	h.Restart(func() {
		s.shell("zfs set a:a=DAMAGE-tHiS-bLoCk $P;" + fill + `cd /; until zpool export $P; do sleep 1; done
			for at in $(strings -t d /tmp/$P.disks/a | awk '/AGE-tHiS-bLo/ { print $1 }'); do echo damage | dd of=/tmp/$P.disks/a bs=1 seek=$at conv=notrunc; done
			zpool import -d /tmp/$P.disks $P; ! zpool history $P >/dev/null`)
	})
	s.requireHolds(1)
	require.Equal(t, "a a/f a/g", namesOf(s.take("touch a/g")))
}

func TestFollowingIgnoresWhatBecomesOfAShelter(t *testing.T) {
	t.Parallel()
	const shelter = "zfs create -o farsnap:exclude=on -o mountpoint=legacy $D/.farsnap-0123abcd; "
	s := following(t, "zfs create $D/a")
	require.Equal(t, "a", namesOf(s.take(shelter+"zfs snapshot $D@auto1 $D/a@auto1; zfs destroy $D/.farsnap-0123abcd")))
	require.Equal(t, "a", namesOf(s.take(shelter+"zfs snapshot $D@auto2 $D/a@auto2; zfs rename $D/.farsnap-0123abcd $D/recv-9-1; zfs destroy $D/recv-9-1")))
}

// `zfs receive -F` renames a busy child that the sender lacks, and destroys it once the snapshot is there.
func TestAChildThatAReceiveHasSetAsideIsInNoSnapshot(t *testing.T) {
	for _, received := range []bool{true, false} {
		r := &review{top: snapshot{txg: 7, object: 1}, born: map[uint64]bool{}}
		if received {
			r.take(event{kind: "finish receiving", txg: 7, object: 2, name: "/data/%recv", detail: "snap=s3"})
		}
		r.take(event{kind: "snapshot", txg: 7, object: 1, name: "/data@s3"})
		r.take(event{kind: "destroy", txg: 9, object: 3, name: "/data/recv-409-1"})
		require.Equal(t, received, r.change == "", r.change)
	}
}

func TestTheSitesNewestCanBeAdoptedAgain(t *testing.T) {
	t.Parallel()
	s := following(t, "touch f; zfs snapshot $D@auto1")
	first, err := s.driver.Take(t.Context())
	require.NoError(t, err)
	second, err := s.driver.TakeAgain(t.Context())
	require.NoError(t, err)
	require.NoError(t, s.driver.Release(t.Context(), first.UUID))
	require.Equal(t, "f", namesOf(s.scan(second)))
}

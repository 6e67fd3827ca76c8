package control

import (
	"context"
	"fmt"
	"strings"
	"time"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// A destination that starts from a backup with the newest head can't tell that from a
// long stop. It may have lost pins, of which only agents know that can't call just now.
// Those are on that head, or on the next if the source never heard that it was applied.
// So after any long stop it pins both, and lets them lapse.
const (
	// longStop is more than restarting the processes takes, and less than a restore.
	longStop      = time.Minute
	aliveInterval = longStop / 6
	restartPrefix = "restart-"
)

// stoppedLong reports whether the cluster was founded on such a state, and has yet to act on it.
// A clock that has gone far back says nothing of the stop, so that counts as long too.
func stoppedLong(tx *quorum.Tx) bool {
	alive := getInt(tx, aliveKey)
	founded := min(tx.Founded().UnixMicro(), time.Now().UnixMicro()) // An epoch doesn't go back with the clock.
	return alive != 0 && !inEpoch(tx, stopJudgedKey) && time.UnixMicro(founded).Sub(time.UnixMicro(alive)).Abs() > longStop
}

// keepAlive is the leader's record of when the state was last in use.
func (n *Node) keepAlive(ctx context.Context) {
	for ctx.Err() == nil {
		if err := n.member.Do(ctx, noteAlive); err != nil {
			return
		}
		pause(ctx, nil, aliveInterval)
	}
}

func noteAlive(tx *quorum.Tx) error {
	if stoppedLong(tx) {
		pinInDoubt(tx, getHead(tx))
		putInt(tx, doubtKey, 1)
	}
	setInEpoch(tx, stopJudgedKey, true)
	putInt(tx, aliveKey, time.Now().UnixMicro())
	return nil
}

// pinNextInDoubt follows each change of the head.
func pinNextInDoubt(tx *quorum.Tx, next tree.Snapshot) {
	if getInt(tx, doubtKey) != 0 {
		pinInDoubt(tx, next)
		tx.Delete(doubtKey)
	}
}

func pinInDoubt(tx *quorum.Tx, s tree.Snapshot) {
	if s.Number == 0 {
		return
	}
	addPin(tx, &pb.Pin{
		Id: restartID(tx, s.Number), Snapshot: pb.FromSnapshot(s), Hold: s.Number,
		Owner: &pb.Owner{User: "root"}, CreatedUnix: time.Now().Unix(), Revision: revision(tx), Site: origin(tx),
	}, false)
}

// IsInDoubt reports whether pinInDoubt made a pin, for jobs that may not exist.
func IsInDoubt(pin *pb.Pin) bool { return strings.HasPrefix(pin.Id, restartPrefix) }

func restartID(tx *quorum.Tx, number uint64) string {
	return fmt.Sprintf("%s%d-%d", restartPrefix, tx.Founded().Unix(), number)
}

// superseded reports that a pin is one of those, and a restore has been shown since. The source and the stores
// then keep all that they have for as long as the pin would last. Once a move has begun, the stores may keep files for it.
func superseded(tx *quorum.Tx, pin *pb.Pin) bool {
	unmoved := pin.Hold == pin.Snapshot.GetNumber() && pin.Move == 0
	return IsInDoubt(pin) && unmoved && getRestore(tx).UntilUptimeNanos != 0
}

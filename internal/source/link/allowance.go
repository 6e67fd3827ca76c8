package link

import (
	"errors"
	"time"

	"farsnap/internal/rpc/pb"
)

// Waited reads and look-ahead pass streams because a start is short. A job that reads
// at random for hours, or a user who keeps making pins, would take the link in the
// same way. So each job and user has an allowance, and beyond it ranks as a stream.
const (
	// A job's covers a large software environment, and a user's 4,000 first reads.
	jobAllowance, userAllowance = 4 << 30, 16 << 30
	// They come back at these bytes a second, so occasional cold reads are always urgent.
	jobRefill, userRefill = 4 << 20, 32 << 20
)

// owner is who a request is charged to.
type owner struct{ user, job string }

// allowances has the bytes spent, for those who have spent any.
type allowances struct {
	jobs  map[owner]int64
	users map[string]int64
	// ahead has the users' look-ahead, apart. The reads of their jobs that have started would otherwise end it for those that wait.
	ahead map[string]int64
	// machines is how many the source has. Each gets about the same part of a job's requests, and charges for all.
	machines int64
}

func newAllowances() allowances {
	return allowances{map[owner]int64{}, map[string]int64{}, map[string]int64{}, 1}
}

// take charges for an urgent block, if the owner can afford it. Look-ahead has three quarters
// as much, and so leaves the last of a job's for what readers wait for.
func (a allowances) take(o owner, class pb.Class, bytes int64) bool {
	quarters, users := int64(4), a.users
	if class == pb.Class_CLASS_LOOK_AHEAD {
		quarters, users = 3, a.ahead
	}
	bytes *= a.machines
	job, user := a.jobs[o]+bytes, users[o.user]+bytes
	if job > jobAllowance/4*quarters || user > userAllowance/4*quarters {
		return false
	}
	a.jobs[o] = job
	if !paysLater(class) {
		a.users[o.user] = user
	}
	return true
}

// paysLater reports whether a user pays for blocks only as they are sent. Their jobs may ask for dozens of similar
// environments at once, of which little will cross. The stores' windows bound what that can overdraw.
func paysLater(class pb.Class) bool { return class == pb.Class_CLASS_LOOK_AHEAD }

// refund is for a block that take has charged for, and whose bytes won't cross.
func (a allowances) refund(o owner, class pb.Class, bytes int64) {
	repay(a.jobs, o, bytes*a.machines)
	if !paysLater(class) {
		repay(a.users, o.user, bytes*a.machines)
	}
}

// settle is for such a block that has been read.
func (a allowances) settle(r *request, answer reply) {
	if answer.err == nil && paysLater(r.class) {
		a.ahead[r.owner.user] += r.cost * a.machines
	} else if errors.Is(answer.err, errReferred) {
		a.refund(r.owner, r.class, r.cost-answer.size())
	}
}

func (a allowances) refill(elapsed time.Duration) {
	for o := range a.jobs {
		repay(a.jobs, o, int64(jobRefill*elapsed.Seconds()))
	}
	for _, users := range []map[string]int64{a.users, a.ahead} {
		for user := range users {
			repay(users, user, int64(userRefill*elapsed.Seconds()))
		}
	}
}

func repay[K comparable](spent map[K]int64, key K, bytes int64) {
	if spent[key] -= bytes; spent[key] <= 0 {
		delete(spent, key)
	}
}

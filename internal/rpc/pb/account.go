package pb

import (
	"fmt"
	"strings"
)

// StoresAccount is charged with the stores' own requests, for evacuation and repair.
const StoresAccount = "(stores)"

// AccountOf returns what a user's requests for blocks under a pin are charged to: that user, and the pin's job.
func (p *Pin) AccountOf(uid uint32) string { return fmt.Sprintf("%d:%s", uid, p.Job()) }

// MayCharge reports whether an account can be that of a reader of the pin: its owner, root, or anybody if it is shared.
func (p *Pin) MayCharge(account string) bool {
	_, job := SplitAccount(account)
	return job == p.Job() && (p.Shared() || account == p.AccountOf(p.Owner.GetUid()) || account == p.AccountOf(0))
}

// SplitAccount undoes Pin.AccountOf. The site's own work has a job and no user.
func SplitAccount(account string) (user, job string) {
	if user, job, ok := strings.Cut(account, ":"); ok {
		return user, job
	}
	return "", account
}
